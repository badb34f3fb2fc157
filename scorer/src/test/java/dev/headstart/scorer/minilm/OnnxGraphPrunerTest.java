package dev.headstart.scorer.minilm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.scorer.ClassPathResources;
import org.junit.jupiter.api.Test;

class OnnxGraphPrunerTest {
  private final byte[] model = ClassPathResources.readBytes("/all-minilm-l6-v2-q.onnx");

  @Test
  void removesLaterLayers() {
    byte[] pruned =
        OnnxGraphPruner.pruneModel(model, "/encoder/layer.0/output/LayerNorm/Add_1_output_0");
    String content = new String(pruned, ISO_8859_1);
    assertThat(content.indexOf("encoder.layer.0.output.dense.bias")).isPositive();
    assertThat(content.indexOf("layer.1")).isNegative();
  }

  @Test
  void rejectsUnknownTensor() {
    assertThatThrownBy(() -> OnnxGraphPruner.pruneModel(model, "missing"))
        .hasMessage("the model has no intermediate tensor missing");
  }
}
