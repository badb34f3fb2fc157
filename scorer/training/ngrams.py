"""Fits the n-gram table: two sentiment columns, and the logits of the language groups."""

import random
from pathlib import Path

import numpy as np
from scipy.sparse import csr_matrix
from sklearn.linear_model import LogisticRegression, Ridge

import corpus
from corpus import Example

ROW_COUNT = 1 << 18  # NgramHasher.ID_BITS

# A text's rows are summed, then divided by sqrt(row count + COUNT_OFFSET).
COUNT_OFFSET = 20

ENGLISH, MULTILINGUAL, UNSUPPORTED = range(3)
SUPPORTED_CODES = "ar br de es fr it pt".split()
UNSUPPORTED_CODES = "bg cn cs da el et fa fi he hr hu id is ja nl no pl ro ru sv th tr vi".split()


def create_matrix(examples: list[Example]) -> csr_matrix:
    counts = np.array([len(example.ngram_ids) for example in examples])
    values = np.repeat((counts + COUNT_OFFSET) ** -0.5, counts).astype(np.float32)
    columns = np.concatenate([example.ngram_ids for example in examples])
    return csr_matrix((values, columns, np.r_[0, counts.cumsum()]), (len(examples), ROW_COUNT))


def fit_sentiment(examples: list[Example], penalty: float) -> np.ndarray:
    ridge = Ridge(penalty, fit_intercept=False, solver="sparse_cg", tol=1e-3)
    return ridge.fit(create_matrix(examples), corpus.get_labels(examples)).coef_


def read_multilingual_examples(data_directory: Path) -> list[Example]:
    examples = corpus.read_umsab(data_directory, "train", *corpus.LICENSED_LANGUAGES)
    for code in SUPPORTED_CODES:
        examples += corpus.read_xed(data_directory, code)
    return examples + 3 * corpus.read_lexicon("multilingual-lexicon.tsv")


def create_language_examples(
    data_directory: Path, english: list[Example], multilingual: list[Example]
) -> list[Example]:
    """Labels texts with their language group. A third are cut short, like messages in a burst."""
    unsupported = [
        example
        for code in UNSUPPORTED_CODES
        for example in corpus.read_xed(data_directory, code)[:1500]
    ]
    # Random ideographs hash uniformly, as the n-grams of any script outside the training data do.
    generator = random.Random(1)
    for _ in range(10_000):
        code_points = generator.choices(range(0x4E00, 0xA000), k=generator.randint(2, 30))
        unsupported.append(Example("".join(map(chr, code_points)), 0))
    groups = (english + corpus.read_xed(data_directory, "en"), multilingual, unsupported)
    examples = []
    for group, members in enumerate(groups):
        for member in members:
            words = member.text.split()
            if words and generator.random() < 1 / 3:
                start = generator.randrange(len(words))
                words = words[start : start + generator.randint(1, 3)]
            examples.append(Example(" ".join(words), group))
    return examples


def fit_language_logits(examples: list[Example]) -> np.ndarray:
    """Returns one column per language group."""
    classifier = LogisticRegression(
        C=10, fit_intercept=False, solver="saga", tol=0.02, random_state=1
    )
    return classifier.fit(create_matrix(examples), corpus.get_labels(examples)).coef_.T
