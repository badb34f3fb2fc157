# Operators' own models

## Problem

A model of one's own needed Java. A jar with DJL's tokenizer also failed, because workers did not set the context class loader, and two
models could mix under one name.

## Tokenizer

| Option | Outcome |
|---|---|
| DJL's binding of Hugging Face's library | Rejected: by default it contacts the cloud metadata address and downloads native code. |
| Our own reader of `tokenizer.json` | Kept. A component that it lacks is an error at start, never an approximation. |

It was compared with Hugging Face's library on 34,150 tweets and chat lines in several scripts, with E5's file and with WordPiece, byte-level BPE
and Unigram tokenizers trained for the purpose, the last with SentencePiece's NFKC rules. One text differed: the word limit counted UTF-16 units
in place of code points, which is fixed. Encoding took 31 to 170 microseconds per text on a busy machine. It differs on purpose in two ways:
"[SEP]" in a fan's text stays text, and only 16 characters per allowed token are read. No published RoBERTa or XLM-R file, and no full-size
classifier, was tried.

`onnx` runs one text per call. That cost release 0.1's model a quarter of its speed ([scorer-speed.md](scorer-speed.md)), but a dynamically quantized model
would otherwise give one text several scores.

## Model server

The body has the shape of TensorFlow Serving's and KServe's V1 predict call; it was tested against our own server only. Status 500 counts against the text, since servers
answer so when a model raises. If every text fails, the control texts reveal an outage. The timeout covers the response body, which the JDK's request timeout does not.

## Replacement

Reloading in place when the file changes was rejected. All workers would stall together, and suspended ones would reload when a burst resumes them.
Restarting one agent at a time works for every scorer, and is the loss of one machine, which the plan covers. `ModelReplacementTest` follows the procedure,
and checks each record's score against its `model`.
