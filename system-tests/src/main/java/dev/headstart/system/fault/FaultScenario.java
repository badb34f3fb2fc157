package dev.headstart.system.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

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

  void runSteps(LoadRecorder recorder, double peakRate) throws InterruptedException {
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
        case "window", "end" -> {}
        default -> throw new IllegalArgumentException("unknown action: " + step);
      }
    }
  }
}
