"""Teaches the encoder football and chat terms, which the teacher does not know."""

import random
import string

import numpy as np

from corpus import Example

MAX_CONTEXT_WORDS = 9
CONTEXTS_PER_TERM = 80


def create_nonce_word() -> str:
    return "".join(random.choices(string.ascii_lowercase, k=random.randint(2, 8)))


def vary_term(text: str) -> str:
    """Returns `text` as it is, in one case, repeated, elongated, or as a channel's emote."""
    variants = (
        *(3 * [text]),
        text.upper(),
        " ".join(random.randint(2, 5) * [text]),
        text + random.randint(2, 5) * text[-1],
        create_nonce_word() + text[0].upper() + text[1:] if text[0].isalpha() else text,
    )
    return random.choice(variants)


def create_term_examples(terms: list[Example], labelled: list[Example]) -> list[Example]:
    """Puts each term alone and beside short texts of `labelled`, whose label it adds to."""
    contexts = [item for item in labelled if len(item.text.split()) <= MAX_CONTEXT_WORDS]
    examples = []
    for term in terms:
        examples += [Example(vary_term(term.text), term.label) for _ in range(12)]
        for context in random.sample(contexts, CONTEXTS_PER_TERM):
            parts = [context.text]
            parts.insert(random.random() < 0.7, vary_term(term.text))
            label = np.clip(0.7 * context.label + 0.85 * term.label, -1, 1)
            examples.append(Example(" ".join(parts), float(label)))
    for _ in range(len(examples) // 8):
        words = [create_nonce_word() for _ in range(random.randint(1, 3))]
        examples.append(Example(" ".join(random.randint(1, 3) * words), 0))
    return examples


def create_chat_lines(terms: list[Example]) -> list[Example]:
    """Returns each term alone and after an unknown name, as English for language detection."""
    return [
        Example(f"{name} {vary_term(term.text)}", term.label)
        for term in 12 * terms
        for name in ("", create_nonce_word())
    ]
