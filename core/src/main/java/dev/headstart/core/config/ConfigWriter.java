package dev.headstart.core.config;

import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;

/** Writes a configuration as YAML that {@link ConfigLoader} reads back to an equal record. */
public final class ConfigWriter {
  private ConfigWriter() {}

  public static String toYaml(Record config) {
    return new Yaml().dumpAsMap(convertValue(config));
  }

  /** Returns only the settings that must be applied to {@code base} to obtain {@code config}. */
  public static <T extends Record> String formatChanges(T config, T base) {
    Map<String, @Nullable Object> entries = convertRecord(config);
    removeEqualEntries(entries, convertRecord(base));
    return entries.isEmpty() ? "" : new Yaml().dumpAsMap(entries);
  }

  private static void removeEqualEntries(Map<?, ?> entries, Map<?, ?> baseEntries) {
    entries.entrySet().removeIf(baseEntries.entrySet()::contains);
    entries.forEach(
        (key, value) -> {
          if (value instanceof Map<?, ?> section
              && baseEntries.get(key) instanceof Map<?, ?> baseSection) {
            removeEqualEntries(section, baseSection);
          }
        });
  }

  private static @Nullable Object convertValue(Object value) {
    if (value instanceof Optional<?> optional) {
      return optional.map(ConfigWriter::convertValue).orElse(null);
    } else if (value instanceof Duration duration) {
      return formatDecimal(BigDecimal.valueOf(duration.toNanos(), 9)) + "s";
    } else if (value instanceof Rate rate) {
      return formatDecimal(BigDecimal.valueOf(rate.perSecond())) + "/s";
    } else if (value instanceof ByteSize size) {
      return size.bytes() + "B";
    } else if (value instanceof Record section) {
      return convertRecord(section);
    } else if (value instanceof List<?> list) {
      return list.stream().map(ConfigWriter::convertValue).toList();
    } else if (value instanceof Map<?, ?> map) {
      Map<Object, @Nullable Object> entries = new LinkedHashMap<>();
      map.forEach((key, element) -> entries.put(key, convertValue(element)));
      return entries;
    } else if (value instanceof Enum<?> constant) {
      return constant.name().toLowerCase(Locale.ROOT);
    }
    return value instanceof Number || value instanceof Boolean ? value : value.toString();
  }

  private static Map<String, @Nullable Object> convertRecord(Record section) {
    Map<String, @Nullable Object> entries = new LinkedHashMap<>();
    for (RecordComponent component : section.getClass().getRecordComponents()) {
      try {
        entries.put(
            RecordBinder.getKey(component), convertValue(component.getAccessor().invoke(section)));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot read " + component, e);
      }
    }
    return entries;
  }

  private static String formatDecimal(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }
}
