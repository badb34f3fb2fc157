package dev.headstart.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonMappingException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.io.Resources;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes a report as JSON, and as a self-contained HTML page of the same name beside it. */
public final class ReportFiles {
  private static final String DATA_PLACEHOLDER = "/*DATA*/";

  private interface JsonSource {
    void writeJson(Writer output) throws IOException;
  }

  private ReportFiles() {}

  /** Checks that both files can be written, and that each is new or an earlier report. */
  public static void prepareOutput(Path jsonFile, List<Path> inputs) throws IOException {
    if (jsonFile.toString().matches("(?is).*\\.html?")) {
      throw new InvalidInputException(
          "the report must be a .json file, found "
              + jsonFile
              + "; its HTML page is written beside it");
    }
    OutputFiles.prepareOutput(jsonFile, OutputFiles.Kind.REPORT, inputs);
    // The page is built by reading the JSON file back.
    if (Files.exists(jsonFile) && !Files.isRegularFile(jsonFile)) {
      throw new InvalidInputException("the report must be a regular file, found " + jsonFile);
    }
    OutputFiles.prepareOutput(resolvePageFile(jsonFile), OutputFiles.Kind.REPORT_PAGE, inputs);
  }

  /** Writes both files and returns the path of the HTML page. */
  public static Path writeReport(Report report, Path jsonFile) throws IOException {
    return writeDocument(report, readResource("report.js"), jsonFile);
  }

  /** Writes {@code document} and a page on which {@code script} renders it with page.js. */
  public static Path writeDocument(Object document, String script, Path jsonFile)
      throws IOException {
    prepareOutput(jsonFile, List.of());
    Json.MAPPER.writeValue(jsonFile.toFile(), document);
    try (Reader json = Files.newBufferedReader(jsonFile);
        Writer html = Files.newBufferedWriter(resolvePageFile(jsonFile))) {
      writePage(json::transferTo, script, html);
    }
    return resolvePageFile(jsonFile);
  }

  public static Path writeStatement(MatchStatement statement, Path jsonFile) throws IOException {
    return writeDocument(statement, readResource("statement.js"), jsonFile);
  }

  public static Path writeStatement(TenantStatement statement, Path jsonFile) throws IOException {
    return writeDocument(statement, readResource("tenant-statement.js"), jsonFile);
  }

  /** Returns the page in UTF-8. Throws {@link InvalidInputException} beyond {@code maxBytes}. */
  public static byte[] formatPage(Report report, int maxBytes) throws IOException {
    return formatPage(report.withSparseTimeline(), readResource("report.js"), maxBytes);
  }

  public static byte[] formatPage(MatchStatement statement, int maxBytes) throws IOException {
    return formatPage(statement, readResource("statement.js"), maxBytes);
  }

  public static byte[] formatPage(TenantStatement statement, int maxBytes) throws IOException {
    return formatPage(statement, readResource("tenant-statement.js"), maxBytes);
  }

  private static byte[] formatPage(Object document, String script, int maxBytes)
      throws IOException {
    ByteArrayOutputStream page =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            if (length > maxBytes - size()) {
              throw ReportBudget.createSizeError("page", maxBytes);
            }
            super.write(bytes, offset, length);
          }
        };
    Writer html = new OutputStreamWriter(page, UTF_8);
    try {
      writePage(output -> Json.MAPPER.writeValue(output, document), script, html);
    } catch (JsonMappingException e) {
      if (e.getCause() instanceof InvalidInputException sizeError) {
        throw sizeError;
      }
      throw e;
    }
    html.flush();
    return page.toByteArray();
  }

  private static void writePage(JsonSource json, String script, Writer html) throws IOException {
    String page =
        readResource("page.html")
            .replace(
                "/*STYLE*/",
                readResource(Resources.UPLOT_DIRECTORY + "uPlot.min.css")
                    + readResource("page.css"))
            .replace(
                "/*SCRIPT*/",
                readResource(Resources.UPLOT_DIRECTORY + "uPlot.iife.min.js")
                    + readResource("page.js")
                    + script);
    int dataIndex = page.indexOf(DATA_PLACEHOLDER);
    html.write(page, 0, dataIndex);
    json.writeJson(
        new Writer() {
          @Override
          public void write(char[] buffer, int offset, int length) throws IOException {
            // Escaping "<" keeps the data from closing its script element.
            html.write(new String(buffer, offset, length).replace("<", "\\u003c"));
          }

          @Override
          public void flush() {}

          @Override
          public void close() {}
        });
    html.write(page.substring(dataIndex + DATA_PLACEHOLDER.length()));
  }

  private static Path resolvePageFile(Path jsonFile) {
    String stem = String.valueOf(jsonFile.getFileName()).replaceFirst("(?i)\\.json$", "");
    return jsonFile.resolveSibling(stem + ".html");
  }

  private static String readResource(String name) {
    return Resources.readText(ReportFiles.class, name);
  }
}
