"""Fits one linear head per language group.

A head's inputs are the encoder's score, the English and multilingual n-gram scores, and the three
lexicon features of TextFeatures.java.
"""

import numpy as np
from scipy.optimize import lsq_linear

import corpus
import ngrams
from corpus import Example
from encoder import Encoder, predict_scores

# Only the English lexicon reads past the token limit, which the short training texts do not reward.
MIN_WEIGHTS = np.array([0, 0, 0, 0.35, 0, 0])
ENGLISH_INPUTS = [0, 1, 3, 5]
MULTILINGUAL_INPUTS = [0, 2, 4]
SYMBOL_INPUT = 5


def compute_inputs(encoder: Encoder, table: np.ndarray, examples: list[Example]) -> np.ndarray:
    return np.column_stack(
        [
            predict_scores(encoder, corpus.get_token_ids(examples)),
            ngrams.create_matrix(examples) @ table[:, :2],
            [example.lexicon_features for example in examples],
        ]
    )


def fit_heads(
    encoder: Encoder, table: np.ndarray, english: list[Example], multilingual: list[Example]
) -> np.ndarray:
    """Returns a column per group. Neither `encoder` nor `table` may have seen the examples."""
    heads = np.zeros((len(MIN_WEIGHTS), 3), np.float32)
    heads[SYMBOL_INPUT, ngrams.UNSUPPORTED] = 1
    for group, columns, examples in (
        (ngrams.ENGLISH, ENGLISH_INPUTS, english),
        (ngrams.MULTILINGUAL, MULTILINGUAL_INPUTS, multilingual),
    ):
        inputs = compute_inputs(encoder, table, examples)[:, columns]
        bounds = (MIN_WEIGHTS[columns], np.inf)
        heads[columns, group] = lsq_linear(inputs, corpus.get_labels(examples), bounds).x
    return heads
