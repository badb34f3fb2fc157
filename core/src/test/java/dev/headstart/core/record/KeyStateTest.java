package dev.headstart.core.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class KeyStateTest {
  @Test
  void anErrorKeepsTheScoreAndCountsInTheWeightOfTheNextOne() {
    KeyState state = new KeyState(0, Double.NaN);
    state.addScore(1);
    state.addScore(Float.NaN);
    assertThat(state.getScore()).isEqualTo(1);
    state.addScore(0);

    assertThat(state.getSequence()).isEqualTo(3);
    assertThat(state.getScore()).isCloseTo(1 + (0 - 1) / 3.0, within(1e-9));
  }
}
