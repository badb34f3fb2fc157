package dev.headstart.scorer.onnx;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Implements the {@code pre_tokenizer} section of a tokenizer.json, which finds the words. */
final class PreTokenizers {
  private static final String PUNCTUATION = "\\p{P}!-/:-@\\[-`{-~";
  private static final String BYTE_LEVEL_WORD =
      "'(?:s|t|re|ve|m|ll|d)| ?\\p{L}+| ?\\p{N}+| ?[^\\s\\p{L}\\p{N}]+|\\s+(?!\\S)|\\s+";
  private static final char[] BYTE_SYMBOLS = createByteSymbols();

  private PreTokenizers() {}

  static Function<String, List<String>> parsePreTokenizer(JsonNode node) {
    String type = node.path("type").asText();
    return switch (type) {
      case "" -> List::of;
      case "Sequence" -> {
        Function<String, List<String>> result = List::of;
        for (JsonNode child : node.path("pretokenizers")) {
          Function<String, List<String>> next = parsePreTokenizer(child);
          result = result.andThen(words -> words.stream().map(next).flatMap(List::stream).toList());
        }
        yield result;
      }
      case "BertPreTokenizer" -> createFinder("[" + PUNCTUATION + "]|[^\\s" + PUNCTUATION + "]+");
      case "Whitespace" -> createFinder("\\w+|[^\\w\\s]+");
      case "WhitespaceSplit" -> createFinder("\\S+");
      case "ByteLevel" -> parseByteLevel(node);
      case "Metaspace" -> parseMetaspace(node);
      default -> throw TextTokenizer.createUnsupportedError("pre_tokenizer", type);
    };
  }

  private static Function<String, List<String>> parseByteLevel(JsonNode node) {
    Function<String, List<String>> finder =
        node.path("use_regex").asBoolean(true) ? createFinder(BYTE_LEVEL_WORD) : List::of;
    boolean hasPrefix = node.path("add_prefix_space").asBoolean();
    return text ->
        finder.apply(hasPrefix && !text.startsWith(" ") ? " " + text : text).stream()
            .map(PreTokenizers::encodeBytes)
            .toList();
  }

  private static Function<String, List<String>> parseMetaspace(JsonNode node) {
    String marker = node.path("replacement").asText();
    String scheme =
        node.path("prepend_scheme")
            .asText(node.path("add_prefix_space").asBoolean(true) ? "always" : "never");
    if (scheme.equals("first")) {
      throw TextTokenizer.createUnsupportedError("prepend_scheme", scheme);
    }
    Pattern boundary = Pattern.compile("(?=" + Pattern.quote(marker) + ")");
    boolean isSplit = node.path("split").asBoolean(true);
    return text -> {
      String marked = text.replace(" ", marker);
      marked = scheme.equals("always") && !marked.startsWith(marker) ? marker + marked : marked;
      return isSplit ? List.of(boundary.split(marked)) : List.of(marked);
    };
  }

  private static Function<String, List<String>> createFinder(String regex) {
    Pattern pattern = Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS);
    return text -> pattern.matcher(text).results().map(MatchResult::group).toList();
  }

  private static String encodeBytes(String word) {
    StringBuilder symbols = new StringBuilder();
    for (byte value : word.getBytes(UTF_8)) {
      symbols.append(BYTE_SYMBOLS[value & 0xFF]);
    }
    return symbols.toString();
  }

  /** A printable Latin-1 byte stands for itself. The others take U+0100 and up, in order. */
  private static char[] createByteSymbols() {
    char[] symbols = new char[256];
    char nextSymbol = 0x100;
    for (char value = 0; value < symbols.length; value++) {
      boolean isPrintable = (value > 0x20 && value < 0x7F) || (value > 0xA0 && value != 0xAD);
      symbols[value] = isPrintable ? value : nextSymbol++;
    }
    return symbols;
  }
}
