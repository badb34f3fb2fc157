package dev.headstart.workload.heldout;

import java.util.List;
import java.util.SplittableRandom;

/** The vocabulary of the held-out night. Do not tune a detector on it. */
@SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
enum PhraseSet {
  ATTACK(
      "he's through|through on the keeper|on the break|three on two on the break|shoot"
          + "|just shoot man|cross it|get it in the box|bodies in the box|another corner"
          + "|free header|it's coming|a goal is coming|square it"),
  SET_PIECE(
      "pen|that's a pen|stonewall penalty|penalty surely|handball|handball ref|points to the spot"
          + "|who's taking it|free kick right on the edge|free kick in his range|stepping up"),
  FOUL(
      "studs up|that's a red|has to be red|second yellow|already on a yellow|last man|two footed"
          + "|ref going to his pocket|off off off|elbow ref|that tackle|look at that tackle again"),
  POSITIVE(
      "love this|this is beautiful|so good|brilliant stuff|yes lads|class|unreal 😍|we're flying"
          + "|great ball|buzzing|what a joy to watch|superb|come onnn 🔥|best spell all season"),
  NEGATIVE(
      "oh no|awful|shambles|i feel sick|hate this|terrible defending|so nervous 😬|wake up"
          + "|disgraceful|can't watch|this is bad|pathetic|we're in trouble|ffs 😡"),
  GOAL(
      "goal|goooal|get in|it's in|what a finish|scenes|top bins|he's scored|limbs ⚽|yesss"
          + "|how have we conceded that|gutted|keeper had no chance|what a goal"),
  DISMISSAL(
      "red card|sent off|he's off|down to ten|straight red|early bath|never a red|deserved 🟥"
          + "|ten men|stupid challenge|ref has ruined it"),
  MISS(
      "off the post|hit the bar|how did he miss|what a save|inches wide|so close|sitter"
          + "|off the line|thought that was a goal|flag's up"),
  REVIEW("var check|var again|they're checking it|draw the lines|at the monitor|nothing in it"),
  SUBSTITUTION(
      "sub coming|warming up|why take him off|fresh legs|good change|limping|looks like a hamstring"
          + "|standing ovation|about time"),
  PROMOTION("#MatchdayDraw|win a signed shirt|follow to enter|boosted odds now|free stream in bio");

  final List<String> phrases;

  PhraseSet(String phrases) {
    this.phrases = List.of(phrases.split("\\|"));
  }

  /** Draws with Zipf-like frequencies; {@code rotation} selects the most frequent phrase. */
  String drawPhrase(int rotation, SplittableRandom random) {
    int rank = (int) Math.pow(phrases.size() + 1, random.nextDouble());
    return phrases.get((rotation + rank) % phrases.size());
  }
}
