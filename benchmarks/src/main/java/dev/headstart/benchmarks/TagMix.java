package dev.headstart.benchmarks;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The two tags of a benchmark's messages: one of two teams, and one of 20 uneven regions. */
public final class TagMix {
  public static final List<String> NAMES = List.of("team", "region");

  private static final List<String> REGIONS =
      List.of("uk us in br ng es id de fr it mx ar jp za eg tr pl nl au ca".split(" ", -1));

  private TagMix() {}

  public static Map<String, String> drawTags(SplittableRandom random) {
    Map<String, String> tags = new LinkedHashMap<>();
    tags.put(NAMES.get(0), random.nextBoolean() ? "home" : "away");
    tags.put(
        NAMES.get(1), REGIONS.get((int) Math.pow(REGIONS.size() + 1, random.nextDouble()) - 1));
    return tags;
  }
}
