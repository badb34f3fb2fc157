package dev.headstart.autoscaler.signal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/** The texts of consecutive intervals, and how many of them have each feature. Not thread-safe. */
final class TextWindow {
  private final int minTextCount;
  private final Deque<Integer> intervalSizes = new ArrayDeque<>();
  private final List<char[]> texts = new ArrayList<>();
  private final char[] counts = new char[TopicFeatures.FEATURE_COUNT];
  private final BitSet presentFeatures = new BitSet();

  TextWindow(int minTextCount) {
    this.minTextCount = minTextCount;
  }

  /**
   * Appends an interval, and keeps {@code intervalCount} or as many as hold the minimum of texts.
   */
  void addInterval(List<char[]> addedTexts, int intervalCount) {
    if (addedTexts.isEmpty() && intervalSizes.size() >= intervalCount) {
      return;
    }
    intervalSizes.add(addedTexts.size());
    texts.addAll(addedTexts);
    countFeatures(addedTexts, 1);
    while (intervalSizes.size() > intervalCount
        && texts.size() - intervalSizes.element() >= minTextCount) {
      List<char[]> oldest = texts.subList(0, intervalSizes.remove());
      countFeatures(oldest, -1);
      oldest.clear();
    }
  }

  int getCount(int feature) {
    return counts[feature];
  }

  double getShare(int feature) {
    return counts[feature] / Math.max(1.0, texts.size());
  }

  /** Returns the first feature from {@code fromFeature} that occurs, or -1. */
  int findFeature(int fromFeature) {
    return presentFeatures.nextSetBit(fromFeature);
  }

  List<char[]> getTexts() {
    return texts;
  }

  int getTextCount() {
    return texts.size();
  }

  int getIntervalCount() {
    return intervalSizes.size();
  }

  private void countFeatures(List<char[]> changedTexts, int increment) {
    for (char[] features : changedTexts) {
      for (char feature : features) {
        counts[feature] = (char) (counts[feature] + increment);
        presentFeatures.set(feature, counts[feature] > 0);
      }
    }
  }
}
