"""MiniLM as a trainable regression model, with structured pruning of heads and neurons."""

import math
import multiprocessing
import random
import time
from collections.abc import Sequence

import numpy as np
import onnx
import torch
from onnx import numpy_helper
from torch import Tensor, nn
from torch.nn import functional

DIMENSIONS = 384
HEAD_DIMENSIONS = 32
NORM_EPSILON = 1e-12
DROPOUT = 0.1
BATCH_SIZE = 64
PROCESS_COUNT = 8

TokenIds = Sequence[int]


class PretrainedWeights:
    """Reads float tensors from the int8 ONNX file of all-MiniLM-L6-v2."""

    def __init__(self, model_bytes: bytes) -> None:
        graph = onnx.load_from_string(model_bytes).graph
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
    """One BERT layer. Training accumulates each head's and neuron's importance for pruning."""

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
        self.head_importance = nn.Buffer(torch.zeros(DIMENSIONS // HEAD_DIMENSIONS))
        self.neuron_importance = nn.Buffer(torch.zeros(self.output.in_features))

    def forward(self, states: Tensor, mask: Tensor) -> Tensor:
        query, key, value = (
            projection(states).unflatten(2, (-1, HEAD_DIMENSIONS)).transpose(1, 2)
            for projection in self.projections
        )
        logits = query @ key.mT * HEAD_DIMENSIONS**-0.5
        attention = logits.masked_fill(~mask[:, None, None, :], -1e4).softmax(-1)
        context = (attention @ value).transpose(1, 2).flatten(2)
        states = self.attention_norm(states + self.attention_output(context))
        return self.output_norm(states + self.output(functional.gelu(self.intermediate(states))))

    def update_importance(self) -> None:
        """Averages the first-order change in loss from removing each head and each neuron."""
        columns, neurons = (
            (linear.weight.detach() * linear.weight.grad).sum(0)
            for linear in (self.attention_output, self.output)
        )
        self.head_importance.lerp_(columns.view(-1, HEAD_DIMENSIONS).sum(1).abs(), 0.02)
        self.neuron_importance.lerp_(neurons.abs(), 0.02)

    def prune_units(self, head_count: int, neuron_count: int) -> None:
        self.head_importance, heads = self.head_importance.topk(head_count)
        self.neuron_importance, neurons = self.neuron_importance.topk(neuron_count)
        columns = (heads[:, None] * HEAD_DIMENSIONS + torch.arange(HEAD_DIMENSIONS)).flatten()
        self.projections = nn.ModuleList(
            create_linear(item.weight[columns], item.bias[columns]) for item in self.projections
        )
        self.attention_output = create_linear(
            self.attention_output.weight[:, columns], self.attention_output.bias
        )
        self.intermediate = create_linear(
            self.intermediate.weight[neurons], self.intermediate.bias[neurons]
        )
        self.output = create_linear(self.output.weight[:, neurons], self.output.bias)


class Encoder(nn.Module):
    """Maps token ids to a score. The embedding tables are frozen."""

    def __init__(self, weights: PretrainedWeights) -> None:
        super().__init__()
        self.words = weights.get_tensor("embeddings.word_embeddings.weight")
        self.positions = (
            weights.get_tensor("embeddings.position_embeddings.weight")
            + weights.get_tensor("embeddings.token_type_embeddings.weight")[0]
        )
        self.norm = weights.create_norm("embeddings")
        self.layers = nn.ModuleList(Layer(weights, f"encoder.layer.{index}") for index in range(6))
        self.head = create_linear(torch.randn(1, DIMENSIONS) * 0.02, torch.zeros(1))

    def forward(self, sequences: Sequence[TokenIds]) -> Tensor:
        token_ids = nn.utils.rnn.pad_sequence([torch.tensor(ids) for ids in sequences], True)
        mask = token_ids != 0
        states = self.norm(self.words[token_ids] + self.positions[: token_ids.shape[1]])
        states = functional.dropout(states, DROPOUT, self.training)
        with torch.autocast("cpu", torch.bfloat16):
            for layer in self.layers:
                states = layer(states, mask)
        return (self.head(states.float())[..., 0] * mask).sum(1) / mask.sum(1)


def create_batches(sequences: Sequence[TokenIds]) -> list[list[int]]:
    """Returns row indexes in shuffled batches of similar length."""
    rows = sorted(range(len(sequences)), key=lambda row: len(sequences[row]) + 3 * random.random())
    batches = [rows[start : start + BATCH_SIZE] for start in range(0, len(rows), BATCH_SIZE)]
    random.shuffle(batches)
    return batches


@torch.no_grad()
def predict_scores(encoder: Encoder, sequences: Sequence[TokenIds]) -> np.ndarray:
    encoder.eval()
    scores = np.zeros(len(sequences))
    for rows in create_batches(sequences):
        scores[rows] = encoder([sequences[row] for row in rows]).numpy()
    return scores


def fit_encoder(
    encoder: Encoder,
    sequences: Sequence[TokenIds],
    targets: np.ndarray,
    epoch_count: float,
    learning_rate: float,
) -> None:
    """Minimizes squared error, with linear warm-up and decay of `learning_rate`.

    PROCESS_COUNT processes update shared weights without locks, so results vary between runs.
    """
    step_count = int(epoch_count * len(sequences) / BATCH_SIZE)
    batches = [rows for _ in range(math.ceil(epoch_count)) for rows in create_batches(sequences)]
    context = multiprocessing.get_context("fork")
    next_step = context.Value("i", 0)

    def run_steps(seed: int) -> None:
        torch.manual_seed(seed)
        # Stale gradients act as momentum, hence the low first beta.
        optimizer = torch.optim.AdamW(encoder.parameters(), betas=(0.3, 0.99), fused=True)
        while True:
            with next_step.get_lock():
                step = next_step.value
                next_step.value += 1
            if step >= step_count:
                return
            if step % 200 == 0:
                print(f"{time.strftime('%X')} step {step} of {step_count}", flush=True)
            progress = (step + 1) / step_count
            optimizer.param_groups[0]["lr"] = learning_rate * min(progress / 0.08, 1 - progress)
            scores = encoder([sequences[row] for row in batches[step]])
            optimizer.zero_grad()
            functional.mse_loss(scores, torch.tensor(targets[batches[step]]).float()).backward()
            nn.utils.clip_grad_norm_(encoder.parameters(), 1)
            for layer in encoder.layers:
                layer.update_importance()
            optimizer.step()

    encoder.train().share_memory()
    seeds = [random.getrandbits(32) for _ in range(PROCESS_COUNT)]
    processes = [context.Process(target=run_steps, args=(seed,)) for seed in seeds]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        if process.exitcode != 0:
            raise RuntimeError(f"a training process exited with code {process.exitcode}")
