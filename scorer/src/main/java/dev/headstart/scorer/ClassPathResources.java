package dev.headstart.scorer;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;

/** Reads the word lists and model files that ship on the class path. */
public final class ClassPathResources {
  private ClassPathResources() {}

  /** Returns the lines of a text resource, without their ends. */
  public static List<String> readLines(String resourceName, Charset charset) {
    String text = new String(readBytes(resourceName), charset);
    List<String> lines = new ArrayList<>();
    // String.lines takes several times as long before the JIT compiler has run.
    for (int start = 0, end; start < text.length(); start = end + 1) {
      end = text.indexOf('\n', start);
      end = end < 0 ? text.length() : end;
      lines.add(text.substring(start, end > start && text.charAt(end - 1) == '\r' ? end - 1 : end));
    }
    return lines;
  }

  /** Returns the content of the resource with the absolute name {@code resourceName}. */
  public static byte[] readBytes(String resourceName) {
    try (InputStream input = ClassPathResources.class.getResourceAsStream(resourceName)) {
      if (input == null) {
        throw new IllegalStateException("resource " + resourceName + " is not on the class path");
      }
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read resource " + resourceName, e);
    }
  }
}
