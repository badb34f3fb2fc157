package dev.headstart.scorer.minilm;

import dev.headstart.scorer.Lexicon;
import dev.headstart.scorer.Valence;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Computes the head's input, for training and scoring alike: the embedding, then the lexicon's net,
 * positive and negative sentiment, then the net sentiment again in the presence of exclamation
 * marks and of capitals. Not thread-safe.
 *
 * <p>A text with no token in the vocabulary (empty, or only emoji or links) has a zero embedding.
 * The token limit applies to the embedding; the lexicon reads the whole text.
 */
public final class FeatureExtractor implements AutoCloseable {
  public static final int DEFAULT_MAX_TOKENS = 64;
  public static final int EMBEDDING_FEATURE_COUNT = Embedder.DIMENSIONS;
  public static final int FEATURE_COUNT = EMBEDDING_FEATURE_COUNT + 5;

  /**
   * Links, mentions with their repost markers, and the sign of a hashtag. A word boundary in place
   * of the lookbehind would take quadratic time on a run of combining marks.
   */
  private static final Pattern MARKUP =
      Pattern.compile("https?://\\S*|(?:R(?<![\\p{L}\\p{Mn}\\p{Nd}_]R)T )?@\\w+:?|#(?=\\w)");

  private static final Pattern CAPITALS = Pattern.compile("[A-Z]{3}");
  private static final int MAX_EXCLAMATION_COUNT = 3;

  private final WordPieceTokenizer tokenizer;
  private final Lexicon lexicon = Lexicon.getDefault();
  private final Embedder embedder;

  public FeatureExtractor(int maxTokens) {
    tokenizer = new WordPieceTokenizer(maxTokens);
    embedder = new Embedder();
  }

  /** Returns one row of {@link #FEATURE_COUNT} features for each of {@code texts}. */
  public float[][] extractFeatures(List<String> texts) {
    List<String> plainTexts =
        texts.stream().map(text -> MARKUP.matcher(text).replaceAll(" ")).toList();
    List<int[]> sequences = plainTexts.stream().map(tokenizer::tokenizeText).toList();
    int[] embeddedRows =
        IntStream.range(0, texts.size()).filter(row -> hasKnownToken(sequences.get(row))).toArray();
    float[][] embeddings =
        embedder.embedSequences(Arrays.stream(embeddedRows).mapToObj(sequences::get).toList());
    float[][] features = new float[texts.size()][FEATURE_COUNT];
    for (int index = 0; index < embeddings.length; index++) {
      System.arraycopy(
          embeddings[index], 0, features[embeddedRows[index]], 0, EMBEDDING_FEATURE_COUNT);
    }
    for (int row = 0; row < features.length; row++) {
      Valence valence = lexicon.measureValence(texts.get(row));
      features[row][EMBEDDING_FEATURE_COUNT] = valence.getScore();
      features[row][EMBEDDING_FEATURE_COUNT + 1] = Valence.normalizeSum(valence.positive());
      features[row][EMBEDDING_FEATURE_COUNT + 2] = Valence.normalizeSum(valence.negative());
      String text = plainTexts.get(row);
      long exclamationCount =
          text.chars().filter(character -> character == '!').limit(MAX_EXCLAMATION_COUNT).count();
      features[row][EMBEDDING_FEATURE_COUNT + 3] =
          valence.getScore() * exclamationCount / MAX_EXCLAMATION_COUNT;
      features[row][EMBEDDING_FEATURE_COUNT + 4] =
          CAPITALS.matcher(text).find() ? valence.getScore() : 0;
    }
    return features;
  }

  private static boolean hasKnownToken(int[] sequence) {
    return Arrays.stream(sequence, 1, sequence.length - 1)
        .anyMatch(id -> id != WordPieceTokenizer.UNKNOWN_ID);
  }

  @Override
  public void close() {
    embedder.close();
  }
}
