package dev.headstart.autoscaler.signal;

import dev.headstart.scorer.Lexicon;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A bounded weighted sample of one match's texts during one interval. Not thread-safe.
 *
 * <p>Each slot holds one text, chosen by weight from a run of consecutive offers, and the run's
 * total weight. When the slots are full, adjacent slots merge and the run length doubles. The
 * expected weight of every text is therefore its offered weight, and most offers copy no bytes.
 */
final class TextReservoir {
  static final int MAX_SAMPLE_COUNT = 48;
  private static final int MAX_TEXT_BYTES = 400;

  private static final class Slot {
    byte[] text = {};
    double weight;
  }

  private final SplittableRandom random;
  private List<Slot> slots = new ArrayList<>();
  private long runLength = 1;
  private long remainingRunLength;
  private double messageCount;

  TextReservoir(SplittableRandom random) {
    this.random = random;
  }

  int getSampleCount() {
    return slots.size();
  }

  double getMessageCount() {
    return messageCount;
  }

  void offerText(byte[] utf8, int offset, int length, double weight) {
    messageCount += weight;
    sampleText(utf8, offset, length, weight);
  }

  /** Counts messages whose texts are not sampled. */
  void addCount(double addedCount) {
    messageCount += addedCount;
  }

  private void sampleText(byte[] utf8, int offset, int length, double weight) {
    if (remainingRunLength == 0) {
      if (slots.size() == MAX_SAMPLE_COUNT) {
        mergeAdjacentSlots();
      }
      slots.add(new Slot());
      remainingRunLength = runLength;
    }
    remainingRunLength--;
    Slot slot = slots.get(slots.size() - 1);
    if (addWeightAndDraw(slot, weight)) {
      slot.text = Arrays.copyOfRange(utf8, offset, offset + Math.min(length, MAX_TEXT_BYTES));
    }
  }

  /** Scores and tokenizes at most {@code maxSampleCount} distinct texts. */
  MatchDigest createDigest(String match, int maxSampleCount, Lexicon lexicon, boolean listsTerms) {
    if (maxSampleCount == 0) {
      return new MatchDigest(match, messageCount, List.of());
    }
    while (slots.size() > maxSampleCount) {
      mergeAdjacentSlots();
    }
    Map<Integer, TextSample> samplesByHash = new LinkedHashMap<>();
    for (Slot slot : slots) {
      samplesByHash.compute(
          Arrays.hashCode(slot.text),
          (hash, sample) ->
              sample != null
                  ? sample.addWeight(slot.weight)
                  : createSample(hash, slot, lexicon, listsTerms));
    }
    return new MatchDigest(match, messageCount, List.copyOf(samplesByHash.values()));
  }

  private static TextSample createSample(int hash, Slot slot, Lexicon lexicon, boolean listsTerms) {
    String text = new String(slot.text, StandardCharsets.UTF_8);
    TextSample sample =
        new TextSample(
            hash,
            slot.weight,
            lexicon.score(slot.text, 0, slot.text.length),
            Tokenizer.splitTokens(text));
    return listsTerms ? sample.withTerms(TermSplitter.splitTerms(text)) : sample;
  }

  /** Adds {@code weight} to the slot, and returns whether the added text replaces the slot's. */
  private boolean addWeightAndDraw(Slot slot, double weight) {
    slot.weight += weight;
    return random.nextDouble() * slot.weight <= weight;
  }

  private void mergeAdjacentSlots() {
    List<Slot> merged = new ArrayList<>();
    for (int index = 0; index < slots.size(); index += 2) {
      Slot slot = slots.get(index);
      if (index + 1 < slots.size() && addWeightAndDraw(slot, slots.get(index + 1).weight)) {
        slot.text = slots.get(index + 1).text;
      }
      merged.add(slot);
    }
    slots = merged;
    runLength *= 2;
  }
}
