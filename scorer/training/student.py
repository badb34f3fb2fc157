"""The encoder that ships: a bidirectional LSTM over token embeddings."""

from collections.abc import Sequence

import torch
from torch import Tensor, nn
from torch.nn import functional

from optimization import TokenIds

EMBEDDING_SIZE = 64
HIDDEN_SIZE = 80
PROJECTION_SIZE = 256
DROPOUT = 0.1


class Student(nn.Module):
    """Projects each token's fixed `token_features`, so rare tokens gain from similar ones.

    Export folds the projection into the embedding table, so it costs nothing when scoring.
    """

    def __init__(self, token_features: Tensor) -> None:
        super().__init__()
        self.token_features = token_features
        self.projection = nn.Sequential(
            nn.Linear(token_features.shape[1], PROJECTION_SIZE),
            nn.GELU(),
            nn.Linear(PROJECTION_SIZE, EMBEDDING_SIZE),
        )
        self.offsets = nn.Parameter(torch.zeros(len(token_features), EMBEDDING_SIZE))
        self.lstm = nn.LSTM(EMBEDDING_SIZE, HIDDEN_SIZE, batch_first=True, bidirectional=True)
        self.head = nn.Linear(4 * HIDDEN_SIZE, 1)

    def embed_tokens(self, token_ids: Tensor) -> Tensor:
        with torch.autocast("cpu", torch.bfloat16):
            projected = self.projection(self.token_features[token_ids])
        embeddings = projected.float() + functional.embedding(token_ids, self.offsets)
        # Without the normalization, the embeddings grow until they saturate the gates.
        return functional.layer_norm(embeddings, (EMBEDDING_SIZE,))

    def forward(self, sequences: Sequence[TokenIds]) -> Tensor:
        if not sequences[0]:
            return torch.zeros(len(sequences))
        token_ids, indexes = torch.tensor(sequences).unique(return_inverse=True)
        embeddings = functional.embedding(indexes, self.embed_tokens(token_ids))
        states, _ = self.lstm(functional.dropout(embeddings, DROPOUT, self.training))
        return self.head(torch.cat([states.mean(1), states.amax(1)], 1))[:, 0]
