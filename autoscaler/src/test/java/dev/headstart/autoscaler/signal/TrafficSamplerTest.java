package dev.headstart.autoscaler.signal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.core.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class TrafficSamplerTest {
  private static void offerText(TrafficSampler sampler, String match, String text, double weight) {
    byte[] utf8 = ("##" + text).getBytes(StandardCharsets.UTF_8);
    sampler.offer(match, utf8, 2, utf8.length - 2, weight);
  }

  @Property(seed = "12", tries = 30)
  void countsEveryMessageInABoundedDigest(
      @ForAll @IntRange(min = 1, max = 10_000) int matchCount,
      @ForAll @IntRange(min = 1, max = 20_000) int offerCount) {
    TrafficSampler sampler = new TrafficSampler("b1");
    for (int index = 0; index < offerCount; index++) {
      offerText(sampler, "m" + index % matchCount, "text " + index, 3);
    }
    List<MatchDigest> matches = sampler.drain(250).matches();
    List<TextSample> samples = matches.stream().flatMap(match -> match.samples().stream()).toList();

    assertThat(matches).hasSizeLessThanOrEqualTo(TrafficSampler.MAX_MATCH_COUNT + 1);
    assertThat(samples).hasSizeLessThanOrEqualTo(TrafficSampler.MAX_SAMPLES_PER_DIGEST);
    assertThat(matches.stream().mapToDouble(MatchDigest::messageCount).sum())
        .isEqualTo(3.0 * offerCount);
    assertThat(matches)
        .filteredOn(match -> !match.samples().isEmpty())
        .hasSizeGreaterThanOrEqualTo(
            Math.min(TrafficSampler.MAX_LARGE_MATCH_COUNT, Math.min(matchCount, offerCount)))
        .allSatisfy(
            match ->
                assertThat(match.samples().stream().mapToDouble(TextSample::weight).sum())
                    .isEqualTo(match.messageCount()));
    assertThat(sampler.drain(250).matches()).isEmpty();
  }

  @Test
  void givesALargeMatchAFullSampleAmongSmallOnesThatStartedFirst() {
    TrafficSampler sampler = new TrafficSampler("b1");
    for (int interval = 0; interval < 40; interval++) {
      sampler.drain(250);
      for (int index = 0; index < 2 * TrafficSampler.MAX_MATCH_COUNT; index++) {
        offerText(sampler, "small" + index, "watching", 1);
      }
    }
    for (int index = 0; index < 40; index++) {
      offerText(sampler, "large", "text " + index, 100);
    }
    assertThat(sampler.drain(250).matches())
        .filteredOn(match -> match.match().equals("large"))
        .singleElement()
        .satisfies(match -> assertThat(match.samples()).hasSize(40));
  }

  @Test
  void combinesOnlyTheNewSingleMessageMatchesOfAnIntervalWithTooManyCandidates() {
    TrafficSampler sampler = new TrafficSampler("b1");
    offerText(sampler, "sparse", "watching", 1);
    sampler.drain(250);

    offerText(sampler, "new", "watching", 2);
    for (int index = 0; index < 20_000; index++) {
      offerText(sampler, "room" + index, "a", 1);
    }
    offerText(sampler, "sparse", "watching", 1);
    List<MatchDigest> matches = sampler.drain(250).matches();

    assertThat(matches.size()).isEqualTo(3);
    assertThat(matches)
        .extracting(MatchDigest::match, MatchDigest::messageCount)
        .containsExactlyInAnyOrder(
            tuple("new", 2.0),
            tuple("sparse", 1.0),
            tuple(TrafficSampler.OVERFLOW_MATCH, 20_000.0));

    offerText(sampler, "room0", "a", 1);
    assertThat(sampler.drain(250).matches())
        .extracting(MatchDigest::match)
        .containsExactly("room0");
  }

  @Test
  void keepsTheSameMatchesAmongManyOfSimilarSize() {
    TrafficSampler sampler = new TrafficSampler("b1");
    Random random = new Random(5);
    Set<String> reportedMatches = new HashSet<>();
    for (int interval = 0; interval < 200; interval++) {
      for (int index = 0; index < 3 * TrafficSampler.MAX_MATCH_COUNT / 2; index++) {
        offerText(sampler, "m" + index, "watching", random.nextInt(80, 120));
      }
      sampler.drain(250).matches().forEach(match -> reportedMatches.add(match.match()));
    }
    assertThat(reportedMatches).hasSize(TrafficSampler.MAX_MATCH_COUNT + 1);
  }

  @Test
  void samplesTextsInProportionToTheirWeight() {
    TrafficSampler sampler = new TrafficSampler("b1");
    double heavyWeight = 0;
    for (int interval = 0; interval < 200; interval++) {
      for (int index = 0; index < 1000; index++) {
        offerText(
            sampler, "m1", index % 10 == 0 ? "heavy" : "light " + index, index % 10 == 0 ? 9 : 1);
      }
      heavyWeight +=
          sampler.drain(250).matches().get(0).samples().stream()
              .filter(sample -> sample.tokens().contains("heavy"))
              .mapToDouble(TextSample::weight)
              .sum();
    }
    assertThat(heavyWeight).isCloseTo(200 * 900, withinPercentage(5));
  }

  @Test
  void mergesCopiesOfOneTextAcrossBrokersAfterJsonEncoding() {
    List<MatchDigest> digests = new ArrayList<>();
    for (String brokerId : List.of("b1", "b2")) {
      TrafficSampler sampler = new TrafficSampler(brokerId);
      offerText(sampler, "m1", "great goal", 100);
      digests.addAll(Json.decode(Json.encode(sampler.drain(250)), TrafficDigest.class).matches());
    }
    assertThat(digests.get(0).merge(digests.get(1)).samples())
        .singleElement()
        .satisfies(
            sample -> {
              assertThat(sample.weight()).isEqualTo(200);
              assertThat(sample.sentiment()).isPositive();
              assertThat(sample.tokens()).containsExactly("great", "goal");
            });
  }
}
