package dev.headstart.scorer.minilm;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Cuts an ONNX model at an intermediate tensor. ONNX Runtime executes every node of a graph
 * whichever output is requested, so the later nodes must be removed. Field numbers are those of
 * onnx.proto.
 */
final class OnnxGraphPruner {
  private static final int MODEL_GRAPH = 7;
  private static final int GRAPH_NODE = 1;
  private static final int GRAPH_INITIALIZER = 5;
  private static final int GRAPH_OUTPUT = 12;
  private static final int GRAPH_VALUE_INFO = 13;
  private static final int NODE_INPUT = 1;
  private static final int NODE_OUTPUT = 2;
  private static final int TENSOR_NAME = 8;
  private static final int VALUE_INFO_NAME = 1;

  private OnnxGraphPruner() {}

  /** Returns a model whose only output is {@code outputName}, with only what computes it. */
  static byte[] pruneModel(byte[] modelBytes, String outputName) {
    UnknownFieldSet model = parseMessage(UnsafeByteOperations.unsafeWrap(modelBytes));
    UnknownFieldSet graph = parseMessage(getValues(model, MODEL_GRAPH).get(0));
    Set<ByteString> requiredNames = new HashSet<>(Set.of(ByteString.copyFromUtf8(outputName)));
    List<ByteString> outputs =
        selectByName(getValues(graph, GRAPH_VALUE_INFO), VALUE_INFO_NAME, requiredNames);
    if (outputs.isEmpty()) {
      throw new IllegalArgumentException("the model has no intermediate tensor " + outputName);
    }
    List<ByteString> nodes = getValues(graph, GRAPH_NODE);
    Deque<ByteString> requiredNodes = new ArrayDeque<>();
    // Nodes are in topological order, so one backward pass finds all dependencies.
    for (int index = nodes.size() - 1; index >= 0; index--) {
      UnknownFieldSet node = parseMessage(nodes.get(index));
      if (!Collections.disjoint(requiredNames, getValues(node, NODE_OUTPUT))) {
        requiredNames.addAll(getValues(node, NODE_INPUT));
        requiredNodes.addFirst(nodes.get(index));
      }
    }
    UnknownFieldSet.Builder pruned = graph.toBuilder().clearField(GRAPH_VALUE_INFO);
    setValues(pruned, GRAPH_NODE, requiredNodes);
    setValues(
        pruned,
        GRAPH_INITIALIZER,
        selectByName(getValues(graph, GRAPH_INITIALIZER), TENSOR_NAME, requiredNames));
    setValues(pruned, GRAPH_OUTPUT, outputs);
    UnknownFieldSet.Builder result = model.toBuilder();
    setValues(result, MODEL_GRAPH, List.of(pruned.build().toByteString()));
    return result.build().toByteArray();
  }

  private static List<ByteString> selectByName(
      List<ByteString> messages, int nameField, Set<ByteString> names) {
    return messages.stream()
        .filter(message -> names.contains(getValues(parseMessage(message), nameField).get(0)))
        .toList();
  }

  private static List<ByteString> getValues(UnknownFieldSet message, int fieldNumber) {
    return message.getField(fieldNumber).getLengthDelimitedList();
  }

  private static void setValues(
      UnknownFieldSet.Builder message, int fieldNumber, Iterable<ByteString> values) {
    UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
    values.forEach(field::addLengthDelimited);
    message.clearField(fieldNumber).addField(fieldNumber, field.build());
  }

  /** Parses without copying the weights, since a worker's heap is small. */
  private static UnknownFieldSet parseMessage(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      return UnknownFieldSet.parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException("the model is not a valid ONNX file", e);
    }
  }
}
