"""Prints Pearson's r between the Java scorer's scores and the labels of each data set."""

import argparse
from pathlib import Path

import numpy as np

import corpus


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("class_path")
    parser.add_argument("split", choices=("val", "test"), help="make no choice on test")
    arguments = parser.parse_args()
    data_sets = {"tweeteval": corpus.read_tweeteval(arguments.data_directory, arguments.split)}
    for language in corpus.OTHER_LANGUAGES:
        data_sets[language] = corpus.read_umsab(arguments.data_directory, arguments.split, language)
    if arguments.split == "test":
        data_sets["vader"] = corpus.read_vader(arguments.data_directory, "test")
    for name, examples in data_sets.items():
        scores = np.array(corpus.run_exporter(arguments.class_path, examples, "--scores"))
        print(f"{name:12}{len(examples):6}{corpus.compute_correlation(scores, examples):7.3f}")


if __name__ == "__main__":
    main()
