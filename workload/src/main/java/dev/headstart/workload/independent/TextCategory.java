package dev.headstart.workload.independent;

import java.util.List;
import java.util.SplittableRandom;

/** The vocabulary of {@link IndependentNight}, by what a message is about. */
enum TextCategory {
  NEUTRAL(
      "anyone know what channel this is on",
      "watching from the night shift",
      "they have switched to a back three",
      "throw in on the far side",
      "lots of sideways passing so far",
      "the pitch looks heavy after the rain",
      "who is on the bench tonight",
      "pizza has arrived",
      "goal kick again",
      "what is the score in the other game",
      "he played for our academy, I think",
      "my stream is a bit behind"),
  POSITIVE(
      "love how we are playing",
      "brilliant spell this",
      "so proud of this team",
      "we look great, keep going",
      "what a lovely touch",
      "best half in months",
      "yes lads, much better"),
  NEGATIVE(
      "this defending is awful",
      "I hate watching us sit back",
      "so nervous, we are a mess",
      "terrible from the midfield",
      "worst referee in the league",
      "embarrassing, wake up",
      "oh no, not again"),
  ATTACK(
      "corner, everyone is up",
      "he is through, shoot",
      "free kick right on the edge of the box",
      "counter attack, three on two",
      "that has to be a penalty",
      "a goal is coming here",
      "another shot, another chance"),
  FOUL(
      "studs up, that is a foul",
      "surely a red card",
      "var is checking that tackle",
      "ref is going to the monitor",
      "he is already on a yellow",
      "send him off"),
  GOAL_REACTION(
      "GOAL!!!",
      "goooooal get in",
      "what a finish, amazing",
      "he scores again",
      "top corner, unbelievable goal",
      "keeper has to save that, dreadful",
      "limbs everywhere"),
  CARD_REACTION(
      "RED CARD",
      "sent off, what an idiot",
      "down to ten men",
      "never a red, disgraceful decision",
      "off you go, deserved");

  private static final List<String> SUFFIXES = List.of("", "", "", "!", " tbh", " mate", " ...");

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  private final List<String> phrases;

  TextCategory(String... phrases) {
    this.phrases = List.of(phrases);
  }

  String sampleText(SplittableRandom random) {
    return phrases.get(random.nextInt(phrases.size()))
        + SUFFIXES.get(random.nextInt(SUFFIXES.size()));
  }
}
