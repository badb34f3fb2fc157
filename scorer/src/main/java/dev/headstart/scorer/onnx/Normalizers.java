package dev.headstart.scorer.onnx;

import com.fasterxml.jackson.databind.JsonNode;
import java.text.Normalizer;
import java.util.Base64;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Implements the {@code normalizer} section of a tokenizer.json. */
final class Normalizers {
  private static final String IDEOGRAPHS =
      "[\\x{3400}-\\x{4DBF}\\x{4E00}-\\x{9FFF}\\x{F900}-\\x{FAFF}\\x{20000}-\\x{2FA1F}]";
  private static final UnaryOperator<String> IDENTITY = UnaryOperator.identity();

  private Normalizers() {}

  static UnaryOperator<String> parseNormalizer(JsonNode node) {
    String type = node.path("type").asText();
    return switch (type) {
      case "" -> IDENTITY;
      case "Sequence" -> {
        UnaryOperator<String> result = IDENTITY;
        for (JsonNode child : node.path("normalizers")) {
          result = chainNormalizers(result, parseNormalizer(child));
        }
        yield result;
      }
      case "BertNormalizer" -> parseBertNormalizer(node);
      case "Lowercase" -> Normalizers::convertToLowerCase;
      case "NFC", "NFD", "NFKC", "NFKD" ->
          text -> Normalizer.normalize(text, Normalizer.Form.valueOf(type));
      case "StripAccents" -> createReplacer("\\p{M}", "");
      case "Strip" ->
          chainNormalizers(
              node.path("strip_left").asBoolean() ? createReplacer("\\A\\s+", "") : IDENTITY,
              node.path("strip_right").asBoolean() ? createReplacer("\\s++\\z", "") : IDENTITY);
      case "Replace" ->
          createReplacer(
              node.path("pattern").has("Regex")
                  ? node.at("/pattern/Regex").asText()
                  : Pattern.quote(node.at("/pattern/String").asText()),
              Matcher.quoteReplacement(node.path("content").asText()));
      case "Precompiled" ->
          new CharacterMap(Base64.getDecoder().decode(node.path("precompiled_charsmap").asText()))
              ::normalizeText;
      default -> throw TextTokenizer.createUnsupportedError("normalizer", type);
    };
  }

  private static UnaryOperator<String> parseBertNormalizer(JsonNode node) {
    boolean isLowerCase = node.path("lowercase").asBoolean();
    UnaryOperator<String> result = IDENTITY;
    if (node.path("clean_text").asBoolean()) {
      result =
          chainNormalizers(
              createReplacer("[\\p{Cc}\\p{Cf}\\p{Co}\\x{FFFD}&&[^\\t\\n\\r]]", ""),
              createReplacer("\\s", " "));
    }
    if (node.path("handle_chinese_chars").asBoolean()) {
      result = chainNormalizers(result, createReplacer(IDEOGRAPHS, " $0 "));
    }
    if (node.path("strip_accents").asBoolean(isLowerCase)) {
      result = chainNormalizers(result, text -> Normalizer.normalize(text, Normalizer.Form.NFD));
      result = chainNormalizers(result, createReplacer("\\p{Mn}", ""));
    }
    return isLowerCase ? chainNormalizers(result, Normalizers::convertToLowerCase) : result;
  }

  /** The reference implementation maps each character alone, so no sigma is final. */
  private static String convertToLowerCase(String text) {
    return text.replace('Σ', 'σ').toLowerCase(Locale.ROOT);
  }

  private static UnaryOperator<String> createReplacer(String regex, String replacement) {
    Pattern pattern = Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS);
    return text -> pattern.matcher(text).replaceAll(replacement);
  }

  private static UnaryOperator<String> chainNormalizers(
      UnaryOperator<String> first, UnaryOperator<String> second) {
    return text -> second.apply(first.apply(text));
  }
}
