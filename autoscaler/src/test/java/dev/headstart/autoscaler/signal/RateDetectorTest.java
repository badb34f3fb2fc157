package dev.headstart.autoscaler.signal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RateDetectorTest {
  @Property(seed = "13", tries = 40)
  void separatesARampFromNoiseAtAnyScale(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 5) int exponent) {
    double baseline = Math.pow(10, exponent);
    Random random = new Random(seed);
    RateDetector detector = new RateDetector();
    for (int interval = 0; interval < 400; interval++) {
      detector.addRate(baseline * (1 + 0.2 * random.nextGaussian()), true);
      if (interval >= 80) {
        assertThat(detector.getRiseSignificance(0)).isLessThan(6);
      }
    }
    for (int interval = 0; interval < 3; interval++) {
      detector.addRate(baseline * (1.5 + interval), true);
    }
    assertThat(detector.getRiseSignificance(baseline / 2)).isGreaterThan(6);
  }

  @Test
  void measuresTheSlopeOfALinearRamp() {
    RateDetector detector = new RateDetector();
    IntStream.range(0, 20).forEach(interval -> detector.addRate(100.0 * interval, false));
    assertThat(detector.getSlope()).isEqualTo(400);
  }
}
