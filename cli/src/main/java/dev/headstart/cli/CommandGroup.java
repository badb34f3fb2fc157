package dev.headstart.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.UsageMessageSpec;

/** The headings of {@code headstart --help} and their commands, in the order of the help text. */
enum CommandGroup {
  GETTING_STARTED("Get started on one machine", "demo", "local", "help"),
  DEPLOYMENT("Deploy a cluster", "plan", "credentials", "broker", "agent", "worker", "function"),
  MESSAGES("Send and read messages", "produce", "consume", "export"),
  OPERATION(
      "Operate a cluster",
      "status",
      "report",
      "settings",
      "brokers",
      "agents",
      "shards",
      "clock",
      "upgrade"),
  RECOVERY("Back up and recover", "backup", "restore", "recover"),
  TRACES("Rehearse and tune with traces", "record", "generate", "replay", "simulate", "calibrate"),
  RESEARCH(
      "Research tools, not needed to operate a cluster",
      "search",
      "backtest",
      "evaluate",
      "compare",
      "merge-replay");

  private final String heading;

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  private final List<String> commandNames;

  CommandGroup(String heading, String... commandNames) {
    this.heading = heading;
    this.commandNames = List.of(commandNames);
  }

  List<String> getCommandNames() {
    return commandNames;
  }

  /** Replaces the command list of {@code root}. The help of its subcommands does not change. */
  static void installHelpSection(CommandLine root) {
    Map<String, CommandLine.IHelpSectionRenderer> sections =
        new LinkedHashMap<>(root.getHelpSectionMap());
    sections.put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING, help -> "");
    sections.put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, CommandGroup::renderGroups);
    root.getCommandSpec().usageMessage().sectionMap(sections);
  }

  private static String renderGroups(Help help) {
    StringBuilder text = new StringBuilder();
    for (CommandGroup group : values()) {
      Map<String, Help> commands = new LinkedHashMap<>();
      group.commandNames.forEach(name -> commands.put(name, help.subcommands().get(name)));
      text.append(help.createHeading("%n%s:%n", group.heading)).append(help.commandList(commands));
    }
    return text.append(help.createHeading("%nSee 'headstart COMMAND --help' for its options.%n"))
        .toString();
  }
}
