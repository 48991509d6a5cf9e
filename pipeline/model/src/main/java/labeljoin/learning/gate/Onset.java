package labeljoin.learning.gate;

/**
 * The start of a change in a source's labels.
 *
 * @param byReportDay whether it concerns every label from {@code day} on, as a loss does, rather
 *     than the labels of the payments from {@code day} on, as a change of fraud does
 */
record Onset(boolean byReportDay, int day) {
  boolean containsCell(Triangle.Cell cell) {
    return (byReportDay ? cell.reportDay : cell.eventDay) >= day;
  }
}
