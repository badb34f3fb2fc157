"""Prints Pearson's r between the Java scorer's scores and the labels of each data set."""

import argparse
from pathlib import Path

import numpy as np

import corpus
from corpus import Example

MAX_SHORT_TEXT_WORDS = 7


def read_data_sets(data_directory: Path, split: str) -> dict[str, list[Example]]:
    """No set has a repeated text, or one of the English or Arabic training sets."""
    data_sets = {"tweeteval": corpus.read_tweeteval(data_directory, split)}
    comments = corpus.read_goemotions(data_directory, "dev" if split == "val" else split)
    data_sets["short"] = [
        example for example in comments if len(example.text.split()) <= MAX_SHORT_TEXT_WORDS
    ]
    if split == "test":
        data_sets["vader"] = corpus.read_vader(data_directory, "test")
    for language in corpus.OTHER_LANGUAGES:
        data_sets[language] = corpus.read_umsab_without_overlaps(data_directory, split, language)
    training = corpus.read_tweeteval(data_directory, "train")
    training += corpus.read_vader(data_directory, "train")
    training += corpus.read_goemotions(data_directory, "train")
    training += corpus.read_umsab(data_directory, "train", "arabic")
    return {name: corpus.remove_overlaps(items, training) for name, items in data_sets.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("class_path")
    parser.add_argument("split", choices=("val", "test"), help="make no choice on test")
    arguments = parser.parse_args()
    for name, examples in read_data_sets(arguments.data_directory, arguments.split).items():
        scores = np.array(corpus.run_exporter(arguments.class_path, examples, "--scores"))
        print(f"{name:12}{len(examples):6}{corpus.compute_correlation(scores, examples):7.3f}")


if __name__ == "__main__":
    main()
