package dev.headstart.scorer.minilm;

import dev.headstart.scorer.LanguageTags;
import dev.headstart.scorer.Scorer;
import java.util.Arrays;
import java.util.Set;

/**
 * A bidirectional LSTM, an n-gram table and one linear head per language group. The n-grams also
 * give the groups' probabilities, which weight the heads. Not thread-safe.
 */
final class SentimentModel {
  private static final String RESOURCE_NAME = "/dev/headstart/scorer/minilm/model.bin";

  // The groups, and the columns of their logits in the n-gram table. Sentiment is the last.
  private static final int ENGLISH = 0;
  private static final int MULTILINGUAL = 1;
  private static final int UNSUPPORTED = 2;
  private static final int GROUP_COUNT = 3;

  private static final Set<String> MULTILINGUAL_CODES =
      Set.of("ar", "de", "es", "fr", "hi", "it", "pt");

  /** A message's language is evidence, not proof: it may be the locale of the author's device. */
  private static final float LANGUAGE_HINT_LOGIT = 3;

  /** In a shorter text, the detector takes many names for an unsupported language. */
  private static final int MIN_DETECTION_WORD_COUNT = 3;

  /** The detector alone replaces only a score that series would count as neutral. */
  private static final double MAX_NEUTRAL_SCORE = 0.1;

  /** Equals COUNT_OFFSET in scorer/training/ngrams.py. */
  private static final int NGRAM_COUNT_OFFSET = 20;

  private final ModelReader.Table embeddings;
  private final Lstm forwardLstm;
  private final Lstm backwardLstm;
  private final float encoderBias;
  private final ModelReader.Table ngrams;
  private final float[][] heads;

  SentimentModel() {
    ModelReader reader = new ModelReader(RESOURCE_NAME);
    embeddings = reader.readTable();
    forwardLstm = new Lstm(reader);
    backwardLstm = new Lstm(reader);
    encoderBias = reader.readVector()[0];
    ngrams = reader.readTable();
    heads = reader.readMatrix();
  }

  /**
   * Returns a score in [-1, 1], or {@link Scorer#UNREADABLE}. {@code language} is a tag such as
   * "pt-BR", or "".
   */
  float scoreText(TextFeatures features, String language) {
    float[] sums = new float[ngrams.getColumnCount()];
    for (int id : features.ngramIds()) {
      ngrams.addRow(id, sums);
    }
    float norm = (float) Math.sqrt(features.ngramIds().length + NGRAM_COUNT_OFFSET);
    for (int column = 0; column < sums.length; column++) {
      sums[column] /= norm;
    }
    int hintedGroup = findGroup(language);
    if (hintedGroup < 0 && features.hasExtendedArabicLetter()) {
      hintedGroup = UNSUPPORTED;
    }
    double[] weights = new double[GROUP_COUNT];
    double totalWeight = 0;
    for (int group = 0; group < GROUP_COUNT; group++) {
      weights[group] =
          StrictMath.exp(sums[group] + (group == hintedGroup ? LANGUAGE_HINT_LOGIT : 0));
      if (features.ngramIds().length == 0) {
        weights[group] = group == ENGLISH ? 1 : 0; // Emoji and emoticons alone.
      }
      totalWeight += weights[group];
    }
    boolean isDetectedUnsupported =
        weights[UNSUPPORTED] / totalWeight > 0.5 && !features.hasSymbolSentiment();
    if (isUnreadable(features, hintedGroup, isDetectedUnsupported)) {
      return Scorer.UNREADABLE;
    }

    float[] inputs = Arrays.copyOf(features.lexiconFeatures(), heads[0].length);
    inputs[inputs.length - 2] = sums[GROUP_COUNT];
    inputs[inputs.length - 1] = runEncoder(features.tokenIds());

    double score = 0;
    for (int group = 0; group < GROUP_COUNT; group++) {
      score += weights[group] * Lstm.computeDotProduct(inputs, heads[group]);
    }
    score /= totalWeight;
    return isDetectedUnsupported
            && Math.abs(score) <= MAX_NEUTRAL_SCORE
            && features.countDistinctWords() >= MIN_DETECTION_WORD_COUNT
        ? Scorer.UNREADABLE
        : (float) Math.max(-1, Math.min(1, score));
  }

  /** Returns whether the script decides, or the script or {@code lang} confirms the detector. */
  private static boolean isUnreadable(
      TextFeatures features, int hintedGroup, boolean isDetectedUnsupported) {
    return switch (ScriptCoverage.classifyText(features.normalizedText())) {
      case NONE -> !features.hasSymbolSentiment();
      case SOME -> isDetectedUnsupported;
      case ALL -> isDetectedUnsupported && hintedGroup == UNSUPPORTED;
    };
  }

  private float runEncoder(int[] tokenIds) {
    if (tokenIds.length == 0) {
      return 0;
    }
    float[][] inputs = new float[tokenIds.length][embeddings.getColumnCount()];
    for (int index = 0; index < tokenIds.length; index++) {
      embeddings.addRow(tokenIds[index], inputs[index]);
    }
    return forwardLstm.scoreSequence(inputs, false)
        + backwardLstm.scoreSequence(inputs, true)
        + encoderBias;
  }

  /** Returns the group of the tag {@code language}, or -1 if it names no language. */
  private static int findGroup(String language) {
    String code = LanguageTags.parseLanguageCode(language);
    if (code.isEmpty()) {
      return -1;
    }
    return code.equals("en")
        ? ENGLISH
        : MULTILINGUAL_CODES.contains(code) ? MULTILINGUAL : UNSUPPORTED;
  }
}
