"""Trains the default scorer, and overwrites its vocabulary and model. README.md has the recipe."""

import argparse
import random
from pathlib import Path

import numpy as np
import torch

import augmentation
import corpus
import ngrams
import vocabulary
from corpus import Example
from export import encode_model
from optimization import fit_model
from student import Student

EPOCH_COUNT = 4
LEARNING_RATE = 1e-3
FOOTBALL_REPEAT_COUNT = 20

# One row per language group, chosen on validation splits. The columns weight the four lexicon
# features of TextFeatures.java, the n-grams' sentiment and the encoder.
HEADS = np.array(
    [
        [0.15, 0, 0, 0.2, 0, 0.9],
        [0, 0.65, 0, 0, 0.9, 0.15],
        [0, 0, 1, 0, 0, 0],
    ]
)


def train_student(
    data_directory: Path, class_path: str, tokens: list[str], examples: list[Example]
) -> Student:
    student = Student(vocabulary.compute_token_features(data_directory, class_path, tokens))
    examples = [example for example in examples if example.token_ids]
    sequences, labels = corpus.get_token_ids(examples), corpus.get_labels(examples)
    fit_model(student, sequences, labels, EPOCH_COUNT, LEARNING_RATE)
    return student


def train_table(data_directory: Path, class_path: str, english: list[Example]) -> np.ndarray:
    native = ngrams.read_native_sources(data_directory)
    translated = ngrams.read_translated_sources(data_directory)
    multilingual = [example for source in native for example in source]
    english = english + corpus.read_goemotions(data_directory, "train")
    languages = ngrams.create_language_examples(data_directory, english, multilingual)
    for examples in (multilingual, languages, *translated):
        corpus.add_features(class_path, examples)
    arabic_tweets, *_, lexicon = native
    sentiment = ngrams.fit_sentiment(native + translated + 3 * [arabic_tweets] + 2 * [lexicon], 5)
    return np.column_stack([ngrams.fit_language_logits(languages), sentiment])


def train_model(data_directory: Path, class_path: str) -> bytes:
    terms = corpus.read_chat_terms() + corpus.read_lexicon("football-lexicon.tsv")
    tokens = vocabulary.write_vocabulary(data_directory, terms)
    tweets = corpus.read_tweeteval(data_directory, "train")
    tweets += corpus.read_vader(data_directory, "train")
    football = corpus.read_ratings(corpus.TRAINING_DIRECTORY / "football-texts.tsv")
    term_texts = {term.text.lower() for term in terms}
    transfer = corpus.read_examples(data_directory / "teacher-labels.json")
    transfer = [example for example in transfer if example.text.lower() not in term_texts]
    chat = augmentation.create_term_examples(terms, transfer)
    examples = tweets + transfer + chat + FOOTBALL_REPEAT_COUNT * football
    corpus.add_features(class_path, examples)

    student = train_student(data_directory, class_path, tokens, examples)
    english = tweets + 10 * football + augmentation.create_chat_lines(terms)
    table = train_table(data_directory, class_path, english)
    return encode_model(student, table, HEADS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("class_path")
    arguments = parser.parse_args()
    random.seed(1)
    torch.manual_seed(1)
    model = train_model(arguments.data_directory, arguments.class_path)
    (corpus.RESOURCE_DIRECTORY / "minilm/model.bin").write_bytes(model)


if __name__ == "__main__":
    main()
