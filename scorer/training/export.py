"""Writes the model in the order in which SentimentModel.java reads it, in little-endian form."""

import numpy as np
import torch

from student import HIDDEN_SIZE, Student


def encode_count(count: int) -> bytes:
    return count.to_bytes(4, "little")


def encode_vector(vector: np.ndarray) -> bytes:
    return encode_count(len(vector)) + vector.astype("<f4").tobytes()


def encode_matrix(matrix: np.ndarray) -> bytes:
    return encode_count(len(matrix)) + b"".join(map(encode_vector, matrix))


def encode_table(table: np.ndarray) -> bytes:
    """Quantizes to int8, with one scale per column."""
    scales = np.abs(table).max(0) / 127
    values = np.round(table / scales).astype(np.int8)
    return encode_vector(scales) + encode_count(len(table)) + values.tobytes()


def encode_lstm(student: Student, direction: int) -> bytes:
    """Halves the input, forget and output gates, whose sigmoid Lstm.java computes with tanh."""
    weights = {name: value.numpy() for name, value in student.lstm.state_dict().items()}
    suffix = ("_l0", "_l0_reverse")[direction]
    scales = np.repeat([0.5, 0.5, 1, 0.5], HIDDEN_SIZE)
    mean_weights, max_weights = student.head.weight.numpy().reshape(2, 2, -1)[:, direction]
    return (
        encode_matrix(weights[f"weight_ih{suffix}"].T * scales)
        + encode_matrix(weights[f"weight_hh{suffix}"].T * scales)
        + encode_vector((weights[f"bias_ih{suffix}"] + weights[f"bias_hh{suffix}"]) * scales)
        + encode_vector(mean_weights)
        + encode_vector(max_weights)
    )


@torch.no_grad()
def encode_model(student: Student, ngram_table: np.ndarray, heads: np.ndarray) -> bytes:
    return (
        encode_table(student.embed_tokens(torch.arange(len(student.offsets))).numpy())
        + encode_lstm(student, 0)
        + encode_lstm(student, 1)
        + encode_vector(student.head.bias.numpy())
        + encode_table(ngram_table)
        + encode_matrix(heads)
    )
