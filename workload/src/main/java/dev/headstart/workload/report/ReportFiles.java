package dev.headstart.workload.report;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.io.Resources;
import dev.headstart.workload.trace.OutputFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes a report as JSON, and as a self-contained HTML page of the same name beside it. */
public final class ReportFiles {
  private ReportFiles() {}

  /** Checks that both files can be written, and that neither is one of {@code inputs}. */
  public static void prepareOutput(Path jsonFile, List<Path> inputs) throws IOException {
    if (jsonFile.toString().matches("(?is).*\\.html?")) {
      throw new InvalidInputException(
          "the report must be a .json file, found "
              + jsonFile
              + "; its HTML page is written beside it");
    }
    OutputFiles.prepareOutput(jsonFile, inputs);
    OutputFiles.prepareOutput(resolvePageFile(jsonFile), inputs);
  }

  /** Writes both files and returns the path of the HTML page. */
  public static Path writeReport(Report report, Path jsonFile) throws IOException {
    return writeDocument(report, readResource("report.js"), jsonFile);
  }

  /** Writes {@code document} and a page on which {@code script} renders it with page.js. */
  public static Path writeDocument(Object document, String script, Path jsonFile)
      throws IOException {
    OutputFiles.prepareOutput(jsonFile);
    byte[] json = Json.encode(document);
    Files.write(jsonFile, json);
    // The data is substituted last, and escaping "<" keeps it from closing its script element.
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
                    + script)
            .replace("/*DATA*/", new String(json, StandardCharsets.UTF_8).replace("<", "\\u003c"));
    return Files.writeString(resolvePageFile(jsonFile), page);
  }

  private static Path resolvePageFile(Path jsonFile) {
    String stem = String.valueOf(jsonFile.getFileName()).replaceFirst("(?i)\\.json$", "");
    return jsonFile.resolveSibling(stem + ".html");
  }

  private static String readResource(String name) {
    return Resources.readText(ReportFiles.class, name);
  }
}
