"""Fine-tunes E5-small-v2 on labelled tweets, and labels a larger set of texts with it."""

import argparse
import collections
import random
import unicodedata
import zipfile
from collections.abc import Sequence
from pathlib import Path

import onnx
import torch
from onnx import numpy_helper
from tokenizers import Tokenizer
from torch import Tensor, nn
from torch.nn import functional

import corpus
from corpus import Example
from optimization import TokenIds, fit_model, predict_scores

MODEL_NAME = "e5-small-v2-q"
LAYER_COUNT = 12
DIMENSIONS = 384
HEAD_DIMENSIONS = 32
NORM_EPSILON = 1e-12
MAX_TOKENS = 64
MUTATION_RATE = 0.25


class PretrainedWeights:
    """Reads float tensors from the int8 ONNX file in a LangChain4j jar."""

    def __init__(self, data_directory: Path, name: str) -> None:
        with zipfile.ZipFile(data_directory / f"langchain4j-embeddings-{name}.jar") as jar:
            graph = onnx.load_from_string(jar.read(f"{name}.onnx")).graph
            self.tokenizer_json = jar.read(f"{name}-tokenizer.json").decode()
        self.arrays = {item.name: numpy_helper.to_array(item) for item in graph.initializer}
        self.nodes = {node.name: node for node in graph.node}

    def get_tensor(self, name: str) -> Tensor:
        if name in self.arrays:
            return torch.tensor(self.arrays[name], dtype=torch.float32)
        centered = self.get_tensor(f"{name}_quantized") - self.get_tensor(f"{name}_zero_point")
        return centered * self.get_tensor(f"{name}_scale")

    def create_linear(self, name: str) -> nn.Linear:
        node = self.nodes[f"/{name.replace('.', '/').replace('layer/', 'layer.')}/MatMul_quant"]
        weight = self.get_tensor(node.input[1].removesuffix("_quantized"))
        return create_linear(weight.T, self.get_tensor(f"{name}.bias"))

    def create_norm(self, name: str) -> nn.LayerNorm:
        norm = nn.LayerNorm(DIMENSIONS, NORM_EPSILON)
        norm.weight.data = self.get_tensor(f"{name}.LayerNorm.weight")
        norm.bias.data = self.get_tensor(f"{name}.LayerNorm.bias")
        return norm


def create_linear(weight: Tensor, bias: Tensor) -> nn.Linear:
    linear = nn.Linear(weight.shape[1], weight.shape[0])
    linear.load_state_dict({"weight": weight, "bias": bias})
    return linear


class Layer(nn.Module):
    def __init__(self, weights: PretrainedWeights, name: str) -> None:
        super().__init__()
        self.projections = nn.ModuleList(
            weights.create_linear(f"{name}.attention.self.{part}")
            for part in ("query", "key", "value")
        )
        self.attention_output = weights.create_linear(f"{name}.attention.output.dense")
        self.attention_norm = weights.create_norm(f"{name}.attention.output")
        self.intermediate = weights.create_linear(f"{name}.intermediate.dense")
        self.output = weights.create_linear(f"{name}.output.dense")
        self.output_norm = weights.create_norm(f"{name}.output")

    def forward(self, states: Tensor) -> Tensor:
        query, key, value = (
            projection(states).unflatten(2, (-1, HEAD_DIMENSIONS)).transpose(1, 2)
            for projection in self.projections
        )
        logits = query @ key.mT * HEAD_DIMENSIONS**-0.5
        attention = logits.softmax(-1)
        context = (attention @ value).transpose(1, 2).flatten(2)
        states = self.attention_norm(states + self.attention_output(context))
        return self.output_norm(states + self.output(functional.gelu(self.intermediate(states))))


