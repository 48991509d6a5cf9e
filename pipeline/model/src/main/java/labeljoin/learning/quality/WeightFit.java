package labeljoin.learning.quality;

import static labeljoin.learning.quality.DelayCorrection.REPLICATE_COUNT;

import java.util.Arrays;
import java.util.List;
import labeljoin.learning.quality.DelayCorrection.Fraud;
import org.jspecify.annotations.Nullable;

/**
 * The maturity weights of one stratum, {@code exp(coefficients · basis)}. Newton's method solves
 * {@code Σ basis (pseudoLabel - weight · censoredLabel) = 0} over the references, with a ridge
 * penalty that pulls the slopes to those of the next older stratum.
 */
final class WeightFit {
  /** In frauds. */
  private static final double PENALTY = 10;

  private static final double MAX_STEP = 0.5;
  private static final double TOLERANCE = 1e-3;
  private static final int MAX_ITERATION_COUNT = 40;

  private final double[] coefficients;

  /** It bounds the references' weights too, so that no single one makes the equations singular. */
  private final double maxWeight;

  /** By column and replicate. */
  private final double[][] deviations;

  WeightFit(
      List<Fraud> references,
      double[] censoredLabels,
      @Nullable WeightFit older,
      double maxWeight) {
    this.maxWeight = maxWeight;
    int size = references.getFirst().basis.length;
    double[] center = older == null ? new double[size] : older.coefficients;
    coefficients = center.clone();
    double[][] jacobian;
    double stepSize;
    int iterationCount = 0;
    do {
      jacobian = new double[size][size];
      double[][] step = new double[size][1];
      for (int column = 1; column < size; column++) {
        jacobian[column][column] = PENALTY;
        step[column][0] = PENALTY * (center[column] - coefficients[column]);
      }
      for (int index = 0; index < censoredLabels.length; index++) {
        Fraud fraud = references.get(index);
        double fitted = computeWeight(fraud.basis) * censoredLabels[index];
        for (int column = 0; column < size; column++) {
          step[column][0] += fraud.basis[column] * (fraud.pseudoLabel - fitted);
          addMultiple(jacobian[column], fraud.basis, fraud.basis[column] * fitted);
        }
      }
      solve(jacobian, step);
      stepSize = Arrays.stream(step).mapToDouble(row -> Math.abs(row[0])).max().orElseThrow();
      for (int column = 0; column < size; column++) {
        coefficients[column] += step[column][0] * Math.min(1, MAX_STEP / stepSize);
      }
    } while (stepSize > TOLERANCE && ++iterationCount < MAX_ITERATION_COUNT);
    deviations = sumResidualDeviations(references, censoredLabels, older);
    solve(jacobian, deviations);
  }

  double computeWeight(double[] basis) {
    double sum = 0;
    for (int column = 0; column < basis.length; column++) {
      sum += coefficients[column] * basis[column];
    }
    return Math.min(maxWeight, StrictMath.exp(sum));
  }

  /** Returns the deviations of the weight's logarithm. */
  double[] computeDeviations(double[] basis) {
    double[] result = new double[REPLICATE_COUNT];
    for (int column = 0; column < basis.length; column++) {
      addMultiple(result, deviations[column], basis[column]);
    }
    return result;
  }

  private double[][] sumResidualDeviations(
      List<Fraud> references, double[] censoredLabels, @Nullable WeightFit older) {
    double[][] sums = new double[coefficients.length][REPLICATE_COUNT];
    for (int column = 1; older != null && column < sums.length; column++) {
      addMultiple(sums[column], older.deviations[column], PENALTY);
    }
    double[] residuals = new double[REPLICATE_COUNT];
    for (int index = 0; index < censoredLabels.length; index++) {
      Fraud fraud = references.get(index);
      double fitted = computeWeight(fraud.basis) * censoredLabels[index];
      for (int replicate = 0; replicate < REPLICATE_COUNT; replicate++) {
        residuals[replicate] = fraud.deviations[replicate] - fraud.getSign(replicate) * fitted;
      }
      for (int column = 0; column < sums.length; column++) {
        addMultiple(sums[column], residuals, fraud.basis[column]);
      }
    }
    return sums;
  }

  /** Replaces {@code columns} with {@code matrix⁻¹ columns}. The matrix is positive definite. */
  private static void solve(double[][] matrix, double[][] columns) {
    double[][] rows = Arrays.stream(matrix).map(double[]::clone).toArray(double[][]::new);
    for (int pivot = 0; pivot < rows.length; pivot++) {
      for (int row = 0; row < rows.length; row++) {
        double factor = row == pivot ? 0 : -rows[row][pivot] / rows[pivot][pivot];
        addMultiple(rows[row], rows[pivot], factor);
        addMultiple(columns[row], columns[pivot], factor);
      }
    }
    for (int row = 0; row < rows.length; row++) {
      for (int index = 0; index < columns[row].length; index++) {
        columns[row][index] /= rows[row][row];
      }
    }
  }

  private static void addMultiple(double[] target, double[] source, double factor) {
    if (factor != 0) {
      for (int index = 0; index < target.length; index++) {
        target[index] += factor * source[index];
      }
    }
  }
}
