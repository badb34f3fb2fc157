package dev.headstart.system.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.headstart.core.Json;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.yaml.snakeyaml.Yaml;

/** Checks requests and responses against docs/openapi.yaml. An undocumented member is an error. */
final class OpenApiDocument {
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  record Operation(String method, String pathTemplate, String role, JsonNode definition) {
    String getId() {
      return definition.get("operationId").asText();
    }

    /** Returns the path and query, with each parameter at its example value. */
    String formatExampleTarget() {
      String path = pathTemplate;
      StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
      for (JsonNode parameter : definition.path("parameters")) {
        String name = parameter.get("name").asText();
        if (parameter.get("in").asText().equals("path")) {
          path = path.replace("{" + name + "}", parameter.get("example").asText());
        } else if (parameter.has("example")) {
          query.add(name + "=" + parameter.get("example").asText());
        }
      }
      return path + query;
    }

    String formatExampleBody() {
      return definition.path("requestBody").findPath("example").toString();
    }
  }

  private final JsonNode root;

  OpenApiDocument() throws IOException {
    root =
        Json.MAPPER.valueToTree(new Yaml().load(Files.readString(Path.of("../docs/openapi.yaml"))));
    forbidAdditionalProperties(root);
  }

  List<Operation> listOperations() {
    List<Operation> operations = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : root.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
        JsonNode security =
            (method.getValue().has("security") ? method.getValue() : root).get("security");
        String role = security.isEmpty() ? "public" : security.get(0).fieldNames().next();
        operations.add(
            new Operation(
                method.getKey().toUpperCase(Locale.ROOT), path.getKey(), role, method.getValue()));
      }
    }
    return operations;
  }

  Operation getOperation(String id) {
    return listOperations().stream()
        .filter(operation -> operation.getId().equals(id))
        .findFirst()
        .orElseThrow();
  }

  void checkResponse(Operation operation, HttpResponse<String> response) throws IOException {
    JsonNode responses = operation.definition().get("responses");
    String status = Integer.toString(response.statusCode());
    JsonNode expected = responses.get(responses.has(status) ? status : "default");
    if (expected.has("$ref")) {
      expected = root.at(expected.get("$ref").asText().substring(1));
    }
    for (Map.Entry<String, JsonNode> header : expected.path("headers").properties()) {
      if (header.getValue().path("required").asBoolean()) {
        assertThat(response.headers().firstValue(header.getKey())).as(header.getKey()).isPresent();
      }
    }
    String mediaType =
        response.headers().firstValue("Content-Type").orElseThrow().split(";", -1)[0];
    assertThat(expected.get("content").fieldNames())
        .toIterable()
        .as(operation.getId())
        .contains(mediaType);
    assertThat(response.body()).as(operation.getId()).isNotBlank();
    if (mediaType.endsWith("json")) {
      for (String line : response.body().lines().filter(text -> !text.isEmpty()).toList()) {
        checkValue(
            expected.get("content").get(mediaType).get("schema"), Json.MAPPER.readTree(line));
      }
    }
  }

  void checkValue(JsonNode schema, JsonNode value) {
    JsonNode standalone = schema.<ObjectNode>deepCopy().set("components", root.get("components"));
    assertThat(SCHEMAS.getSchema(standalone).validate(value)).as("%s: %s", schema, value).isEmpty();
  }

  private static void forbidAdditionalProperties(JsonNode node) {
    node.forEach(OpenApiDocument::forbidAdditionalProperties);
    if (node.has("properties")) {
      ((ObjectNode) node).put("additionalProperties", false);
    }
  }
}
