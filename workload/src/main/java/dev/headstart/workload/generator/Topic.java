package dev.headstart.workload.generator;

import java.util.Locale;

/** What a message is about. Each topic is a grammar rule of the same name in lower case. */
enum Topic {
  CHATTER,
  GOAL,
  RED_CARD,
  PENALTY,
  NEAR_MISS,
  GOOD_MOOD,
  BAD_MOOD,
  OFF_TOPIC,
  /** One text that bots repeat verbatim. */
  SPAM;

  final String ruleName = name().toLowerCase(Locale.ROOT);
}
