"""Trains and runs a model in single-threaded processes that share its weights."""

import itertools
import multiprocessing
import os
import random
import time
from collections.abc import Callable, Sequence

import numpy as np
import torch
from torch import nn
from torch.nn import functional

BATCH_SIZE = 64
PROCESS_COUNT = int(os.environ.get("PROCESS_COUNT", 8))

TokenIds = Sequence[int]

torch.set_num_threads(1)  # A thread pool does not survive a fork.


def create_batches(sequences: Sequence[TokenIds]) -> list[list[int]]:
    """Returns row indexes in shuffled batches. A batch's sequences have one length."""
    rows = sorted(range(len(sequences)), key=lambda row: (len(sequences[row]), random.random()))
    groups = (list(group) for _, group in itertools.groupby(rows, lambda row: len(sequences[row])))
    batches = [
        group[start : start + BATCH_SIZE]
        for group in groups
        for start in range(0, len(group), BATCH_SIZE)
    ]
    random.shuffle(batches)
    return batches


def run_steps(step_count: int, run_step: Callable[[int], None]) -> None:
    """Calls `run_step` once for each step, in PROCESS_COUNT forked processes."""
    context = multiprocessing.get_context("fork")
    next_step = context.Value("i", 0)

    def run_process(seed: int) -> None:
        torch.manual_seed(seed)
        while True:
            with next_step.get_lock():
                step = next_step.value
                next_step.value += 1
            if step >= step_count:
                return
            if step_count > 1000 and step % (step_count // 10) == 0:
                print(f"{time.strftime('%X')} step {step} of {step_count}", flush=True)
            run_step(step)

    seeds = [random.getrandbits(32) for _ in range(PROCESS_COUNT)]
    processes = [context.Process(target=run_process, args=(seed,)) for seed in seeds]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        if process.exitcode != 0:
            raise RuntimeError(f"a training process exited with code {process.exitcode}")


@torch.no_grad()
def predict_scores(model: nn.Module, sequences: Sequence[TokenIds]) -> np.ndarray:
    model.eval()
    scores = torch.zeros(len(sequences)).share_memory_()
    batches = create_batches(sequences)

    def run_step(step: int) -> None:
        scores[batches[step]] = model([sequences[row] for row in batches[step]])

    run_steps(len(batches), run_step)
    return scores.numpy()


def fit_model(
    model: nn.Module,
    sequences: Sequence[TokenIds],
    targets: np.ndarray,
    epoch_count: int,
    learning_rate: float,
) -> None:
    """Minimizes squared error, with linear warm-up and decay of `learning_rate`.

    The processes update shared weights without locks, so results vary between runs.
    """
    batches = [rows for _ in range(epoch_count) for rows in create_batches(sequences)]
    step_count = len(batches)
    # Stale gradients act as momentum, hence the low first beta.
    optimizer = torch.optim.AdamW(model.parameters(), betas=(0.3, 0.99), fused=True)

    def run_step(step: int) -> None:
        progress = (step + 1) / step_count
        optimizer.param_groups[0]["lr"] = learning_rate * min(progress / 0.08, 1 - progress)
        scores = model([sequences[row] for row in batches[step]])
        optimizer.zero_grad()
        functional.mse_loss(scores, torch.tensor(targets[batches[step]]).float()).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()

    model.train().share_memory()
    run_steps(step_count, run_step)
