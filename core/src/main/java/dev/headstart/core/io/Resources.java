package dev.headstart.core.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Reads text that is packaged in a jar. */
public final class Resources {
  /** The plotting library of the dashboard and the reports, in its webjar. */
  public static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  private Resources() {}

  /** Returns the UTF-8 resource {@code name}, resolved against the package of {@code owner}. */
  public static String readText(Class<?> owner, String name) {
    try (InputStream input = requireNonNull(owner.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read resource " + name, e);
    }
  }
}
