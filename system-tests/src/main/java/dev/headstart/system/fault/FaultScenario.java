package dev.headstart.system.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The recorder's lines of a scenario file. A line is {@code SECONDS NODE ACTION ARGUMENT...};
 * bin/fault-node runs the lines of the other nodes.
 */
record FaultScenario(List<Step> steps) {
  /** The ratio of the peak rate to the baseline rate. */
  static final int BURST_FACTOR = 15;

  record Step(long timeMs, String action, List<String> arguments) {}

  static FaultScenario readFile(Path file) throws IOException {
    return new FaultScenario(
        Files.readAllLines(file).stream()
            .map(line -> List.of(line.strip().split("\\s+", -1)))
            .filter(
                words ->
                    words.size() > 2
                        && !words.get(0).startsWith("#")
                        && words.get(1).equals("load"))
            .map(
                words ->
                    new Step(
                        Math.round(Double.parseDouble(words.get(0)) * 1000),
                        words.get(2),
                        words.subList(3, words.size())))
            .toList());
  }

  /** Returns the windows. Each lasts until the next one, or until the last step. */
  List<Window> getWindows() {
    List<Step> starts = steps.stream().filter(step -> step.action().equals("window")).toList();
    List<Window> windows = new ArrayList<>();
    for (int index = 0; index < starts.size(); index++) {
      Step start = starts.get(index);
      Step end = index + 1 < starts.size() ? starts.get(index + 1) : steps.get(steps.size() - 1);
      Target target = Target.valueOf(start.arguments().get(1).toUpperCase(Locale.ROOT));
      windows.add(new Window(start.arguments().get(0), target, start.timeMs(), end.timeMs()));
    }
    return windows;
  }

  /** Returns the features that the action {@code enable} names. They apply to the whole run. */
  Set<Feature> getFeatures() {
    return steps.stream()
        .filter(step -> step.action().equals("enable"))
        .flatMap(step -> step.arguments().stream())
        .map(name -> Feature.valueOf(name.toUpperCase(Locale.ROOT)))
        .collect(Collectors.toSet());
  }

  /** {@code backupListener} receives each backup, possibly after this method has returned. */
  void runSteps(
      LoadRecorder recorder,
      double peakRate,
      Path outputDirectory,
      Consumer<RecordedBackup> backupListener)
      throws InterruptedException {
    for (Step step : steps) {
      recorder.getClock().sleepUntil(step.timeMs());
      List<String> arguments = step.arguments();
      switch (step.action()) {
        case "ramp" ->
            recorder
                .getSchedule()
                .rampRate(
                    peakRate * Double.parseDouble(arguments.get(0)),
                    1000 * Long.parseLong(arguments.get(1)));
        case "send_goal" -> recorder.sendGoal(arguments.get(0));
        case "warn_in_text" -> recorder.startTextWarning(arguments.get(0));
        case "inject_text" -> recorder.getSchedule().injectText(arguments.get(0));
        case "move_hot_shard" -> recorder.moveHotShard(Integer.parseInt(arguments.get(0)));
        case "pin_broker" -> recorder.getSender().pinBroker(Integer.parseInt(arguments.get(0)));
        case "unpin_broker" -> recorder.getSender().pinBroker(BrokerPool.NO_BROKER);
        case "check_times" -> recorder.checkTimes();
        case "backup" ->
            repeatUntilSuccess(
                recorder,
                () -> backupListener.accept(RecordedBackup.takeBackup(recorder, outputDirectory)));
        case "permit_unsupported_keys" -> recorder.permitUnsupportedKeys();
        case "finalize" ->
            repeatUntilSuccess(
                recorder,
                () -> {
                  AdminCommand.runCommand(
                      recorder.getOptions(), outputDirectory, "upgrade", "finalize");
                  recorder.requireKeys();
                });
        case "enable", "window", "end" -> {}
        default -> throw new IllegalArgumentException("unknown action: " + step);
      }
    }
  }

  /** A command may fail while nodes are down, and must succeed once the faults have ended. */
  private static void repeatUntilSuccess(LoadRecorder recorder, LoadRecorder.Task command) {
    recorder.addRequiredTask(
        () -> {
          while (true) {
            try {
              command.run();
              return;
            } catch (IOException e) {
              Thread.sleep(1000);
            }
          }
        });
  }
}
