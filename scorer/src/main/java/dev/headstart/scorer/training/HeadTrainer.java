package dev.headstart.scorer.training;

import static dev.headstart.scorer.minilm.FeatureExtractor.EMBEDDING_FEATURE_COUNT;
import static dev.headstart.scorer.minilm.FeatureExtractor.FEATURE_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.scorer.ClassPathResources;
import dev.headstart.scorer.minilm.FeatureExtractor;
import dev.headstart.scorer.minilm.LinearHead;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;

/**
 * Trains the {@code minilm} head on a file of rated texts plus the bundled football texts. The
 * shipped head used tweets_GroundTruth.txt by C. J. Hutto and Eric Gilbert (cjhutto/vaderSentiment,
 * MIT licence).
 *
 * <p>The split is fixed. Row indexes that are 0 modulo 5 are held out and never fitted. Those that
 * are 1 modulo 5 select the ridge penalty, and then join the rest for the final fit.
 */
public final class HeadTrainer {
  private static final String FOOTBALL_RESOURCE_NAME =
      "/dev/headstart/scorer/training/football-texts.tsv";
  private static final double[] PENALTIES = {0.1, 0.3, 1, 3, 10, 30, 100};
  private static final int MIN_ROW_COUNT = 10;

  private final Dataset general;
  private final Dataset football;

  HeadTrainer(List<LabelledText> rows) {
    if (rows.size() < MIN_ROW_COUNT) {
      throw new IllegalArgumentException(
          "the data file has " + rows.size() + " rows, expected at least " + MIN_ROW_COUNT);
    }
    String footballRows = new String(ClassPathResources.readBytes(FOOTBALL_RESOURCE_NAME), UTF_8);
    try (FeatureExtractor extractor = new FeatureExtractor(FeatureExtractor.DEFAULT_MAX_TOKENS)) {
      general = createDataset(extractor, rows);
      football = createDataset(extractor, LabelledText.parseRows(footballRows));
    }
  }

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: HeadTrainer DATA_FILE OUTPUT_FILE");
      System.exit(2);
    }
    try {
      List<LabelledText> rows = LabelledText.parseRows(Files.readString(Path.of(arguments[0])));
      LinearHead head = new HeadTrainer(rows).trainHead(System.out);
      Files.writeString(Path.of(arguments[1]), head.formatText());
    } catch (IOException | IllegalArgumentException e) {
      System.err.println("cannot train on " + arguments[0] + ": " + e);
      System.exit(2);
    }
  }

  /** Prints the held-out accuracy of each feature set, and returns the head that uses both. */
  LinearHead trainHead(PrintStream report) {
    report.println("features   penalty  held_out_r  football_held_out_r");
    fitColumns("embedding", 0, EMBEDDING_FEATURE_COUNT, report);
    fitColumns("lexicon", EMBEDDING_FEATURE_COUNT, FEATURE_COUNT, report);
    return fitColumns("both", 0, FEATURE_COUNT, report);
  }

  private LinearHead fitColumns(String name, int fromColumn, int toColumn, PrintStream report) {
    Dataset training = selectRows(row -> !isHeldOut(row) && !isValidation(row));
    Dataset validation = selectRows(HeadTrainer::isValidation);
    double bestPenalty = PENALTIES[0];
    double bestCorrelation = -1;
    for (double penalty : PENALTIES) {
      double correlation =
          validation.computeCorrelation(training.fitRidge(fromColumn, toColumn, penalty));
      if (correlation > bestCorrelation) {
        bestCorrelation = correlation;
        bestPenalty = penalty;
      }
    }
    LinearHead head =
        selectRows(row -> !isHeldOut(row)).fitRidge(fromColumn, toColumn, bestPenalty);
    report.printf(
        Locale.ROOT,
        "%-10s %7.1f %11.3f %20.3f%n",
        name,
        bestPenalty,
        general.selectRows(HeadTrainer::isHeldOut).computeCorrelation(head),
        football.selectRows(HeadTrainer::isHeldOut).computeCorrelation(head));
    return head;
  }

  private static boolean isHeldOut(int row) {
    return row % 5 == 0;
  }

  private static boolean isValidation(int row) {
    return row % 5 == 1;
  }

  private Dataset selectRows(IntPredicate rowFilter) {
    return general.selectRows(rowFilter).appendRows(football.selectRows(rowFilter));
  }

  private static Dataset createDataset(FeatureExtractor extractor, List<LabelledText> rows) {
    return new Dataset(
        List.of(extractor.extractFeatures(rows.stream().map(LabelledText::text).toList())),
        rows.stream().map(LabelledText::score).toList());
  }
}
