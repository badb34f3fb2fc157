package dev.headstart.workload;

import dev.headstart.core.InvalidInputException;
import java.util.List;
import java.util.Locale;

/**
 * Converts between enum constants and their names on the command line, such as {@code held-out}.
 */
public final class Names {
  private Names() {}

  public static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Parses {@code name} in any letter case; {@code description} names the type in the error. */
  public static <E extends Enum<E>> E parseName(Class<E> type, String description, String name) {
    List<E> constants = List.of(type.getEnumConstants());
    return constants.stream()
        .filter(constant -> constant.name().equalsIgnoreCase(name.replace('-', '_')))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "unknown %s '%s'; expected one of %s"
                        .formatted(
                            description,
                            name,
                            constants.stream().map(Names::formatName).toList())));
  }
}
