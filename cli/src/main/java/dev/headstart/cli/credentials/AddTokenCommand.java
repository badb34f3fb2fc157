package dev.headstart.cli.credentials;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "add-token",
    description = "Generates a named token, which brokers accept without a restart.")
final class AddTokenCommand implements Callable<Integer> {
  private static final List<String> ROLES =
      List.of("produce", "consume", "series", "metrics", "admin");

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "The directory that credentials has written (default: ${DEFAULT-VALUE}).")
  Path outputDirectory = Path.of("headstart-credentials");

  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description = "produce, consume, series, metrics or admin.")
  String role = "";

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The token's holder, in letters, digits, '-' and '_'.")
  String name = "";

  @Option(
      names = "--match",
      paramLabel = "MATCH",
      description = "A match that a series token may read, or '*' for all. Repeatable.")
  List<String> matches = new ArrayList<>();

  @Option(
      names = "--tenant",
      paramLabel = "TENANT",
      description = "Confines the token to this tenant's matches and producer ids.")
  @Nullable String tenant;

  @Override
  public Integer call() throws IOException {
    String roleName = role.toLowerCase(Locale.ROOT);
    if (!ROLES.contains(roleName)) {
      throw new InvalidInputException("--role must be one of " + ROLES + ", found '" + role + "'");
    }
    if (!name.matches("[\\w-]{1,64}")) {
      throw new InvalidInputException(
          "--name must be 1 to 64 letters, digits, '-' or '_', found '" + name + "'");
    }
    if (tenant != null && !tenant.matches(Tenant.NAME_PATTERN)) {
      throw new InvalidInputException(
          "--tenant " + Tenant.NAME_REQUIREMENT + ", found '" + tenant + "'");
    }
    if (matches.stream().anyMatch(match -> match.startsWith(Credentials.TENANT_LINE_START))) {
      throw new InvalidInputException(
          "--match must not start with " + Credentials.TENANT_LINE_START);
    }
    if (roleName.equals("series") ? matches.isEmpty() && tenant == null : !matches.isEmpty()) {
      throw new InvalidInputException(
          "--match is required with --role series and no --tenant, and has no effect with another role");
    }
    if (!matches.stream().allMatch(match -> match.matches("\\V+") && match.equals(match.strip()))) {
      throw new InvalidInputException(
          "--match must not be empty, have a line break, or start or end with a space");
    }
    CredentialsGenerator generator = new CredentialsGenerator(outputDirectory);
    System.out.printf(
        "Copy %s to each broker's credentials directory, and give %s to the client.%n",
        generator.addToken(roleName, name, tenant, matches),
        generator.getCredentials(roleName + "-" + name).directory());
    return ExitCode.OK;
  }
}
