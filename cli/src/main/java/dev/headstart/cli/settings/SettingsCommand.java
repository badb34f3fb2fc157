package dev.headstart.cli.settings;

import dev.headstart.cli.client.ClientOptions;
import dev.headstart.client.Role;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.ConfigWriter;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.TenantConfig;
import dev.headstart.core.control.FixtureSchedule;
import dev.headstart.core.control.SettingsStatus;
import dev.headstart.core.io.UserFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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
    PIN,
    CALIBRATION,
    TENANTS,
    LEARNED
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
                .map(SettingsCommand::describeFixture)
                .toList()));
  }

  private static Map<String, String> describeFixture(FixtureSchedule.Fixture fixture) {
    Map<String, String> fields = new HashMap<>();
    fields.put("match", fixture.match());
    fields.put("kickoff", fixture.kickoff());
    fields.put("duration", (fixture.getEndMs() - fixture.getStartMs()) + "ms");
    fixture.expectedPeak().ifPresent(rate -> fields.put("expected_peak", rate.toString()));
    return fields;
  }

  @Command(
      name = "calibration",
      description = "Replaces the autoscaler section with that of a file.")
  void setCalibration(
      @Mixin ClientOptions client,
      @Parameters(paramLabel = "FILE", description = "The output of calibrate.") Path file)
      throws IOException {
    AutoscalerConfig section = ConfigLoader.loadFile(file, HeadstartConfig.DEFAULTS).autoscaler();
    if (!ConfigLoader.hasSection(file, "autoscaler")) {
      throw new InvalidInputException(
          file
              + " has no autoscaler section; pass the output of calibrate, or 'autoscaler: {}' for the defaults");
    }
    sendChange(
        client,
        "PUT",
        Setting.CALIBRATION,
        Map.of("autoscaler", ConfigWriter.formatChanges(section, AutoscalerConfig.DEFAULTS)));
  }

  @Command(name = "tenants", description = "Replaces the tenants section with that of a file.")
  void setTenants(
      @Mixin ClientOptions client,
      @Parameters(paramLabel = "FILE", description = "A YAML or JSON file with a tenants section.")
          Path file)
      throws IOException {
    String text = ConfigLoader.decodeText(UserFiles.readBytes(file));
    Map<String, Map<String, String>> section = new TreeMap<>();
    try {
      ConfigLoader.parseTenants(text)
          .getSection()
          .forEach((name, tenant) -> section.put(name, describeTenant(tenant)));
    } catch (InvalidInputException e) {
      throw new InvalidInputException(file + ": " + e.getMessage(), e);
    }
    sendChange(client, "PUT", Setting.TENANTS, Map.of("tenants", section));
  }

  private static Map<String, String> describeTenant(TenantConfig tenant) {
    Map<String, String> fields = new HashMap<>();
    fields.put("match_prefix", tenant.matchPrefix());
    tenant
        .ceiling()
        .ifPresent(
            rate ->
                fields.put(
                    "ceiling",
                    BigDecimal.valueOf(rate.perSecond()).stripTrailingZeros().toPlainString()
                        + "/s"));
    return fields;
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
      description = "Undoes a setting, or discards the autoscaler's learned values.")
  void resetSetting(
      @Mixin ClientOptions client,
      @Parameters(
              paramLabel = "SETTING",
              description = "ceiling, retention, schedule, pin, calibration, tenants or learned.")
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
    output.println("ceiling      " + new Rate(settings.ceiling()));
    output.println(
        "retention    "
            + (settings.retentionMs() == null
                ? "unknown"
                : Duration.ofMillis(settings.retentionMs())
                    .toString()
                    .substring("PT".length())
                    .toLowerCase(Locale.ROOT)));
    output.println(
        "pin          "
            + (settings.pin() == null
                ? "none"
                : settings.pin().workers() + " workers until " + settings.pin().until()));
    output.println("calibration  " + (settings.calibration() == null ? "none" : "applied"));
    output.print(Objects.requireNonNullElse(settings.calibration(), "").indent(2));
    output.println("fixtures     " + settings.fixtures().size());
    for (SettingsStatus.Fixture fixture : settings.fixtures()) {
      output.println(
          "  "
              + fixture.kickoff()
              + " to "
              + fixture.end()
              + (fixture.expectedPeak() == null
                  ? ""
                  : ", up to " + new Rate(fixture.expectedPeak()))
              + "  "
              + new String(Json.encode(fixture.match()), StandardCharsets.UTF_8));
    }
    if (!settings.tenants().isEmpty()) {
      output.println("tenants      " + settings.tenants().getSection().size());
    }
    settings
        .tenants()
        .getSection()
        .forEach(
            (name, tenant) ->
                output.println(
                    "  "
                        + name
                        + "  "
                        + (tenant.matchPrefix().isEmpty()
                            ? "all other matches"
                            : "prefix "
                                + new String(
                                    Json.encode(tenant.matchPrefix()), StandardCharsets.UTF_8))
                        + tenant.ceiling().map(rate -> ", up to " + rate).orElse("")));
    output.flush();
  }
}
