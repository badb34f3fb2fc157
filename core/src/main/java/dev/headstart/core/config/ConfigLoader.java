package dev.headstart.core.config;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.UserFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions.FlowStyle;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Reads YAML or JSON over a base record. Every method reports errors as {@link
 * InvalidInputException}.
 */
public final class ConfigLoader {
  private static final int MAX_YAML_LENGTH = 16 << 20;

  /** Every fixture of a schedule may merge a common mapping. */
  private static final int MAX_ALIAS_COUNT = 10_000;

  private ConfigLoader() {}

  public static <T extends Record> T loadFile(Path file, T base) {
    return loadFile(file, Map.of(), base);
  }

  /**
   * Applies {@code file}, if there is one, and then {@code overrides}, as {@link #applyOverride}
   * does. Only the result must be valid, so their order matters only for equal keys.
   */
  public static <T extends Record> T loadFile(
      @Nullable Path file, Map<String, String> overrides, T base) {
    byte[] content = file == null ? new byte[0] : UserFiles.readBytes(file);
    List<Node> layers = new ArrayList<>();
    try {
      overrides.forEach((key, value) -> layers.add(createOverrideNode(key, value)));
    } catch (InvalidInputException e) {
      throw new InvalidInputException("--set: " + e.getMessage(), e);
    }
    Set<Node> overrideNodes = Collections.newSetFromMap(new IdentityHashMap<>());
    layers.forEach(layer -> collectNodes(layer, overrideNodes));
    try {
      layers.add(0, composeNodes(decodeText(content)));
      return bindRoot(layers, base);
    } catch (InvalidInputException e) {
      boolean isInOverride =
          file == null
              || (e instanceof RecordBinder.NodeException error
                  && overrideNodes.contains(error.node));
      throw new InvalidInputException(
          isInOverride
              ? "--set: " + e.getMessage()
              : file + ": " + e.getMessage() + describeNoBreakSpace(content),
          e);
    }
  }

  /** Returns whether {@code file}, which must be valid, has the top-level mapping {@code name}. */
  public static boolean hasSection(Path file, String name) {
    return composeNodes(decodeText(UserFiles.readBytes(file))) instanceof MappingNode root
        && root.getValue().stream()
            .anyMatch(
                entry ->
                    entry.getKeyNode() instanceof ScalarNode key
                        && key.getValue().equals(name)
                        && entry.getValueNode() instanceof MappingNode);
  }

  private static void collectNodes(Node node, Set<Node> nodes) {
    if (!nodes.add(node)) {
      return;
    }
    if (node instanceof SequenceNode sequence) {
      sequence.getValue().forEach(element -> collectNodes(element, nodes));
    } else if (node instanceof MappingNode mapping) {
      for (NodeTuple entry : mapping.getValue()) {
        collectNodes(entry.getKeyNode(), nodes);
        collectNodes(entry.getValueNode(), nodes);
      }
    }
  }

  public static <T extends Record> T parseYaml(String yaml, T base) {
    return bindRoot(List.of(composeNodes(yaml)), base);
  }

  /**
   * Reads the {@code tenants} section of a configuration file, or a text that holds only that
   * section's entries. An empty text is an error, so that a wrong file removes no tenant.
   */
  public static Tenants parseTenants(String text) {
    if (!(composeNodes(text) instanceof MappingNode root)) {
      throw new InvalidInputException(
          "expected a tenants section; to remove all tenants, write tenants: {}");
    }
    List<NodeTuple> sections =
        root.getValue().stream()
            .filter(
                entry ->
                    entry.getKeyNode() instanceof ScalarNode key
                        && key.getValue().equals("tenants"))
            .toList();
    if (sections.isEmpty()) {
      sections = List.of(new NodeTuple(createScalar("tenants"), root));
    } else if (!(sections.get(0).getValueNode() instanceof MappingNode)) {
      throw new InvalidInputException(
          "tenants must map names to entries; to remove all tenants, write tenants: {}");
    }
    return Tenants.of(
        bindRoot(
                List.of(new MappingNode(Tag.MAP, sections, FlowStyle.BLOCK)),
                HeadstartConfig.DEFAULTS)
            .tenants());
  }

  /** Sets one dotted {@code key}. A {@code value} that starts with [ or { is read as YAML. */
  public static <T extends Record> T applyOverride(T base, String key, String value) {
    return bindRoot(List.of(createOverrideNode(key, value)), base);
  }

  private static Node createOverrideNode(String key, String value) {
    Node node =
        value.startsWith("[") || value.startsWith("{") ? composeNodes(value) : createScalar(value);
    String[] names = key.split("\\.", -1);
    for (int i = names.length - 1; i >= 0; i--) {
      node =
          new MappingNode(
              Tag.MAP, List.of(new NodeTuple(createScalar(names[i]), node)), FlowStyle.BLOCK);
    }
    return node;
  }

  @SuppressWarnings("unchecked") // The result is an instance of base.getClass().
  private static <T extends Record> T bindRoot(List<Node> layers, T base) {
    return (T) RecordBinder.bindRecord(layers, base.getClass(), base, "");
  }

  /**
   * Text copied from a web page can hold U+00A0, which looks like a space and is not one in YAML.
   */
  private static String describeNoBreakSpace(byte[] content) {
    String text = new String(content, StandardCharsets.UTF_8);
    int index = text.indexOf('\u00A0');
    return index < 0
        ? ""
        : " (line "
            + text.substring(0, index + 1).lines().count()
            + " has a no-break space, U+00A0; replace it with a space)";
  }

  private static Node createScalar(String value) {
    return new ScalarNode(
        value.isEmpty() ? Tag.NULL : Tag.STR, value, null, null, ScalarStyle.PLAIN);
  }

  /** Decodes UTF-8, or the UTF-16 that a byte order mark announces. */
  public static String decodeText(byte[] content) {
    try (Reader reader = new UnicodeReader(new ByteArrayInputStream(content))) {
      StringWriter text = new StringWriter();
      reader.transferTo(text);
      return text.toString();
    } catch (IOException e) {
      throw new InvalidInputException("the file is not valid UTF-8", e);
    }
  }

  private static Node composeNodes(String text) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new InvalidInputException("the text has an unpaired surrogate");
    }
    return JsonComposer.composeObject(text).orElseGet(() -> composeYaml(text));
  }

  private static Node composeYaml(String text) {
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(MAX_YAML_LENGTH);
    options.setMaxAliasesForCollections(MAX_ALIAS_COUNT);
    try {
      Node root = new Yaml(options).compose(new StringReader(text));
      return root == null ? createScalar("") : root;
    } catch (MarkedYAMLException e) {
      throw new InvalidInputException(
          "line " + (e.getProblemMark().getLine() + 1) + ": invalid YAML: " + e.getProblem(), e);
    } catch (YAMLException e) {
      throw new InvalidInputException("invalid YAML: " + e.getMessage(), e);
    }
  }
}
