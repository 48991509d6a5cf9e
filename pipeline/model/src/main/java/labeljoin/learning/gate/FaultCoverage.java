package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;
import org.jspecify.annotations.Nullable;

/**
 * Recent payments, divided by whether a source with a finding reports their merchant. The fault
 * changes no label of an omitted merchant, so the factor that repairs the others would skew it.
 *
 * @param omittedRows by merchant id
 * @param computeRate returns the fraud rate that the label counts support for some rows
 */
record FaultCoverage(
    List<RecordSample.Row> coveredRows,
    Map<String, List<RecordSample.Row>> omittedRows,
    ToDoubleFunction<List<RecordSample.Row>> computeRate) {
  /**
   * Returns null if no merchant of {@code rows} is omitted, or too few rows are covered.
   *
   * @param omittedIds for each source with a finding, the merchants that it omits
   */
  static @Nullable FaultCoverage create(
      List<List<String>> omittedIds,
      List<RecordSample.Row> rows,
      Schema schema,
      ToDoubleFunction<List<RecordSample.Row>> computeRate) {
    List<RecordSample.Row> coveredRows = new ArrayList<>();
    Map<String, List<RecordSample.Row>> omittedRows = new TreeMap<>();
    PredictionRecord record = new PredictionRecord(schema);
    for (RecordSample.Row row : omittedIds.isEmpty() ? List.<RecordSample.Row>of() : rows) {
      String id = TrafficMix.getMerchantId(record.decodeHeader(row.record()));
      if (omittedIds.stream().allMatch(ids -> ids.contains(id))) {
        omittedRows.computeIfAbsent(id, _ -> new ArrayList<>()).add(row);
      } else {
        coveredRows.add(row);
      }
    }
    return omittedRows.isEmpty() || coveredRows.size() < LevelGuard.MIN_ROW_COUNT
        ? null
        : new FaultCoverage(coveredRows, omittedRows, computeRate);
  }

  /**
   * Returns {@code candidate} with each omitted merchant as far off as the covered payments, so
   * that one factor repairs all. The learner may have moved that merchant with the others. So its
   * own counts decide, between no correction and that of the others, which lets an attack on it
   * pass.
   */
  RoundResult.Candidate offsetOmittedMerchants(RoundResult.Candidate candidate, Schema schema) {
    Model model = Artifacts.load(candidate.artifact(), List.of());
    ToDoubleFunction<List<RecordSample.Row>> findShift =
        rows ->
            StrictMath.log(
                new LevelMove(null, model, rows, schema)
                    .findMeanFactor(computeRate.applyAsDouble(rows)));
    double coveredShift = findShift.applyAsDouble(coveredRows);
    int rowCount = coveredRows.size() + omittedRows.values().stream().mapToInt(List::size).sum();
    Forest forest = Artifacts.readForest(candidate.artifact());
    PredictionRecord record = new PredictionRecord(schema);
    for (List<RecordSample.Row> rows : omittedRows.values()) {
      double offset =
          Math.clamp(
                  findShift.applyAsDouble(rows),
                  Math.min(0, coveredShift),
                  Math.max(0, coveredShift))
              - coveredShift;
      if (Math.abs(offset) > StrictMath.log(Discrepancy.MIN_FACTOR)) {
        forest =
            forest.withMerchantOffset(
                Input.hashMerchant(record.decodeHeader(rows.getFirst().record())),
                (float) offset,
                (float) rows.size() / rowCount);
      }
    }
    return new RoundResult.Candidate(
        Artifacts.encode(
            forest, candidate.tables().stream().map(RoundResult.Table::sha256).toList()),
        candidate.tables());
  }
}
