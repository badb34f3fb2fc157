package dev.headstart.scorer.training;

import dev.headstart.scorer.minilm.LinearHead;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.linear.BlockRealMatrix;
import org.apache.commons.math3.linear.CholeskyDecomposition;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.stat.correlation.PearsonsCorrelation;

/** Feature rows and their expected scores, with ridge regression over them. */
record Dataset(List<float[]> features, List<Double> scores) {
  Dataset selectRows(IntPredicate rowFilter) {
    List<Integer> rows = IntStream.range(0, scores.size()).filter(rowFilter).boxed().toList();
    return new Dataset(
        rows.stream().map(features::get).toList(), rows.stream().map(scores::get).toList());
  }

  Dataset appendRows(Dataset other) {
    return new Dataset(
        Stream.concat(features.stream(), other.features.stream()).toList(),
        Stream.concat(scores.stream(), other.scores.stream()).toList());
  }

  /** Solves (X'X + penalty I) w = X'y over columns [fromColumn, toColumn); other weights are 0. */
  LinearHead fitRidge(int fromColumn, int toColumn, double penalty) {
    int columnCount = toColumn - fromColumn;
    RealMatrix design = new BlockRealMatrix(features.size(), columnCount);
    for (int row = 0; row < features.size(); row++) {
      for (int column = 0; column < columnCount; column++) {
        design.setEntry(row, column, features.get(row)[fromColumn + column]);
      }
    }
    RealMatrix gram = design.transpose().multiply(design);
    for (int column = 0; column < columnCount; column++) {
      gram.addToEntry(column, column, penalty);
    }
    double[] solution =
        new CholeskyDecomposition(gram)
            .getSolver()
            .solve(MatrixUtils.createRealVector(design.preMultiply(toScoreArray())))
            .toArray();
    double[] weights = new double[features.get(0).length];
    System.arraycopy(solution, 0, weights, fromColumn, columnCount);
    return new LinearHead(weights);
  }

  /** Returns Pearson's r between the predictions of {@code head} and the expected scores. */
  double computeCorrelation(LinearHead head) {
    return new PearsonsCorrelation()
        .correlation(features.stream().mapToDouble(head::predictScore).toArray(), toScoreArray());
  }

  private double[] toScoreArray() {
    return scores.stream().mapToDouble(Double::doubleValue).toArray();
  }
}
