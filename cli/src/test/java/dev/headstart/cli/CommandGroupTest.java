package dev.headstart.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandGroupTest {
  private static final Pattern COMMAND_ROW = Pattern.compile("(?m)^  ([a-z][a-z-]*) ");

  @Test
  void assignsEveryCommandToExactlyOneGroup() {
    assertThat(Arrays.stream(CommandGroup.values()).flatMap(g -> g.getCommandNames().stream()))
        .as("the command names in CommandGroup")
        .containsExactlyInAnyOrderElementsOf(Main.createCommandLine().getSubcommands().keySet());
  }

  @ParameterizedTest
  @ValueSource(strings = {"--help", "help"})
  void listsEveryCommandOnceAndTheResearchToolsLast(String argument) {
    String help = renderHelp(argument);

    assertThat(parseCommandNames(help))
        .containsExactlyInAnyOrderElementsOf(Main.createCommandLine().getSubcommands().keySet());
    assertThat(help).contains("Operate a cluster:", "Research tools").doesNotContain("Commands:");
    assertThat(parseCommandNames(help.substring(help.indexOf("Research tools"))))
        .containsExactly("search", "backtest", "evaluate", "compare", "merge-replay");
  }

  @Test
  void keepsTheCommandListOfASubcommand() {
    String help = renderHelp("brokers", "--help");

    assertThat(help).contains("Commands:").doesNotContain("Research tools");
    assertThat(parseCommandNames(help)).contains("list", "drain");
  }

  private static String renderHelp(String... arguments) {
    StringWriter output = new StringWriter();
    assertThat(Main.createCommandLine().setOut(new PrintWriter(output)).execute(arguments))
        .isZero();
    return output.toString();
  }

  private static List<String> parseCommandNames(String help) {
    return COMMAND_ROW.matcher(help).results().map(row -> row.group(1)).toList();
  }
}
