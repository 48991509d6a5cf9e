package labeljoin.learning.model;

import java.util.List;
import java.util.stream.IntStream;

/** Gauss-Legendre quadrature on [0, 1]: n points integrate a polynomial of degree below 2n. */
final class GaussLegendre {
  record Point(double position, double weight) {}

  private static final int NEWTON_STEP_COUNT = 6;

  private GaussLegendre() {}

  static List<Point> computePoints(int pointCount) {
    return IntStream.range(0, pointCount)
        .mapToObj(index -> computePoint(index, pointCount))
        .toList();
  }

  /** Finds root {@code index} of the Legendre polynomial of {@code degree}. */
  private static Point computePoint(int index, int degree) {
    double root = StrictMath.cos(Math.PI * (index + 0.75) / (degree + 0.5));
    double derivative = 0;
    for (int step = 0; step < NEWTON_STEP_COUNT; step++) {
      double previous = 1;
      double value = root;
      for (int order = 2; order <= degree; order++) {
        double next = ((2 * order - 1) * root * value - (order - 1) * previous) / order;
        previous = value;
        value = next;
      }
      derivative = degree * (root * value - previous) / (root * root - 1);
      root -= value / derivative;
    }
    return new Point((1 + root) / 2, 1 / ((1 - root * root) * derivative * derivative));
  }
}
