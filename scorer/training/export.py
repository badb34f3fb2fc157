"""Writes the model as one ONNX graph, with ONNX Runtime's fused int8 operators.

Inputs: `token_ids` and `ngram_ids`, both padded with -1, and `lexicon_features`. Output: `scores`.
"""

from typing import Any

import numpy as np
import onnx
import torch
from onnx import TensorProto, helper, numpy_helper
from torch import Tensor, nn

import ngrams
from encoder import HEAD_DIMENSIONS, NORM_EPSILON, Encoder, Layer

MAX_TOKENS = 256
FUSED_DOMAIN = "com.microsoft"

# Without VNNI, x86 kernels add two uint8 x int8 products in 16 bits, which larger weights saturate.
MAX_MATRIX_WEIGHT = 64

Operand = str | Tensor | np.ndarray | np.generic


def quantize_columns(matrix: np.ndarray, max_value: int) -> tuple[np.ndarray, np.ndarray]:
    scales = (np.abs(matrix).max(0) / max_value).astype(np.float32)
    return np.round(matrix / scales).astype(np.int8), scales


class GraphBuilder:
    def __init__(self) -> None:
        self.nodes: list[onnx.NodeProto] = []
        self.initializers: list[TensorProto] = []

    def add_operand(self, operand: Operand) -> str:
        if isinstance(operand, str):
            return operand
        array = operand.detach().numpy() if isinstance(operand, Tensor) else np.asarray(operand)
        name = f"constant_{len(self.initializers)}"
        self.initializers.append(numpy_helper.from_array(array, name))
        return name

    def add_outputs(
        self, output_count: int, operator: str, *operands: Operand, **attributes: Any
    ) -> list[str]:
        inputs = [self.add_operand(operand) for operand in operands]
        outputs = [f"{operator}_{len(self.nodes)}_{index}" for index in range(output_count)]
        self.nodes.append(helper.make_node(operator, inputs, outputs, **attributes))
        return outputs

    def add_node(self, operator: str, *operands: Operand, **attributes: Any) -> str:
        return self.add_outputs(1, operator, *operands, **attributes)[0]

    def add_float_cast(self, values: str) -> str:
        return self.add_node("Cast", values, to=TensorProto.FLOAT)

    def add_row_sum(self, values: str, keepdims: int = 1) -> str:
        return self.add_node("ReduceSum", values, np.array([1]), keepdims=keepdims)

    def add_id_count(self, ids: str) -> str:
        return self.add_row_sum(self.add_float_cast(self.add_node("Greater", ids, np.int32(-1))))

    def add_lookup(self, table: np.ndarray, ids: str) -> str:
        values, scales = quantize_columns(table, 127)
        rows = self.add_float_cast(self.add_node("Gather", values, ids))
        return self.add_node("Mul", rows, scales)

    def add_linear(self, states: str, linear: nn.Linear) -> str:
        weights, scales = quantize_columns(linear.weight.detach().numpy().T, MAX_MATRIX_WEIGHT)
        operands = (states, weights, scales, "", linear.bias)
        return self.add_node("DynamicQuantizeMatMul", *operands, domain=FUSED_DOMAIN)

    def add_norm(self, states: str, residual: str, norm: nn.LayerNorm) -> str:
        operands = (self.add_node("Add", states, residual), norm.weight, norm.bias)
        return self.add_node("LayerNormalization", *operands, epsilon=NORM_EPSILON)

    def add_layer(self, states: str, lengths: str, layer: Layer) -> str:
        matrix = torch.cat([projection.weight for projection in layer.projections]).detach()
        bias = torch.cat([projection.bias for projection in layer.projections])
        weights, weight_scales = quantize_columns(matrix.numpy().T, MAX_MATRIX_WEIGHT)
        values, scale, zero_point = self.add_outputs(3, "DynamicQuantizeLinear", states)
        context = self.add_node(
            "QAttention",
            *(values, weights, bias, scale, weight_scales, lengths, zero_point),
            domain=FUSED_DOMAIN,
            num_heads=layer.attention_output.in_features // HEAD_DIMENSIONS,
        )
        attention_output = self.add_linear(context, layer.attention_output)
        states = self.add_norm(attention_output, states, layer.attention_norm)
        intermediate = self.add_linear(states, layer.intermediate)
        activations = self.add_node("Gelu", intermediate, domain=FUSED_DOMAIN)
        return self.add_norm(self.add_linear(activations, layer.output), states, layer.output_norm)

    def add_encoder(self, encoder: Encoder) -> str:
        """Returns the encoder's scores as a column."""
        mask = self.add_float_cast(self.add_node("Greater", "token_ids", np.int32(-1)))
        lengths = self.add_node("Cast", self.add_row_sum(mask, 0), to=TensorProto.INT32)
        padded_length = self.add_node("Shape", "token_ids", start=1)
        position_ids = self.add_node("Slice", np.arange(MAX_TOKENS), np.array([0]), padded_length)
        states = self.add_norm(
            self.add_lookup(encoder.words.numpy(), "token_ids"),
            self.add_lookup(encoder.positions[:MAX_TOKENS].numpy(), position_ids),
            encoder.norm,
        )
        for layer in encoder.layers:
            states = self.add_layer(states, lengths, layer)
        products = self.add_node("Mul", states, encoder.head.weight[0])
        token_scores = self.add_node("ReduceSum", products, np.array([2]), keepdims=0)
        sums = self.add_row_sum(self.add_node("Mul", token_scores, mask))
        means = self.add_node("Div", sums, self.add_row_sum(mask))
        return self.add_node("Add", means, encoder.head.bias)

    def add_ngram_model(self, table: np.ndarray) -> tuple[str, str]:
        """Returns the two sentiment columns, and the probabilities of the language groups."""
        padded_table = np.vstack([table, np.zeros_like(table[:1])])  # Id -1 selects the last row.
        sums = self.add_row_sum(self.add_lookup(padded_table, "ngram_ids"), 0)
        counts = self.add_id_count("ngram_ids")
        norms = self.add_node("Sqrt", self.add_node("Add", counts, np.float32(ngrams.COUNT_OFFSET)))
        columns = self.add_node("Div", sums, norms)
        sentiment, logits = self.add_outputs(2, "Split", columns, np.array([2, 3]), axis=1)
        has_no_word = self.add_node("Less", counts, np.float32(1))
        unsupported = np.eye(3, dtype=np.float32)[ngrams.UNSUPPORTED]
        probabilities = self.add_node("Softmax", logits)
        return sentiment, self.add_node("Where", has_no_word, unsupported, probabilities)


