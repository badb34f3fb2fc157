package dev.headstart.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.UserFiles;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.security.Credentials;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of a credentials directory: one file each, named {@code ROLE.token} or {@code
 * ROLE-NAME.token}. The lines after a series token are its matches, or {@code *} for all.
 * Immutable.
 */
final class AccessTokens {
  private static final Pattern FILE_NAME =
      Pattern.compile("((produce|consume|series|metrics|admin)(-.+)?)\\.token");

  /** What one file permits. Only a series token has {@code matches}. */
  record Grant(AccessRole role, Set<String> matches) {
    boolean permits(AccessRole requiredRole, @Nullable String match) {
      return role.includes(requiredRole)
          && (role != AccessRole.SERIES
              || matches.contains("*")
              || (match != null && matches.contains(Identifiers.normalize(match))));
    }
  }

  /** The content of one file. */
  private record Entry(String digest, Grant grant) {}

  static final AccessTokens EMPTY = new AccessTokens();

  /** By SHA-256, so the time of a lookup reveals nothing about a token. */
  private final Map<String, List<Grant>> grantsByDigest = new HashMap<>();

  private final Map<Path, Entry> entriesByFile = new HashMap<>();
  private final List<InvalidInputException> failures = new ArrayList<>();

  private AccessTokens() {}

  /** Throws if any file is invalid. */
  static void validateFiles(Credentials credentials) {
    AccessTokens table = EMPTY.reloadFiles(credentials);
    table.throwFirstFailure();
    if (table.grantsByDigest.isEmpty()) {
      throw new InvalidInputException(
          credentials.directory() + " has no token file, such as admin.token");
    }
  }

  /**
   * Returns the directory's present tokens. No file can block the revocation of another: an invalid
   * or unreadable one keeps those of its previous rights that it has not removed.
   */
  AccessTokens reloadFiles(Credentials credentials) {
    AccessTokens table = new AccessTokens();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(credentials.directory(), "[!.]*.token")) {
      for (Path file : files) {
        try {
          table.addEntry(file, readEntry(credentials, file));
        } catch (InvalidInputException e) {
          table.failures.add(e);
          Entry previous = entriesByFile.get(file);
          if (previous != null) {
            findRemainingEntry(file, previous).ifPresent(entry -> table.addEntry(file, entry));
          }
        }
      }
    } catch (IOException e) {
      throw UserFiles.createReadError(credentials.directory(), e);
    }
    return table;
  }

  /** Returns the part of {@code previous} that an invalid or unreadable file has not removed. */
  private static Optional<Entry> findRemainingEntry(Path file, Entry previous) {
    String text;
    try {
      text = new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException e) {
      return e instanceof NoSuchFileException ? Optional.empty() : Optional.of(previous);
    }
    // A token is ASCII, whatever the encoding of the other lines.
    boolean hasToken =
        Arrays.stream(text.split("[^!-~]+"))
            .anyMatch(word -> computeDigest(word).equals(previous.digest()));
    Set<String> matches =
        text.lines()
            .map(line -> Identifiers.normalize(line.strip()))
            .filter(previous.grant().matches()::contains)
            .collect(Collectors.toSet());
    return hasToken && matches.isEmpty() == previous.grant().matches().isEmpty()
        ? Optional.of(new Entry(previous.digest(), new Grant(previous.grant().role(), matches)))
        : Optional.empty();
  }

  /** Throws if a file was invalid or unreadable. */
  void throwFirstFailure() {
    if (!failures.isEmpty()) {
      throw failures.get(0);
    }
  }

  List<Grant> findGrants(String token) {
    return grantsByDigest.getOrDefault(computeDigest(token), List.of());
  }

  private void addEntry(Path file, Entry entry) {
    entriesByFile.put(file, entry);
    grantsByDigest.computeIfAbsent(entry.digest(), digest -> new ArrayList<>()).add(entry.grant());
  }

  private static Entry readEntry(Credentials credentials, Path file) {
    Matcher name = FILE_NAME.matcher(String.valueOf(file.getFileName()));
    if (!name.matches()) {
      throw new InvalidInputException(
          file
              + " must be named ROLE.token or ROLE-NAME.token, where ROLE is produce, consume, series, metrics or admin");
    }
    AccessRole role = AccessRole.valueOf(name.group(2).toUpperCase(Locale.ROOT));
    String[] parts =
        UserFiles.readText(file).strip().split("\\R", role == AccessRole.SERIES ? -1 : 1);
    Set<String> matches =
        Arrays.stream(parts)
            .skip(1)
            .map(String::strip)
            .filter(match -> !match.isEmpty())
            .map(Identifiers::normalize)
            .collect(Collectors.toSet());
    if (role == AccessRole.SERIES && matches.isEmpty()) {
      throw new InvalidInputException(
          file + " must list a match on each line after the token, or * for all");
    }
    return new Entry(
        computeDigest(credentials.parseToken(name.group(1), parts[0].strip())),
        new Grant(role, matches));
  }

  private static String computeDigest(String token) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }
}
