package dev.headstart.cli.settings;

import dev.headstart.cli.client.ClientOptions;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.config.Rate;
import dev.headstart.core.control.FixtureSchedule;
import dev.headstart.core.control.SettingsStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code headstart settings}. Each subcommand prints the settings that are then in force. */
@Command(name = "settings", description = "Shows and changes the settings that need no restart.")
public final class SettingsCommand {
  private static final String PATH = "/v1/settings";
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(6);

  enum Setting {
    CEILING,
    RETENTION,
    SCHEDULE,
    PIN
  }

  @Spec @Nullable CommandSpec spec;

  @Command(name = "show", description = "Prints the settings in force.")
  void showSettings(@Mixin ClientOptions client) throws IOException {
    printSettings(
        client.requestJson(Role.CONSUME, "GET", PATH, null, ATTEMPT_TIMEOUT, SettingsStatus.class));
  }

  @Command(
      name = "ceiling",
      description = "Sets the admission ceiling, which also sizes the reserve.")
  void setCeiling(
      @Mixin ClientOptions client,
      @Parameters(paramLabel = "RATE", description = "A rate such as 400k/s.") Rate ceiling)
      throws IOException {
    sendChange(client, "PUT", Setting.CEILING, Map.of("ceiling", Math.round(ceiling.perSecond())));
  }

  @Command(
      name = "retention",
      description = "Sets how long output stays readable. Older output is deleted for good.")
  void setRetention(
      @Mixin ClientOptions client,
      @Parameters(paramLabel = "DURATION", description = "A duration such as 12h.")
          Duration retention)
      throws IOException {
    sendChange(client, "PUT", Setting.RETENTION, Map.of("retention", retention.toMillis() + "ms"));
  }

  @Command(
      name = "schedule",
      description = "Replaces the fixture schedule, so that the reserve is ready at each kickoff.")
  void setSchedule(
      @Mixin ClientOptions client,
      @Parameters(paramLabel = "FILE", description = "A YAML or JSON file with a list of fixtures.")
          Path file)
      throws IOException {
    sendChange(
        client,
        "PUT",
        Setting.SCHEDULE,
        Map.of(
            "fixtures",
            FixtureSchedule.loadFile(file).fixtures().stream()
                .map(
                    fixture ->
                        Map.of(
                            "match",
                            fixture.match(),
                            "kickoff",
                            fixture.kickoff(),
                            "duration",
                            (fixture.getEndMs() - fixture.getStartMs()) + "ms"))
                .toList()));
  }

  @Command(name = "pin", description = "Keeps a minimum number of workers hot for a set time.")
  void setPin(
      @Mixin ClientOptions client,
      @Parameters(paramLabel = "WORKERS", description = "The minimum size of the hot pool.")
          int workerCount,
      @Option(
              names = "--for",
              required = true,
              paramLabel = "DURATION",
              description = "How long the pin lasts, at most 24h.")
          Duration duration)
      throws IOException {
    sendChange(
        client,
        "PUT",
        Setting.PIN,
        Map.of("workers", workerCount, "duration", duration.toMillis() + "ms"));
  }

  @Command(
      name = "reset",
      description =
          "Restores the configured ceiling or retention, or removes the schedule or the pin.")
  void resetSetting(
      @Mixin ClientOptions client,
      @Parameters(paramLabel = "SETTING", description = "ceiling, retention, schedule or pin.")
          Setting setting)
      throws IOException {
    sendChange(client, "DELETE", setting, null);
  }

  private void sendChange(
      ClientOptions client, String method, Setting setting, @Nullable Object body)
      throws IOException {
    printSettings(
        client.requestJson(
            Role.ADMIN,
            method,
            PATH + "/" + setting.name().toLowerCase(Locale.ROOT),
            body,
            ATTEMPT_TIMEOUT,
            SettingsStatus.class));
  }

  private void printSettings(SettingsStatus settings) {
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    output.println("ceiling    " + new Rate(settings.ceiling()));
    output.println(
        "retention  "
            + (settings.retentionMs() == null
                ? "unknown"
                : Duration.ofMillis(settings.retentionMs())
                    .toString()
                    .substring("PT".length())
                    .toLowerCase(Locale.ROOT)));
    output.println(
        "pin        "
            + (settings.pin() == null
                ? "none"
                : settings.pin().workers() + " workers until " + settings.pin().until()));
    output.println("fixtures   " + settings.fixtures().size());
    for (SettingsStatus.Fixture fixture : settings.fixtures()) {
      output.println(
          "  "
              + fixture.kickoff()
              + " to "
              + fixture.end()
              + "  "
              + new String(Json.encode(fixture.match()), StandardCharsets.UTF_8));
    }
    output.flush();
  }
}
