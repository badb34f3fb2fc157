package dev.headstart.workload.generator;

import java.util.List;

/** The words of a generated trace. Detectors are tuned on {@link #TUNING} only. */
public enum Vocabulary {
  TUNING,
  /** English with other names, and other phrases for warnings, decoys and bursts. */
  HELD_OUT,
  /** English whose warnings are invented words: on no keyword list and in no sentiment lexicon. */
  UNLISTED,
  SPANISH,
  CHINESE;

  Grammar loadGrammar() {
    return new Grammar(
        switch (this) {
          case TUNING -> List.of("english", "tuning");
          case HELD_OUT -> List.of("english", "held-out");
          case UNLISTED -> List.of("english", "held-out", "unlisted");
          case SPANISH -> List.of("english", "spanish");
          case CHINESE -> List.of("english", "chinese");
        });
  }
}
