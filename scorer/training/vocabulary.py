"""Writes the scorer's vocabulary, and describes each of its tokens by pretrained embeddings."""

import re
import unicodedata
from pathlib import Path

import torch
from tokenizers import Tokenizer
from torch import Tensor
from torch.nn import functional

import corpus
import teacher
from corpus import Example
from optimization import create_batches

TEACHER_LAYERS = (2, 8)
LEXICON_FEATURE_SCALE = 20
EMOJI_RANGES = (range(0x2600, 0x27C0), range(0x2B50, 0x2B51), range(0x1F300, 0x1FB00))


def load_tokenizer(data_directory: Path) -> Tokenizer:
    weights = teacher.PretrainedWeights(data_directory, teacher.MODEL_NAME)
    tokenizer = Tokenizer.from_str(weights.tokenizer_json)
    tokenizer.no_padding()
    return tokenizer


def write_vocabulary(data_directory: Path, terms: list[Example]) -> list[str]:
    """Returns the tokens by id: BERT's ASCII pieces, emoji, and the words of `terms`."""
    pieces = load_tokenizer(data_directory).get_vocab()
    tokens = [piece for piece in sorted(pieces, key=pieces.__getitem__) if piece.isascii()]
    tokens = [token for token in tokens if not re.fullmatch(r"\[.+\]", token)]
    symbols = (chr(code_point) for code_points in EMOJI_RANGES for code_point in code_points)
    tokens += [symbol for symbol in symbols if unicodedata.category(symbol) == "So"]
    for term in terms:
        for text in (term.text, re.sub("(?<=[a-z])(?=[A-Z])", " ", term.text)):
            tokens += re.findall("[a-z0-9]+", text.lower())
    tokens = list(dict.fromkeys(tokens))
    path = corpus.RESOURCE_DIRECTORY / "minilm/vocabulary.txt"
    path.write_text("".join(f"{token}\n" for token in tokens), encoding="utf-8")
    return tokens


@torch.no_grad()
def compute_token_features(data_directory: Path, class_path: str, tokens: list[str]) -> Tensor:
    """Joins each token's MiniLM embedding, its states in the teacher, and its lexicon score.

    A token that BERT lacks gets the mean over its pieces, or over those of its emoji's name.
    """
    tokenizer = load_tokenizer(data_directory)
    pieces = tokenizer.get_vocab()
    sequences = [
        [pieces["[CLS]"], pieces[token], pieces["[SEP]"]]
        if token.isascii() and token in pieces
        else tokenizer.encode(teacher.spell_symbols(token)).ids
        for token in tokens
    ]
    minilm = teacher.PretrainedWeights(data_directory, "all-minilm-l6-v2-q")
    table = minilm.get_tensor("embeddings.word_embeddings.weight")
    model = teacher.Teacher(teacher.PretrainedWeights(data_directory, teacher.MODEL_NAME)).eval()
    model.load_state_dict(torch.load(data_directory / "teacher.pt"))
    features = torch.zeros(len(tokens), 1 + len(TEACHER_LAYERS), teacher.DIMENSIONS)
    for rows in create_batches(sequences):
        batch = [sequences[row] for row in rows]
        states = model.compute_states(batch)
        columns = [table[torch.tensor(batch)], *(states[index].float() for index in TEACHER_LAYERS)]
        features[rows] = torch.stack(columns, 2)[:, 1:-1].mean(1)
    features = functional.layer_norm(features - features.mean(0), (teacher.DIMENSIONS,))
    examples = [Example("" if token.startswith("##") else token, 0) for token in tokens]
    corpus.add_features(class_path, examples)
    valences = torch.tensor([example.lexicon_features[:1] for example in examples])
    return torch.cat([features.flatten(1), LEXICON_FEATURE_SCALE * valences], 1).bfloat16()
