"""Reads the labelled texts, and gets their features from the Java scorer."""

import csv
import html
import json
import re
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

TRAINING_DIRECTORY = Path(__file__).parent
RESOURCE_DIRECTORY = TRAINING_DIRECTORY.parent / "src/main/resources/dev/headstart/scorer"
OTHER_LANGUAGES = ("arabic", "french", "german", "hindi", "italian", "portuguese", "spanish")

# A rating of this magnitude, on the scale of -4 to 4, equals a positive or negative class label.
FULL_SCALE_RATING = 2.5

# XED's anger, disgust, fear, joy, sadness and trust. Anticipation and surprise are neutral.
EMOTION_SCORES = {1: -1, 3: -1, 4: -1, 5: 1, 6: -1, 8: 1}

POSITIVE_EMOTIONS = "admiration amusement excitement gratitude joy love optimism pride relief"
NEGATIVE_EMOTIONS = "anger annoyance disappointment disapproval disgust fear grief sadness"
EMOTION_NAME_SCORES = (
    dict.fromkeys(POSITIVE_EMOTIONS.split(), 1.0)
    | dict.fromkeys(NEGATIVE_EMOTIONS.split(), -1.0)
    | dict.fromkeys(("approval", "caring", "desire"), 0.5)
    | dict.fromkeys(("embarrassment", "nervousness", "remorse"), -0.5)
)
CLASS_SCORES = {"negative": -1, "neutral": 0, "positive": 1}

EXPORT_CHUNK_SIZE = 100_000
MARKUP = re.compile(r"https?:/\S*|(?:\bRT )?@\w+:?|#(?=\w)")


@dataclass
class Example:
    text: str
    label: float
    token_ids: list[int] = field(default_factory=list)
    ngram_ids: np.ndarray = field(default_factory=lambda: np.zeros(0, np.int32))
    lexicon_features: list[float] = field(default_factory=list)


def run_exporter(class_path: str, examples: list[Example], *options: str) -> list[Any]:
    command = ["java", "-cp", class_path, "dev.headstart.scorer.minilm.FeatureExporter", *options]
    texts = json.dumps([example.text for example in examples])
    return json.loads(subprocess.check_output(command, input=texts, text=True))


def add_features(class_path: str, examples: list[Example]) -> None:
    for start in range(0, len(examples), EXPORT_CHUNK_SIZE):
        chunk = examples[start : start + EXPORT_CHUNK_SIZE]
        for example, features in zip(chunk, run_exporter(class_path, chunk), strict=True):
            example.token_ids = features["tokenIds"]
            example.ngram_ids = np.array(features["ngramIds"], np.int32)
            example.lexicon_features = features["lexiconFeatures"]


def get_labels(examples: list[Example]) -> np.ndarray:
    return np.array([example.label for example in examples], np.float32)


def get_token_ids(examples: list[Example]) -> list[list[int]]:
    return [example.token_ids for example in examples]


def compute_correlation(scores: np.ndarray, examples: list[Example]) -> float:
    return float(np.corrcoef(scores, get_labels(examples))[0, 1])


def read_lines(path: Path) -> list[str]:
    return path.read_bytes().decode("utf-8-sig").rstrip().split("\n")


def read_rows(path: Path) -> list[list[str]]:
    lines = (line.strip() for line in read_lines(path) if not line.startswith("# "))
    return [line.split("\t") for line in lines if "\t" in line]


def convert_rating(rating: str) -> float:
    return max(-1, min(1, float(rating) / FULL_SCALE_RATING))


def read_ratings(path: Path) -> list[Example]:
    return [Example(row[2], convert_rating(row[1])) for row in read_rows(path)]


def read_tweets(directory: Path, split: str) -> list[Example]:
    """Reads a split in TweetEval's format, and decodes the escapes that its files contain."""
    texts = read_lines(directory / f"{split}_text.txt")
    labels = read_lines(directory / f"{split}_labels.txt")
    for escape, character in (("\\u002c", ","), ("\\u2019", "'"), ('\\"', '"')):
        texts = [text.replace(escape, character) for text in texts]
    return [
        Example(html.unescape(text).strip().strip('"'), int(label) - 1)
        for text, label in zip(texts, labels, strict=True)
    ]


def read_tweeteval(data_directory: Path, split: str) -> list[Example]:
    return read_tweets(data_directory / "tweeteval/datasets/sentiment", split)


def read_umsab(data_directory: Path, split: str, *languages: str) -> list[Example]:
    directory = data_directory / "xlm-t/data/sentiment"
    return [example for name in languages for example in read_tweets(directory / name, split)]


