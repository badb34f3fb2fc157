package dev.headstart.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.InputSource;

/** A jar of an earlier version would precede the current one on a class path. */
class LibraryDirectoryTest {
  @ParameterizedTest
  @ValueSource(strings = {"cli", "kafka-connect"})
  void buildEmptiesTheDirectoryOfJarsBeforePackaging(String module) throws Exception {
    String libraryDirectory = readPluginValue(module, "maven-jar-plugin", "outputDirectory");

    assertThat(readPluginValue(module, "maven-clean-plugin", "directory"))
        .isNotEmpty()
        .isEqualTo(libraryDirectory);
    assertThat(readPluginValue(module, "maven-clean-plugin", "phase")).isEqualTo("prepare-package");
  }

  private static String readPluginValue(String module, String plugin, String element)
      throws XPathExpressionException {
    return XPathFactory.newInstance()
        .newXPath()
        .evaluate(
            "//*[*[local-name()='artifactId']='%s']//*[local-name()='%s']"
                .formatted(plugin, element),
            new InputSource(Path.of("..", module, "pom.xml").toUri().toString()));
  }
}
