package dev.headstart.scorer.minilm;

import static dev.headstart.scorer.minilm.NgramHasher.hashNgrams;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NgramHasherTest {
  @Test
  void hashesWordPairAndCharacterNgrams() {
    assertThat(hashNgrams("goal")).hasSize(1 + 1 + 4 + 3 + 2).isSorted();
  }

  @Test
  void addsOnlyThePairForARepeatedWord() {
    assertThat(hashNgrams("goal goal")).hasSize(12).contains(hashNgrams("goal"));
  }

  @Test
  void treatsNonLettersAsSeparators() {
    assertThat(hashNgrams("2-1 🔥!")).isEmpty();
    assertThat(hashNgrams("own🔥goal!")).isEqualTo(hashNgrams("own goal"));
  }
}
