package dev.headstart.autoscaler.signal;

import java.util.List;

/**
 * One distinct text of a digest's sample.
 *
 * @param hash identifies the text, so that copies seen by different brokers merge into one sample
 * @param weight number of offered messages that this sample represents
 * @param sentiment lexicon score in [-1, 1]
 * @param tokens distinct normalized words, emoji and character bigrams
 */
public record TextSample(int hash, double weight, float sentiment, List<String> tokens) {
  TextSample addWeight(double addedWeight) {
    return new TextSample(hash, weight + addedWeight, sentiment, tokens);
  }
}
