package dev.headstart.scorer;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Reads the word lists and model files that ship on the class path. */
public final class ClassPathResources {
  private ClassPathResources() {}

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
