package dev.headstart.core.config;

import static dev.headstart.core.config.ConfigChecks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.message.Tags;
import java.util.List;

/**
 * The {@code series} section.
 *
 * @param tags the names of the tags that have series, besides {@code lang} and {@code model}
 */
public record SeriesConfig(List<String> tags) {
  /** The series by a message's field {@code lang}. */
  public static final String LANGUAGE_TAG = "lang";

  /** The series by the model that gave the score. */
  public static final String MODEL_TAG = "model";

  public static final SeriesConfig DEFAULTS = new SeriesConfig(List.of());

  public SeriesConfig {
    tags = tags.stream().filter(tag -> !isBuiltInTag(tag)).distinct().toList();
    require(
        tags.size() <= Tags.MAX_COUNT, "tags", "must have at most " + Tags.MAX_COUNT + " names");
    for (String tag : tags) {
      require(
          isValidName(tag),
          "tags",
          "must have names of 1 to %d bytes without ':', found \"%s\""
              .formatted(Tags.MAX_NAME_BYTES, tag));
    }
  }

  /** Returns whether {@code tag} has a series whatever the setting. */
  public static boolean isBuiltInTag(String tag) {
    return tag.equals(LANGUAGE_TAG) || tag.equals(MODEL_TAG);
  }

  /** A colon separates the name from the value in a query. */
  public static boolean isValidName(String tag) {
    return !tag.isEmpty()
        && tag.getBytes(UTF_8).length <= Tags.MAX_NAME_BYTES
        && !tag.contains(":");
  }
}
