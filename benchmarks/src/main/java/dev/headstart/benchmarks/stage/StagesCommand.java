package dev.headstart.benchmarks.stage;

import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.benchmarks.TextsOption;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.results.RunResult;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.Options;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import org.openjdk.jmh.runner.options.TimeValue;
import org.openjdk.jmh.runner.options.VerboseMode;
import org.openjdk.jmh.util.Statistics;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the JMH benchmarks of this package, each of which handles one batch per invocation. */
@Command(name = "stages", description = "Times each broker stage and its lower bound, on one core.")
public final class StagesCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "REGEX", description = "Selects benchmarks by name.")
  String pattern = "";

  @Option(names = "--forks", paramLabel = "N", description = "JVMs per benchmark (default: 3).")
  int forkCount = 3;

  @Option(names = "--tags", description = "Gives each message two tags, except in applyKeys.")
  boolean hasTags;

  @Mixin TextsOption texts = new TextsOption();

  @Override
  public Integer call() throws IOException, RunnerException {
    try (ScratchDirectory directory = ScratchDirectory.create()) {
      String textsFile = texts.prepareFile(directory.path()).toString();
      printSizes(textsFile);
      for (RunResult result : new Runner(createOptions(textsFile)).run()) {
        Statistics times = result.getPrimaryResult().getStatistics();
        String mix = result.getParams().getParam("mix");
        System.out.printf(
            Locale.ROOT,
            "%-22s %7.1f ns/message (%.1f to %.1f)%n",
            result.getPrimaryResult().getLabel() + (mix == null ? "" : " " + mix),
            times.getPercentile(50),
            times.getMin(),
            times.getMax());
      }
    }
    return 0;
  }

  private Options createOptions(String textsFile) {
    return new OptionsBuilder()
        .include(StagesCommand.class.getPackageName() + ".*(" + pattern + ")")
        .param("textsFile", textsFile)
        .param("hasTags", Boolean.toString(hasTags))
        .mode(Mode.AverageTime)
        .timeUnit(TimeUnit.NANOSECONDS)
        .operationsPerInvocation(SampleBatches.MESSAGE_COUNT)
        .forks(forkCount)
        .warmupIterations(3)
        .warmupTime(TimeValue.milliseconds(500))
        .measurementIterations(5)
        .measurementTime(TimeValue.milliseconds(400))
        .jvmArgs("-Xms1g", "-Xmx1g")
        .verbosity(VerboseMode.SILENT)
        .shouldFailOnError(true)
        .build();
  }

  private void printSizes(String textsFile) {
    SampleBatches batches = new SampleBatches();
    batches.textsFile = textsFile;
    batches.hasTags = hasTags;
    batches.createBatches();
    SampleBatches.Batch batch = batches.getNextBatch();
    System.out.printf(
        Locale.ROOT,
        "Bytes per message: %d as JSON, %d encoded, %d compressed%n",
        computeMessageSize(List.of(batch.body())),
        computeMessageSize(batch.blocks()),
        computeMessageSize(batch.compressedBlocks()));
  }

  private static int computeMessageSize(List<byte[]> parts) {
    return parts.stream().mapToInt(part -> part.length).sum() / SampleBatches.MESSAGE_COUNT;
  }
}
