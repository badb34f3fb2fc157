"""Translates the labelled English texts to four Romance languages with Apertium."""

import argparse
import re
import subprocess
from pathlib import Path

import corpus
from corpus import Example

MODES_FROM_SPANISH = {"fr": "es-fr", "it": "spa-ita", "pt": "es-pt_BR"}


def translate_lines(mode: str, lines: list[str]) -> list[str]:
    """Unknown words pass through unchanged."""
    # The final period keeps a transfer rule from moving words between lines.
    text = "".join(re.sub(r"[^\w ,.!?']", " ", line) + " .\n" for line in lines)
    return subprocess.check_output(["apertium", "-u", mode], input=text, text=True).splitlines()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    data_directory = parser.parse_args().data_directory
    examples = corpus.read_tweeteval(data_directory, "train")
    examples += corpus.read_goemotions(data_directory, "train")
    spanish = translate_lines("eng-spa", [corpus.remove_markup(item.text) for item in examples])
    for code, mode in {"es": "", **MODES_FROM_SPANISH}.items():
        texts = translate_lines(mode, spanish) if mode else spanish
        translated = [Example(text, item.label) for text, item in zip(texts, examples, strict=True)]
        corpus.write_examples(data_directory / f"translations-{code}.json", translated)


if __name__ == "__main__":
    main()
