package dev.headstart.scorer.onnx;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.scorer.WordPieces;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Implements the {@code model} section of a tokenizer.json, which maps a word to token ids. */
final class TokenModels {
  private static final double UNKNOWN_PENALTY = 10;

  private TokenModels() {}

  static Function<String, List<Integer>> parseModel(JsonNode node) {
    if (node.path("vocab").isEmpty()) {
      throw new IllegalArgumentException("it has no model.vocab, so it is not a tokenizer.json");
    }
    for (String flag : List.of("byte_fallback", "fuse_unk", "ignore_merges")) {
      if (node.path(flag).asBoolean()) {
        throw TextTokenizer.createUnsupportedError("model option", flag);
      }
    }
    // Files from early versions of the library have no type.
    String impliedType =
        node.has("merges") ? "BPE" : node.path("vocab").isArray() ? "Unigram" : "WordPiece";
    String type = node.path("type").asText(impliedType);
    return switch (type) {
      case "WordPiece" -> parseWordPiece(node);
      case "BPE" -> parseBytePairs(node);
      case "Unigram" -> new Unigram(node)::encodeWord;
      default -> throw TextTokenizer.createUnsupportedError("model", type);
    };
  }

  private static Function<String, List<Integer>> parseWordPiece(JsonNode node) {
    requireAffix(node, "continuing_subword_prefix", "##");
    WordPieces pieces = new WordPieces(parseVocabulary(node));
    int unknownId = node.path("vocab").required(node.path("unk_token").asText()).asInt();
    return word -> {
      int[] ids = pieces.splitWord(word);
      return ids.length == 0 ? List.of(unknownId) : Arrays.stream(ids).boxed().toList();
    };
  }

  private static Function<String, List<Integer>> parseBytePairs(JsonNode node) {
    requireAffix(node, "continuing_subword_prefix", "");
    requireAffix(node, "end_of_word_suffix", "");
    Map<String, Integer> vocabulary = parseVocabulary(node);
    Map<String, Integer> ranks = new HashMap<>();
    for (JsonNode merge : node.path("merges")) {
      String pair =
          merge.isArray() ? merge.path(0).asText() + " " + merge.path(1).asText() : merge.asText();
      ranks.putIfAbsent(pair, ranks.size());
    }
    Integer unknownId = vocabulary.get(node.path("unk_token").asText(""));
    return word ->
        mergePairs(word, ranks).stream()
            .map(piece -> vocabulary.getOrDefault(piece, unknownId))
            .filter(Objects::nonNull)
            .toList();
  }

  /** Repeatedly joins the leftmost pair of adjacent pieces with the lowest rank. */
  private static List<String> mergePairs(String word, Map<String, Integer> ranks) {
    List<String> pieces = new ArrayList<>(word.codePoints().mapToObj(Character::toString).toList());
    List<Integer> pairRanks = new ArrayList<>();
    for (int index = 0; index < pieces.size(); index++) {
      pairRanks.add(findRank(pieces, index, ranks));
    }
    while (pieces.size() > 1) {
      int index = pairRanks.indexOf(Collections.min(pairRanks));
      if (pairRanks.get(index) == Integer.MAX_VALUE) {
        break;
      }
      pieces.set(index, pieces.get(index) + pieces.remove(index + 1));
      pairRanks.remove(index + 1);
      for (int changed = Math.max(0, index - 1); changed <= index; changed++) {
        pairRanks.set(changed, findRank(pieces, changed, ranks));
      }
    }
    return pieces;
  }

  private static int findRank(List<String> pieces, int index, Map<String, Integer> ranks) {
    return index + 1 < pieces.size()
        ? ranks.getOrDefault(pieces.get(index) + " " + pieces.get(index + 1), Integer.MAX_VALUE)
        : Integer.MAX_VALUE;
  }

  private static Map<String, Integer> parseVocabulary(JsonNode node) {
    Map<String, Integer> vocabulary = new HashMap<>();
    for (Map.Entry<String, JsonNode> entry : node.path("vocab").properties()) {
      vocabulary.put(entry.getKey(), entry.getValue().asInt());
    }
    return vocabulary;
  }

  private static void requireAffix(JsonNode node, String field, String expected) {
    if (!node.path(field).asText(expected).equals(expected)) {
      throw TextTokenizer.createUnsupportedError(field, node.path(field).asText());
    }
  }

  /** Finds the split with the highest sum of log probabilities. */
  private static final class Unigram {
    private final Map<String, Integer> vocabulary = new HashMap<>();
    private final double[] scores;
    private final int unknownId;
    private final int maxPieceChars;

    Unigram(JsonNode node) {
      JsonNode entries = node.path("vocab");
      scores = new double[entries.size()];
      for (int id = 0; id < scores.length; id++) {
        scores[id] = entries.path(id).path(1).asDouble();
        // Only special tokens and user-defined symbols have a log probability of 0.
        String piece = entries.path(id).path(0).asText();
        if (scores[id] != 0 || !piece.matches("<.+>|\\[.+]")) {
          vocabulary.put(piece, id);
        }
      }
      unknownId = node.path("unk_id").asInt();
      scores[unknownId] = Arrays.stream(scores).min().orElseThrow() - UNKNOWN_PENALTY;
      maxPieceChars = vocabulary.keySet().stream().mapToInt(String::length).max().orElse(0);
    }

    List<Integer> encodeWord(String word) {
      double[] bestScores = new double[word.length() + 1];
      int[] bestStarts = new int[bestScores.length];
      int[] bestIds = new int[bestScores.length];
      Arrays.fill(bestScores, 1, bestScores.length, Double.NEGATIVE_INFINITY);
      for (int start = 0, firstEnd; start < word.length(); start = firstEnd) {
        firstEnd = word.offsetByCodePoints(start, 1);
        int lastEnd = Math.max(firstEnd, Math.min(word.length(), start + maxPieceChars));
        for (int end = firstEnd; end <= lastEnd; end++) {
          int id = vocabulary.getOrDefault(word.substring(start, end), unknownId);
          double score = bestScores[start] + scores[id];
          if ((id != unknownId || end == firstEnd) && score > bestScores[end]) {
            bestScores[end] = score;
            bestStarts[end] = start;
            bestIds[end] = id;
          }
        }
      }
      List<Integer> ids = new ArrayList<>();
      for (int end = word.length(); end > 0; end = bestStarts[end]) {
        if (bestIds[end] != unknownId || ids.isEmpty() || ids.get(ids.size() - 1) != unknownId) {
          ids.add(bestIds[end]);
        }
      }
      Collections.reverse(ids);
      return ids;
    }
  }
}
