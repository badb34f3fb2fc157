package dev.headstart.scorer.minilm;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.scorer.ClassPathResources;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** BERT's uncased WordPiece tokenizer over the model's vocabulary. Immutable and thread-safe. */
final class WordPieceTokenizer {
  static final int UNKNOWN_ID = 100;
  static final int START_ID = 101;
  static final int END_ID = 102;

  private static final String RESOURCE_NAME = "/dev/headstart/scorer/minilm/vocabulary.txt";
  private static final int MAX_WORD_CHARS = 100;

  /** {@link Normalizer} sorts each run of combining marks in quadratic time. */
  private static final int NORMALIZATION_CHUNK_CHARS = 64;

  private static final Pattern CONTROLS_AND_ACCENTS =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Co}\\p{Mn}\\x{FFFD}&&[^\\t\\n\\r]]");

  /** Punctuation and CJK ideographs, each of which is a word by itself. */
  private static final String ISOLATED =
      "\\p{Punct}\\p{P}\\x{3400}-\\x{4DBF}\\x{4E00}-\\x{9FFF}\\x{F900}-\\x{FAFF}\\x{20000}-\\x{2FA1F}";

  private static final Pattern WORD =
      Pattern.compile("[" + ISOLATED + "]|[^\\s\\p{Z}" + ISOLATED + "]+");

  private final Map<String, Integer> vocabulary = new HashMap<>();
  private final int maxTokens;
  private final int maxPieceChars;

  /** {@code maxTokens} includes the start and end markers. */
  WordPieceTokenizer(int maxTokens) {
    this.maxTokens = maxTokens;
    new String(ClassPathResources.readBytes(RESOURCE_NAME), UTF_8)
        .lines()
        .forEachOrdered(piece -> vocabulary.put(piece, vocabulary.size()));
    maxPieceChars = vocabulary.keySet().stream().mapToInt(String::length).max().orElseThrow();
  }

  /** Returns the token ids of {@code normalizedText} between the markers, up to the token limit. */
  int[] tokenizeText(String normalizedText) {
    Matcher words = WORD.matcher(normalizedText);
    List<Integer> ids = new ArrayList<>();
    ids.add(START_ID);
    while (ids.size() < maxTokens - 1 && words.find()) {
      List<Integer> pieces = splitWord(words.group());
      ids.addAll(pieces.subList(0, Math.min(pieces.size(), maxTokens - 1 - ids.size())));
    }
    ids.add(END_ID);
    return ids.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Returns {@code text} in lower case, without control characters and accents. */
  static String normalizeText(String text) {
    StringBuilder decomposed = new StringBuilder(text.length());
    for (int start = 0, end; start < text.length(); start = end) {
      end = Math.min(text.length(), start + NORMALIZATION_CHUNK_CHARS);
      if (end < text.length() && Character.isLowSurrogate(text.charAt(end))) {
        end++;
      }
      decomposed.append(Normalizer.normalize(text.substring(start, end), Normalizer.Form.NFD));
    }
    // String.toLowerCase takes quadratic time on a run of capital sigmas.
    for (int index = 0; index < decomposed.length(); index++) {
      decomposed.setCharAt(index, Character.toLowerCase(decomposed.charAt(index)));
    }
    return CONTROLS_AND_ACCENTS.matcher(decomposed).replaceAll("");
  }

  private List<Integer> splitWord(String word) {
    if (word.length() > MAX_WORD_CHARS) {
      return List.of(UNKNOWN_ID);
    }
    List<Integer> pieces = new ArrayList<>();
    int start = 0;
    int end = Math.min(word.length(), maxPieceChars);
    while (start < end) {
      Integer id = vocabulary.get((start == 0 ? "" : "##") + word.substring(start, end));
      if (id == null) {
        end--;
      } else {
        pieces.add(id);
        start = end;
        end = Math.min(word.length(), start + maxPieceChars);
      }
    }
    return start == word.length() ? pieces : List.of(UNKNOWN_ID);
  }
}
