package dev.headstart.scorer.onnx;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the pipeline of a Hugging Face tokenizer.json. A component that is not implemented is an
 * error at load time. Special tokens such as "[SEP]" in a message are plain text. Immutable.
 */
final class TextTokenizer {
  /** Bounds the work for a long text, most of which the token limit would discard. */
  private static final int MAX_CHARS_PER_TOKEN = 16;

  private final int maxTokens;
  private final int largestId;
  private final List<Integer> prefixIds = new ArrayList<>();
  private final List<Integer> suffixIds = new ArrayList<>();
  private final Function<String, List<Integer>> encoder;

  private TextTokenizer(JsonNode root, int maxTokens) {
    this.maxTokens = maxTokens;
    UnaryOperator<String> normalizer = Normalizers.parseNormalizer(root.path("normalizer"));
    Function<String, List<String>> splitter =
        PreTokenizers.parsePreTokenizer(root.path("pre_tokenizer"));
    Function<String, List<Integer>> model = TokenModels.parseModel(root.path("model"));
    Map<String, JsonNode> rawTokens = new HashMap<>();
    Map<String, JsonNode> normalizedTokens = new HashMap<>();
    for (JsonNode token : root.path("added_tokens")) {
      String content = token.path("content").asText();
      if (token.path("special").asBoolean()) {
        continue;
      }
      if (token.path("normalized").asBoolean()) {
        normalizedTokens.put(normalizer.apply(content), token);
      } else {
        rawTokens.put(content, token);
      }
    }
    largestId =
        Stream.concat(rawTokens.values().stream(), normalizedTokens.values().stream())
            .mapToInt(token -> token.path("id").asInt())
            .reduce(root.at("/model/vocab").size() - 1, Math::max);
    Function<String, List<Integer>> wordEncoder =
        text -> splitter.apply(text).stream().map(model).flatMap(List::stream).toList();
    encoder =
        matchAddedTokens(
            rawTokens, normalizer.andThen(matchAddedTokens(normalizedTokens, wordEncoder)));
    addMarkers(root.path("post_processor"));
  }

  /** {@code maxTokens} includes the markers that the file adds around a text. */
  static TextTokenizer readFile(Path file, int maxTokens) {
    try {
      return new TextTokenizer(new ObjectMapper().readTree(file.toFile()), maxTokens);
    } catch (IOException | RuntimeException e) {
      throw new IllegalArgumentException("cannot use tokenizer " + file + ": " + e.getMessage(), e);
    }
  }

  int getLargestId() {
    return largestId;
  }

  int[] encodeText(String text) {
    int length = Math.min(text.length(), maxTokens * MAX_CHARS_PER_TOKEN);
    List<Integer> textIds = encoder.apply(text.substring(0, length));
    int maxTextTokens = maxTokens - prefixIds.size() - suffixIds.size();
    List<Integer> ids = new ArrayList<>(prefixIds);
    ids.addAll(textIds.subList(0, Math.min(textIds.size(), maxTextTokens)));
    ids.addAll(suffixIds);
    return ids.stream().mapToInt(Integer::intValue).toArray();
  }

  static IllegalArgumentException createUnsupportedError(String component, String value) {
    return new IllegalArgumentException(
        "%s '%s' is not supported; the scorer 'http' can serve any model"
            .formatted(component, value));
  }

  /** Returns an encoder that finds {@code tokens}, and passes the text between them on. */
  private static Function<String, List<Integer>> matchAddedTokens(
      Map<String, JsonNode> tokens, Function<String, List<Integer>> next) {
    Pattern pattern =
        Pattern.compile(
            tokens.isEmpty()
                ? "\\A(?!)"
                : tokens.entrySet().stream()
                    .sorted(Comparator.comparingInt(entry -> -entry.getKey().length()))
                    .map(entry -> createTokenRegex(entry.getKey(), entry.getValue()))
                    .collect(Collectors.joining("|")),
            Pattern.UNICODE_CHARACTER_CLASS);
    return text -> {
      List<Integer> ids = new ArrayList<>();
      Matcher matcher = pattern.matcher(text);
      for (int start = 0; start < text.length(); ) {
        boolean isFound = matcher.find();
        int end = isFound ? matcher.start() : text.length();
        if (end > start) {
          ids.addAll(next.apply(text.substring(start, end)));
        }
        if (isFound) {
          JsonNode token =
              tokens.getOrDefault(matcher.group(), tokens.get(matcher.group().strip()));
          if (token != null) {
            ids.add(token.path("id").asInt());
          }
        }
        start = isFound ? matcher.end() : end;
      }
      return ids;
    };
  }

  private static String createTokenRegex(String content, JsonNode token) {
    String regex = Pattern.quote(content);
    return (token.path("lstrip").asBoolean() ? "\\p{javaWhitespace}*" : "")
        + (token.path("single_word").asBoolean() ? "(?<!\\w)" + regex + "(?!\\w)" : regex)
        + (token.path("rstrip").asBoolean() ? "\\p{javaWhitespace}*" : "");
  }

  private void addMarkers(JsonNode node) {
    String type = node.path("type").asText();
    switch (type) {
      case "", "ByteLevel" -> {}
      case "Sequence" -> node.path("processors").forEach(this::addMarkers);
      case "BertProcessing", "RobertaProcessing" -> {
        prefixIds.add(node.at("/cls/1").asInt());
        suffixIds.add(node.at("/sep/1").asInt());
      }
      case "TemplateProcessing" -> {
        List<Integer> markers = prefixIds;
        for (JsonNode item : node.path("single")) {
          markers = item.has("Sequence") ? suffixIds : markers;
          String name = item.at("/SpecialToken/id").asText();
          for (JsonNode id : node.path("special_tokens").path(name).path("ids")) {
            markers.add(id.asInt());
          }
        }
      }
      default -> throw createUnsupportedError("post_processor", type);
    }
  }
}
