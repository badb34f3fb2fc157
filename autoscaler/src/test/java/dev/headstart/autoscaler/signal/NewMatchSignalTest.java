package dev.headstart.autoscaler.signal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.SignalsConfig;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A match that is seconds old sends texts of six words, out of 2,000 equally frequent ones. */
class NewMatchSignalTest {
  private static final long WARNING_MS = 12_000;

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "journal/bugs/repeated-lag-sample-opens-false-alert.md",
      withExceptions = AssertionError.class)
  void neverFiresByChance() {
    assertThat(IntStream.range(0, 1000).filter(seed -> isFiringBy(WARNING_MS, seed)).findFirst())
        .isEmpty();
  }

  @Test
  void firesOnOneNewWordInEveryText() {
    assertThat(isFiringBy(WARNING_MS, 0)).isFalse();
    assertThat(isFiringBy(WARNING_MS + 3000, 0)).isTrue();
  }

  /** Returns whether the keyword signal fires at any time up to {@code endMs}. */
  private static boolean isFiringBy(long endMs, int seed) {
    Random random = new Random(seed);
    TrafficSampler sampler = new TrafficSampler("b" + seed);
    TextSignals signals = new TextSignals(SignalsConfig.DEFAULTS, Duration.ofSeconds(90));
    RateDetector rates = new RateDetector();
    for (long nowMs = 250; nowMs <= endMs; nowMs += 250) {
      for (int index = 0; index < 160; index++) {
        byte[] text =
            random
                .ints(6, 1000, 3000)
                .mapToObj(word -> "w" + Integer.toString(word, 36))
                .collect(joining(" ", nowMs > WARNING_MS ? "golazo " : "", ""))
                .getBytes(UTF_8);
        sampler.offer("m", text, 0, text.length, 2500.0 / 160);
      }
      rates.addRate(10_000, false);
      signals.addSamples(sampler.drain(250).matches().get(0).samples(), rates, false, nowMs);
      if (signals.createReading(rates).keywordStrength() >= 1) {
        return true;
      }
    }
    return false;
  }
}
