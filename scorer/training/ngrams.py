"""Fits the n-gram table: the logits of the language groups, and the multilingual sentiment."""

import random
import re
import string
import unicodedata
from pathlib import Path

import numpy as np
from scipy.sparse import csr_matrix
from sklearn.linear_model import LogisticRegression, Ridge

import corpus
from corpus import Example

ROW_COUNT = 1 << 18  # NgramHasher.ID_BITS

# A text's rows are summed, then divided by sqrt(row count + COUNT_OFFSET).
COUNT_OFFSET = 20

GROUP_COUNT = 3
ENGLISH, MULTILINGUAL, UNSUPPORTED = range(GROUP_COUNT)
XED_CODES = "ar br de es fr it pt".split()
BRIGHTER_CODES = "arq ary deu esp hin ptbr ptmz".split()
AFRISENTI_CODES = "arq ary por".split()
TRANSLATION_CODES = "es fr it pt".split()
MAX_UNSUPPORTED_TEXTS = 3000
UNSUPPORTED_XED_CODES = (
    "bg cn cs da el et eu fa fi he hr hu id is ja ms nl no pl ro ru sk sv th tr vi".split()
)
UNSUPPORTED_BRIGHTER_CODES = "afr chn hau ind jav ron rus som sun swa swe ukr yor zul".split()


def create_matrix(examples: list[Example]) -> csr_matrix:
    counts = np.array([len(example.ngram_ids) for example in examples])
    values = np.repeat((counts + COUNT_OFFSET) ** -0.5, counts).astype(np.float32)
    columns = np.concatenate([example.ngram_ids for example in examples])
    return csr_matrix((values, columns, np.r_[0, counts.cumsum()]), (len(examples), ROW_COUNT))


def fit_sentiment(sources: list[list[Example]], penalty: float) -> np.ndarray:
    """Centers each source's labels, so that a language has no sentiment of its own."""
    labels = [corpus.get_labels(source) - corpus.get_labels(source).mean() for source in sources]
    matrix = create_matrix([example for source in sources for example in source])
    ridge = Ridge(penalty, fit_intercept=False, solver="sparse_cg", tol=1e-2)
    return ridge.fit(matrix, np.concatenate(labels)).coef_


def romanize_hindi(text: str) -> str:
    """Approximates how Hindi is typed in Latin script, from the Unicode character names."""
    result = ""
    for char in text:
        name = unicodedata.name(char, "").lower()
        sound = re.sub(r"(.)\1+", r"\1", name.split(" ")[-1])
        if name.startswith("devanagari letter"):
            sound = {"ca": "cha", "cha": "chha", "va": "wa"}.get(sound, sound)
            result += sound if sound[0] in "aeiou" else sound[:-1] + "A"  # A: the inherent vowel.
        elif name.startswith("devanagari vowel"):
            result = result.removesuffix("A") + sound
        elif name.endswith("virama"):
            result = result.removesuffix("A")
        elif name.endswith("anusvara"):
            result += "n"
        elif not name.startswith("devanagari"):
            result += char
    return re.sub(r"A\b|(?<=[aeiouA][^aeiouA ])A(?=[^aeiouA ][aeiou])", "", result).lower()


def read_native_sources(data_directory: Path) -> list[list[Example]]:
    """The first source is SemEval's Arabic tweets, and the last is the lexicon."""
    sources = [corpus.read_umsab(data_directory, "train", "arabic")]
    sources += [corpus.read_xed(data_directory, code) for code in XED_CODES]
    sources += [corpus.read_brighter(data_directory, code) for code in BRIGHTER_CODES]
    sources += [corpus.read_afrisenti(data_directory, code) for code in AFRISENTI_CODES]
    hindi = corpus.read_brighter(data_directory, "hin")
    sources.append([Example(romanize_hindi(example.text), example.label) for example in hindi])
    return sources + [3 * corpus.read_lexicon("multilingual-lexicon.tsv")]


def read_translated_sources(data_directory: Path) -> list[list[Example]]:
    paths = (data_directory / f"translations-{code}.json" for code in TRANSLATION_CODES)
    return [corpus.read_examples(path)[index % 2 :: 2] for index, path in enumerate(paths)]


def create_language_examples(
    data_directory: Path, english: list[Example], multilingual: list[Example]
) -> list[Example]:
    """Labels texts with their language group. A third are cut short, like messages in a burst."""
    unsupported = []
    for code in UNSUPPORTED_XED_CODES:
        unsupported += corpus.read_xed(data_directory, code)[:MAX_UNSUPPORTED_TEXTS]
    for code in UNSUPPORTED_BRIGHTER_CODES:
        unsupported += corpus.read_brighter(data_directory, code)[:MAX_UNSUPPORTED_TEXTS]
    # Random ideographs hash uniformly, as the n-grams of any script outside the training data do.
    ideographs = [chr(code_point) for code_point in range(0x4E00, 0xA000)]
    for alphabet in 5000 * [ideographs, ideographs, string.ascii_lowercase + "   "]:
        unsupported.append(Example("".join(random.choices(alphabet, k=random.randint(6, 30))), 0))
    examples = []
    for group, members in enumerate((english, multilingual, unsupported)):
        for member in members:
            words = member.text.split()
            if words and random.random() < 1 / 3:
                start = random.randrange(len(words))
                words = words[start : start + random.randint(1, 3)]
            examples.append(Example(" ".join(words), group))
    return examples


def fit_language_logits(examples: list[Example]) -> np.ndarray:
    """Returns one column per language group."""
    classifier = LogisticRegression(
        C=10, fit_intercept=False, solver="saga", tol=0.02, random_state=1
    )
    return classifier.fit(create_matrix(examples), corpus.get_labels(examples)).coef_.T