def read_vader(data_directory: Path, split: str) -> list[Example]:
    """Every fifth row belongs to the split `test`, and the others to `train`."""
    path = data_directory / "vaderSentiment/tweets_GroundTruth.txt"
    rows = enumerate(read_ratings(path))
    return [example for index, example in rows if (index % 5 == 0) == (split == "test")]


def read_xed(data_directory: Path, language_code: str) -> list[Example]:
    """Reads subtitles with emotion labels as scores, centered on 0."""
    [path] = (data_directory / "XED/Projections").glob(f"{language_code}-*.tsv")
    rows = [row for row in read_rows(path) if row[-1].replace(", ", "").isdigit()]
    labels = np.array(
        [np.mean([EMOTION_SCORES.get(int(item), 0) for item in row[-1].split(",")]) for row in rows]
    )
    return [Example(row[0], label) for row, label in zip(rows, labels - labels.mean())]


def score_emotions(names: list[str]) -> float:
    return float(np.clip(sum(EMOTION_NAME_SCORES.get(name, 0) for name in names), -1, 1))


def read_goemotions(data_directory: Path, split: str) -> list[Example]:
    directory = data_directory / "GoEmotions-pytorch/data/original"
    names = (directory / "labels.txt").read_text().split()
    return [
        Example(
            text.replace("[NAME]", "Alex").strip('"'),
            score_emotions([names[int(index)] for index in indexes.split(",")]),
        )
        for text, indexes, _ in read_rows(directory / f"{split}.tsv")
    ]


def read_brighter(data_directory: Path, *language_codes: str) -> list[Example]:
    directory = data_directory / "SemEval2025-Task11/task-dataset/semeval-2025-task11-dataset"
    examples = []
    for code in language_codes:
        for path in sorted(directory.glob(f"track_a/*/{code}.csv")):
            with path.open(encoding="utf-8", newline="") as file:
                for row in csv.DictReader(file):
                    names = [name for name, value in row.items() if value == "1"]
                    examples.append(Example(row["text"], score_emotions(names)))
    return examples


def read_afrisenti(data_directory: Path, *language_codes: str) -> list[Example]:
    return [
        Example(row[0], CLASS_SCORES[row[-1]])
        for code in language_codes
        for path in sorted((data_directory / "afrisent-semeval-2023/data" / code).glob("*.tsv"))
        for row in read_rows(path)
        if row[-1] in CLASS_SCORES
    ]


def write_examples(path: Path, examples: list[Example]) -> None:
    path.write_text(json.dumps([(example.text, float(example.label)) for example in examples]))


def read_examples(path: Path) -> list[Example]:
    return [Example(text, label) for text, label in json.loads(path.read_text())]


def remove_markup(text: str) -> str:
    return " ".join(MARKUP.sub(" ", text).split())


def read_chat_terms() -> list[Example]:
    rows = read_rows(TRAINING_DIRECTORY / "chat-terms.tsv")
    return [Example(term, convert_rating(row[0])) for row in rows for term in row[1].split(", ")]


def read_lexicon(file_name: str) -> list[Example]:
    """Returns each term of a lexicon resource, except modifiers, as a text."""
    examples = []
    for valence, terms in read_rows(RESOURCE_DIRECTORY / file_name):
        if not valence.startswith("x"):
            for term in terms.split(", "):
                stem, *suffixes = term.split("/")
                label = convert_rating(valence)
                examples += [Example(stem + suffix, label) for suffix in suffixes or [""]]
    return examples


def read_umsab_without_overlaps(data_directory: Path, split: str, language: str) -> list[Example]:
    """The split `val` includes `train` for the languages whose `train` the model never sees."""
    examples = read_umsab(data_directory, split, language)
    if split == "val" and language != "arabic":
        examples += read_umsab(data_directory, "train", language)
    english = [read_tweeteval(data_directory, name) for name in ("train", "val", "test")]
    return remove_overlaps(examples, [example for source in english for example in source])


def compute_overlap_key(text: str) -> str:
    """Ignores markup, case, punctuation, and what follows the first 50 letters and digits."""
    text = re.sub(r"(?i)https?\S*|\brt\b|@\w+", "", text)
    return "".join(filter(str.isalnum, text.lower()))[:50]


def remove_overlaps(examples: list[Example], others: list[Example]) -> list[Example]:
    """Drops each example that repeats an earlier one, or one of `others`."""
    keys = {compute_overlap_key(example.text) for example in others}
    remaining = []
    for example in examples:
        key = compute_overlap_key(example.text)
        if key not in keys:
            keys.add(key)
            remaining.append(example)
    return remaining
