package dev.headstart.core.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.legacy.RemovedSettings;
import dev.headstart.core.message.Identifiers;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * Binds a YAML node tree to a tree of records. An absent key keeps the value of a base record.
 * Every error names the line of the node that caused it.
 */
final class RecordBinder {
  private RecordBinder() {}

  static String getKey(RecordComponent component) {
    ConfigKey key = component.getAnnotation(ConfigKey.class);
    return key == null ? SnakeCaseStrategy.INSTANCE.translate(component.getName()) : key.value();
  }

  /** An error at one node. */
  static final class NodeException extends InvalidInputException {
    private static final long serialVersionUID = 1;

    final transient Node node;

    NodeException(Node node, String message) {
      super(message);
      this.node = node;
    }
  }

  /** Applies {@code layers} in order, and validates only the result. */
  static Object bindRecord(List<Node> layers, Class<?> type, @Nullable Object base, String path) {
    RecordComponent[] components = type.getRecordComponents();
    List<String> keys = Arrays.stream(components).map(RecordBinder::getKey).toList();
    String prefix = path.isEmpty() ? "" : path + ".";
    Map<String, List<Node>> valuesByKey = new LinkedHashMap<>();
    for (Node layer : layers) {
      getEntries(layer, path)
          .forEach(
              (key, entry) -> {
                String upgradeStep = RemovedSettings.UPGRADE_STEPS.get(prefix + key);
                if (upgradeStep != null) {
                  throw createError(
                      entry.getKeyNode(), prefix + key + " was removed; " + upgradeStep);
                }
                if (!keys.contains(key) && !type.isAnnotationPresent(JsonIgnoreProperties.class)) {
                  throw createError(
                      entry.getKeyNode(),
                      "unknown key '" + prefix + key + "'; expected one of " + keys);
                }
                valuesByKey
                    .computeIfAbsent(key, unused -> new ArrayList<>())
                    .add(entry.getValueNode());
              });
    }
    try {
      Object[] values = new Object[components.length];
      for (int i = 0; i < components.length; i++) {
        Object baseValue = base == null ? null : components[i].getAccessor().invoke(base);
        List<Node> nodes = valuesByKey.get(keys.get(i));
        if (nodes != null) {
          values[i] = bindComponent(nodes, components[i], baseValue, prefix + keys.get(i));
        } else if (baseValue != null) {
          values[i] = baseValue;
        } else if (components[i].isAnnotationPresent(DefaultValue.class)) {
          String text = components[i].getAnnotation(DefaultValue.class).value();
          values[i] = ScalarParser.parseScalar(text, components[i].getType());
        } else if (components[i].getType() == Optional.class) {
          values[i] = Optional.empty();
        } else {
          throw createError(layers.get(0), prefix + keys.get(i) + " is required");
        }
      }
      Class<?>[] types =
          Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
      return type.getDeclaredConstructor(types).newInstance(values);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof InvalidSettingException invalid) {
        String key = invalid.getKey().split("\\.", 2)[0];
        Node layer =
            layers.stream()
                .filter(candidate -> getEntries(candidate, path).containsKey(key))
                .reduce((earlier, later) -> later)
                .orElse(layers.get(layers.size() - 1));
        throw createError(findNearestNode(layer, invalid.getKey()), prefix + invalid.getMessage());
      }
      throw new IllegalStateException("cannot construct " + type.getName(), e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot bind " + type.getName(), e);
    }
  }

  private static Object bindComponent(
      List<Node> nodes, RecordComponent component, @Nullable Object base, String path) {
    if (isSection(component.getType())) {
      return bindRecord(nodes, component.getType(), base, path);
    }
    Object value = base;
    for (Node node : nodes) {
      value =
          component.isAnnotationPresent(IdentifierValue.class)
                  && node instanceof ScalarNode number
                  && Tag.FLOAT.equals(number.getTag())
              ? Identifiers.parseIdentifier(
                  getKey(component), JsonToken.VALUE_NUMBER_FLOAT, number.getValue())
              : bindValue(node, component.getGenericType(), value, path);
    }
    return Objects.requireNonNull(value);
  }

  private static boolean isSection(Class<?> type) {
    return type.isRecord() && type != Rate.class && type != ByteSize.class;
  }