def create_model(encoder: Encoder, table: np.ndarray, heads: np.ndarray) -> onnx.ModelProto:
    builder = GraphBuilder()
    sentiment, probabilities = builder.add_ngram_model(table)
    encoder_scores = builder.add_encoder(encoder)
    inputs = builder.add_node("Concat", encoder_scores, sentiment, "lexicon_features", axis=1)
    group_scores = builder.add_node("MatMul", inputs, heads)
    mixture = builder.add_row_sum(builder.add_node("Mul", group_scores, probabilities), 0)
    builder.add_node("Clip", mixture, np.float32(-1), np.float32(1))
    builder.nodes[-1].output[0] = "scores"
    graph = helper.make_graph(
        builder.nodes,
        "headstart-minilm",
        [
            helper.make_tensor_value_info("token_ids", TensorProto.INT32, ["batch", "tokens"]),
            helper.make_tensor_value_info("ngram_ids", TensorProto.INT32, ["batch", "ngrams"]),
            helper.make_tensor_value_info("lexicon_features", TensorProto.FLOAT, ["batch", 3]),
        ],
        [helper.make_tensor_value_info("scores", TensorProto.FLOAT, ["batch"])],
        builder.initializers,
    )
    opsets = [helper.make_opsetid("", 17), helper.make_opsetid(FUSED_DOMAIN, 1)]
    return helper.make_model(graph, opset_imports=opsets, ir_version=8)
