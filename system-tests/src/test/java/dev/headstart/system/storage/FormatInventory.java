package dev.headstart.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.net.MessageType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lists what nodes store and send each other: format versions, type codes, calls, and the fields of
 * every record that these reach.
 */
final class FormatInventory {
  /** The stored types, and the messages that no {@link RpcMethod} declares. */
  private static final Set<String> ROOT_NAMES =
      Set.of(
          "AgentCommand",
          "AgentReport",
          "BackupCut",
          "BrokerList",
          "CheckpointSection",
          "ControlEntry",
          "ControlState",
          "DiskRecord",
          "Fence",
          "FunctionRequest",
          "FunctionResponse",
          "Handshake",
          "LaneEntry",
          "LogEntry",
          "RelayMessage",
          "TaskProgress",
          "TaskRequest",
          "TaskResult",
          "Topology",
          "WorkerDirective",
          "WorkerHello",
          "WorkerLoad",
          "WorkerStatus");

  private final Set<String> lines = new TreeSet<>();
  private final Set<Class<?>> visitedTypes = new HashSet<>();

  private FormatInventory() {}

  static List<String> listFormats() throws ReflectiveOperationException {
    FormatInventory inventory = new FormatInventory();
    Set<String> missingNames = new TreeSet<>(ROOT_NAMES);
    for (JavaClass type :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(
                "dev.headstart.core",
                "dev.headstart.replication",
                "dev.headstart.broker",
                "dev.headstart.worker")) {
      if (type.isTopLevelClass() && missingNames.remove(type.getSimpleName())) {
        inventory.addType(type.reflect());
      }
      for (JavaField field : type.getFields()) {
        if (field.getModifiers().contains(JavaModifier.STATIC)) {
          inventory.addConstant(field.reflect());
        }
      }
    }
    assertThat(missingNames).as("ROOT_NAMES without a class").isEmpty();
    return List.copyOf(inventory.lines);
  }

  private void addConstant(Field field) throws IllegalAccessException {
    field.setAccessible(true);
    if (field.getType() == RpcMethod.class) {
      lines.add(
          "call %d: %s"
              .formatted(
                  ((RpcMethod<?, ?>) field.get(null)).type().code(),
                  addType(field.getGenericType())));
    } else if (field.getType() == MessageType.class) {
      MessageType message = (MessageType) field.get(null);
      lines.add("message %d: %s".formatted(message.code(), message.name()));
    } else if (field.getType().isPrimitive()
        && field.getName().matches(".*FORMAT_VERSION|(.*_)?TYPE(_.*)?")) {
      lines.add(
          "constant %s.%s = %s"
              .formatted(formatName(field.getDeclaringClass()), field.getName(), field.get(null)));
    }
  }

  /** Adds the types that {@code type} reaches, and returns its name. */
  private String addType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Stream.of(generic.getActualTypeArguments())
          .map(this::addType)
          .collect(Collectors.joining(", ", addType(generic.getRawType()) + "<", ">"));
    }
    if (!(type instanceof Class<?> plain)) {
      return type.getTypeName();
    }
    if (plain.getName().startsWith("dev.headstart.")
        && plain != RpcMethod.class
        && visitedTypes.add(plain)) {
      List<String> members = new ArrayList<>();
      if (plain.isRecord()) {
        for (RecordComponent component : plain.getRecordComponents()) {
          members.add(addType(component.getGenericType()) + " " + component.getName());
        }
      } else if (plain.isEnum()) {
        Stream.of(plain.getEnumConstants()).map(String::valueOf).forEach(members::add);
      } else if (plain.isSealed()) {
        Stream.of(plain.getPermittedSubclasses()).map(this::addType).sorted().forEach(members::add);
      }
      lines.add("type %s(%s)".formatted(formatName(plain), String.join(", ", members)));
    }
    return formatName(plain);
  }

  private static String formatName(Class<?> type) {
    return type.getEnclosingClass() == null
        ? type.getSimpleName()
        : formatName(type.getEnclosingClass()) + "." + type.getSimpleName();
  }
}