class Teacher(nn.Module):
    """BERT with frozen embeddings and a regression head."""

    def __init__(self, weights: PretrainedWeights) -> None:
        super().__init__()
        self.words = weights.get_tensor("embeddings.word_embeddings.weight")
        self.positions = (
            weights.get_tensor("embeddings.position_embeddings.weight")
            + weights.get_tensor("embeddings.token_type_embeddings.weight")[0]
        )
        self.norm = weights.create_norm("embeddings")
        self.layers = nn.ModuleList(
            Layer(weights, f"encoder.layer.{index}") for index in range(LAYER_COUNT)
        )
        self.head = create_linear(torch.randn(1, DIMENSIONS) * 0.02, torch.zeros(1))

    def compute_states(self, sequences: Sequence[TokenIds]) -> list[Tensor]:
        """Returns each layer's output."""
        token_ids = torch.tensor(sequences)
        states = self.norm(self.words[token_ids] + self.positions[: token_ids.shape[1]])
        outputs = [functional.dropout(states, 0.1, self.training)]
        with torch.autocast("cpu", torch.bfloat16):
            for layer in self.layers:
                outputs.append(layer(outputs[-1]))
        return outputs[1:]

    def forward(self, sequences: Sequence[TokenIds]) -> Tensor:
        return self.head(self.compute_states(sequences)[-1].float())[..., 0].mean(1)


def spell_symbols(text: str) -> str:
    """Replaces emoji, which the vocabulary lacks, by their Unicode names."""
    return "".join(
        f" {unicodedata.name(char, '')} " if unicodedata.category(char) == "So" else char
        for char in text
    )


def tokenize_texts(tokenizer: Tokenizer, examples: list[Example]) -> list[list[int]]:
    texts = [spell_symbols(corpus.remove_markup(example.text)) for example in examples]
    return [tokenizer.encode(text).ids for text in texts]


def select_span(text: str) -> str:
    words = text.split()
    length = random.randint(2, 11)
    start = random.randint(0, max(0, len(words) - length))
    return " ".join(words[start : start + length])


def create_transfer_texts(data_directory: Path, words: list[str]) -> list[str]:
    """Returns real texts, single words, spans, pairs of spans, and spans with a random word."""
    examples = corpus.read_tweeteval(data_directory, "train")
    examples += corpus.read_goemotions(data_directory, "train")
    real_texts = [corpus.remove_markup(example.text) for example in examples]
    examples = corpus.read_xed(data_directory, "en") + corpus.read_brighter(data_directory, "eng")
    texts = real_texts + [example.text for example in examples] + words
    texts += [select_span(text) for text in real_texts]
    for text in real_texts:
        texts.append(f"{select_span(text)} {select_span(random.choice(real_texts))}")
    for word in 6 * words:
        span = select_span(random.choice(real_texts)).split()
        span.insert(random.randint(0, len(span)), word)
        texts.append(" ".join(span))
    return list(dict.fromkeys(texts + create_mutations(real_texts)))


def create_mutations(texts: list[str]) -> list[str]:
    """Returns each text once with another's second half, and three times with replaced words."""
    sentences = [text.split() for text in texts]
    # The square root gives rare words more examples than their share.
    counts = collections.Counter(word for words in sentences for word in words)
    pool = [word for word, count in counts.items() for _ in range(round(count**0.5))]
    mutations = []
    for words in sentences:
        other = random.choice(sentences)
        mutations.append(words[: len(words) // 2] + other[len(other) // 2 :])
        for _ in range(3):
            mutations.append(
                [random.choice(pool) if random.random() < MUTATION_RATE else word for word in words]
            )
    return [" ".join(words) for words in mutations]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    data_directory = parser.parse_args().data_directory
    random.seed(1)
    torch.manual_seed(1)
    weights = PretrainedWeights(data_directory, MODEL_NAME)
    tokenizer = Tokenizer.from_str(weights.tokenizer_json)
    tokenizer.no_padding()
    tokenizer.enable_truncation(MAX_TOKENS)
    examples = corpus.read_tweeteval(data_directory, "train")
    examples += corpus.read_vader(data_directory, "train")
    teacher = Teacher(weights)
    fit_model(teacher, tokenize_texts(tokenizer, examples), corpus.get_labels(examples), 2, 1e-4)
    torch.save(teacher.state_dict(), data_directory / "teacher.pt")

    validation = corpus.read_tweeteval(data_directory, "val")
    scores = predict_scores(teacher, tokenize_texts(tokenizer, validation))
    print(f"validation r: {corpus.compute_correlation(scores, validation):.3f}", flush=True)
    words = sorted(word for word in tokenizer.get_vocab() if word.isascii() and word.isalpha())
    transfer = [Example(text, 0) for text in create_transfer_texts(data_directory, words)]
    scores = predict_scores(teacher, tokenize_texts(tokenizer, transfer))
    for example, score in zip(transfer, scores, strict=True):
        example.label = score
    corpus.write_examples(data_directory / "teacher-labels.json", transfer)


if __name__ == "__main__":
    main()
