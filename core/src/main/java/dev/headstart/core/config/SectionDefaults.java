package dev.headstart.core.config;

import java.lang.reflect.Constructor;
import java.util.Map;

/**
 * Builds a record of sections from the {@code DEFAULTS} constant of each section. A map is empty.
 */
final class SectionDefaults {
  private SectionDefaults() {}

  static <T extends Record> T collect(Class<T> type) {
    Constructor<?> constructor = type.getConstructors()[0];
    Class<?>[] sections = constructor.getParameterTypes();
    try {
      Object[] values = new Object[sections.length];
      for (int i = 0; i < sections.length; i++) {
        values[i] =
            sections[i] == Map.class ? Map.of() : sections[i].getField("DEFAULTS").get(null);
      }
      return type.cast(constructor.newInstance(values));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("each section of " + type.getName() + " must declare DEFAULTS", e);
    }
  }
}
