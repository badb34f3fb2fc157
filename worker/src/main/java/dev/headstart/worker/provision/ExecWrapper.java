package dev.headstart.worker.provision;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A program that sets a process attribute that Java cannot, and then replaces itself with the rest
 * of its command line, under the same pid. journal/process-supervision.md has the alternatives.
 */
enum ExecWrapper {
  /** Linux sends SIGKILL when the <em>thread</em> that started the process ends. */
  PARENT_DEATH_SIGNAL(
      List.of("setpriv", "--pdeathsig", "KILL"),
      "suspended workers may remain if the agent and its shell child get SIGKILL together"),

  /**
   * When the shell that started the agent exits, the agent's process group becomes orphaned, and
   * the kernel sends SIGHUP and SIGCONT to such a group if one of its members is stopped.
   */
  OWN_PROCESS_GROUP(
      List.of("env", "PERL_BADLANG=0", "perl", "-e", "setpgrp; exec @ARGV; die \"$ARGV[0]: $!\""),
      "the exit of the shell that started the agent ends or continues suspended workers");

  private static final Logger LOG = LoggerFactory.getLogger(ExecWrapper.class);

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> words;

  private final String effectIfUnavailable;

  ExecWrapper(List<String> words, String effectIfUnavailable) {
    this.words = words;
    this.effectIfUnavailable = effectIfUnavailable;
  }

  /** Returns the words of the wrappers that run on this machine, and logs each other one. */
  static List<String> createCommandPrefix() {
    List<String> prefix = new ArrayList<>();
    for (ExecWrapper wrapper : values()) {
      List<String> words = wrapper.getWordsIfAvailable();
      if (words.isEmpty()) {
        LOG.warn("Cannot run {}, so {}", wrapper.words, wrapper.effectIfUnavailable);
      }
      prefix.addAll(words);
    }
    return List.copyOf(prefix);
  }

  List<String> getWordsIfAvailable() {
    return isAvailable() ? words : List.of();
  }

  private boolean isAvailable() {
    List<String> command = new ArrayList<>(words);
    command.addAll(List.of("/bin/sh", "-c", ":"));
    try {
      Process process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      return process.onExit().join().exitValue() == 0;
    } catch (IOException e) {
      return false;
    }
  }
}
