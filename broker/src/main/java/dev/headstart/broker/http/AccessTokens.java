package dev.headstart.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.codec.Sha256;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.io.UserFiles;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.security.Credentials;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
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
 * ROLE-NAME.token}. The lines after a series token are its matches, or {@code *} for all. The line
 * {@code tenant=NAME} directly after any token confines it to that tenant. Immutable.
 */
final class AccessTokens {
  private static final Pattern FILE_NAME =
      Pattern.compile("((produce|consume|series|metrics|admin)(-.+)?)\\.token");

  private static final Pattern TENANT_MENTION = Pattern.compile("(?i)\\btenant\\s*[=:]");

  /** What one file permits. Only a series token has {@code matches}, and a tenant's needs none. */
  record Grant(AccessRole role, Set<String> matches, @Nullable String tenant) {
    boolean permits(AccessRole requiredRole, @Nullable String match) {
      return role.includes(requiredRole)
          && (role != AccessRole.SERIES
              || matches.isEmpty()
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
    Grant grant = previous.grant();
    // A file that tries to name another tenant, or a first one, has removed the previous rights.
    boolean hasSameTenant =
        grant.tenant() == null
            ? text.lines().noneMatch(line -> TENANT_MENTION.matcher(line).find())
            : text.lines()
                .anyMatch(
                    line -> line.strip().equals(Credentials.TENANT_LINE_START + grant.tenant()));
    return hasToken && hasSameTenant && matches.isEmpty() == grant.matches().isEmpty()
        ? Optional.of(
            new Entry(previous.digest(), new Grant(grant.role(), matches, grant.tenant())))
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
    List<String> lines =
        new ArrayList<>(
            Arrays.stream(UserFiles.readText(file).strip().split("\\R", -1))
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList());
    String tenant = null;
    if (lines.size() > 1 && lines.get(1).startsWith(Credentials.TENANT_LINE_START)) {
      tenant = lines.remove(1).substring(Credentials.TENANT_LINE_START.length());
      if (!tenant.matches(Tenant.NAME_PATTERN)) {
        throw new InvalidInputException(file + ": the tenant's name " + Tenant.NAME_REQUIREMENT);
      }
    }
    // Read as a match, a misplaced tenant would leave the token with the other lines' rights.
    if (lines.stream().skip(1).anyMatch(line -> line.startsWith(Credentials.TENANT_LINE_START))) {
      throw new InvalidInputException(file + " may name one tenant, on the line after the token");
    }
    int tokenLineCount = role == AccessRole.SERIES ? Math.min(1, lines.size()) : lines.size();
    Set<String> matches =
        lines.stream().skip(tokenLineCount).map(Identifiers::normalize).collect(Collectors.toSet());
    if (role == AccessRole.SERIES && matches.isEmpty() && tenant == null) {
      throw new InvalidInputException(
          file + " must list a match on each line after the token, or * for all");
    }
    String token = String.join("\n", lines.subList(0, tokenLineCount));
    return new Entry(
        computeDigest(credentials.parseToken(name.group(1), token)),
        new Grant(role, matches, tenant));
  }

  private static String computeDigest(String token) {
    return HexFormat.of().formatHex(Sha256.createDigest().digest(token.getBytes(UTF_8)));
  }
}
