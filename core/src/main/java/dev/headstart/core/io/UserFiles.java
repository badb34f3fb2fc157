package dev.headstart.core.io;

import dev.headstart.core.InvalidInputException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads files that the user named, and reports failures as input errors. */
public final class UserFiles {
  private UserFiles() {}

  public static byte[] readBytes(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw createReadError(file, e);
    }
  }

  /** Reads UTF-8 text without its byte order mark. */
  public static String readText(Path file) {
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (IOException e) {
      throw createReadError(file, e);
    }
  }

  public static InvalidInputException createReadError(Path file, IOException cause) {
    return new InvalidInputException("cannot read " + file + ": " + describeCause(cause), cause);
  }

  /** Returns the reason for a failed file operation, without the name of the exception class. */
  public static String describeCause(Exception cause) {
    if (cause instanceof NoSuchFileException) {
      return "no such file";
    } else if (cause instanceof AccessDeniedException) {
      return "permission denied";
    } else if (cause instanceof CharacterCodingException) {
      return "the file is not valid UTF-8";
    }
    return String.valueOf(cause.getMessage());
  }
}