  private static Object bindValue(Node node, Type type, @Nullable Object base, String path) {
    if (type instanceof ParameterizedType container) {
      return bindContainer(node, container, base, path);
    }
    Class<?> rawType = (Class<?>) type;
    if (isSection(rawType)) {
      return bindRecord(List.of(node), rawType, base, path);
    }
    if (!(node instanceof ScalarNode scalar) || isNull(node)) {
      throw createError(
          node,
          path
              + (isNull(node)
                  ? " has no value; give one, or remove the key"
                  : " must have a single value"));
    }
    if (!UTF_8.newEncoder().canEncode(scalar.getValue())) {
      throw createError(
          node, path + " has an unpaired surrogate escape, which UTF-8 cannot encode");
    }
    try {
      return ScalarParser.parseScalar(scalar.getValue(), rawType);
    } catch (InvalidInputException e) {
      throw createError(node, path + ": " + e.getMessage());
    }
  }

  private static Object bindContainer(
      Node node, ParameterizedType type, @Nullable Object base, String path) {
    Type[] arguments = type.getActualTypeArguments();
    if (type.getRawType() == Optional.class) {
      return isNull(node)
          ? Optional.empty()
          : Optional.of(bindValue(node, arguments[0], null, path));
    }
    if (type.getRawType() == List.class) {
      if (!(node instanceof SequenceNode sequence)) {
        throw createError(node, path + " must be a list, such as [a, b]");
      }
      return sequence.getValue().stream()
          .map(element -> bindValue(element, arguments[0], null, path))
          .toList();
    }
    // Entries are added to those of the base, so only an explicit {} can remove them.
    boolean isCleared = node instanceof MappingNode mapping && mapping.getValue().isEmpty();
    Map<Object, Object> merged =
        new LinkedHashMap<>(base == null || isCleared ? Map.of() : (Map<?, ?>) base);
    getEntries(node, path)
        .forEach(
            (key, entry) ->
                merged.put(
                    key, bindValue(entry.getValueNode(), arguments[1], null, path + "." + key)));
    return Collections.unmodifiableMap(merged);
  }

  /** Applies merge keys, which SnakeYAML would follow for ever in a mapping that merges itself. */
  private static Map<String, NodeTuple> getEntries(Node node, String path) {
    Map<String, NodeTuple> entries = new LinkedHashMap<>();
    Set<Node> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Node> pending = new ArrayDeque<>(List.of(node)); !pending.isEmpty(); ) {
      Node mapping = pending.pop();
      if (visited.add(mapping)) {
        for (Map.Entry<String, NodeTuple> entry : getOwnEntries(mapping, path).entrySet()) {
          Node value = entry.getValue().getValueNode();
          if (!Tag.MERGE.equals(entry.getValue().getKeyNode().getTag())) {
            entries.putIfAbsent(entry.getKey(), entry.getValue());
            continue;
          }
          List<Node> sources =
              value instanceof SequenceNode list ? list.getValue() : List.of(value);
          for (int index = sources.size() - 1; index >= 0; index--) {
            pending.push(sources.get(index));
          }
        }
      }
    }
    return entries;
  }

  private static Map<String, NodeTuple> getOwnEntries(Node node, String path) {
    Map<String, NodeTuple> entries = new LinkedHashMap<>();
    if (isNull(node)) {
      return entries;
    }
    String section = path.isEmpty() ? "the file" : path;
    if (!(node instanceof MappingNode mapping)) {
      throw createError(node, section + " must consist of 'key: value' pairs");
    }
    for (NodeTuple entry : mapping.getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode key)) {
        throw createError(entry.getKeyNode(), "a key in " + section + " is not a name");
      }
      if (entries.put(key.getValue(), entry) != null) {
        throw createError(key, "duplicate key '" + key.getValue() + "' in " + section);
      }
    }
    return entries;
  }

  private static Node findNearestNode(Node section, String dottedKey) {
    String[] parts = dottedKey.split("\\.", 2);
    NodeTuple entry = section instanceof MappingNode ? getEntries(section, "").get(parts[0]) : null;
    if (entry == null) {
      return section;
    }
    return parts.length == 1 ? entry.getKeyNode() : findNearestNode(entry.getValueNode(), parts[1]);
  }

  private static boolean isNull(Node node) {
    return Tag.NULL.equals(node.getTag());
  }

  private static InvalidInputException createError(Node node, String message) {
    Mark mark = node.getStartMark();
    return new NodeException(
        node, mark == null ? message : "line " + (mark.getLine() + 1) + ": " + message);
  }
}
