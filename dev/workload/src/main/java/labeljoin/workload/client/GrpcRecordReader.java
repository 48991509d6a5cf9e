package labeljoin.workload.client;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.util.List;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.client.LabeljoinClient;
import labeljoin.workload.api.RecordReader;
import labeljoin.workload.api.ScoreReply;

/** Reads records by column, over gRPC. */
public record GrpcRecordReader(LabeljoinClient client, int aggregateCount) implements RecordReader {
  @Override
  public void readRecords(long cut, long fromTime, long toTime, RecordConsumer consumer) {
    ExamplesRequest request =
        ExamplesRequest.newBuilder()
            .setAllPredictions(true)
            .setCut(cut)
            .setFromTimeMs(fromTime)
            .setToTimeMs(toTime)
            .setOmitFeatures(aggregateCount == 0)
            .build();
    ResumableStream.read(
        stream -> {
          try {
            client.readExamples(request).forEachRemaining(b -> deliverRows(b, stream, consumer));
          } catch (StatusRuntimeException e) {
            throw GrpcScoreClient.toClusterException(e.getStatus().getCode(), e);
          }
        });
  }

  private void deliverRows(ExampleBatch batch, ResumableStream stream, RecordConsumer consumer) {
    PaymentBatch payments = batch.getPayments();
    List<FeatureColumn> derived = batch.getDerivedFeaturesList();
    double[] aggregates = new double[aggregateCount];
    ByteString ids = payments.getRequestIds().getData();
    for (int row = 0, offset = 0; row < payments.getEventTimesMsCount(); row++) {
      int length = payments.getRequestIds().getLengths(row);
      String requestId = ids.substring(offset, offset + length).toStringUtf8();
      offset += length;
      for (int index = 0; index < aggregateCount; index++) {
        aggregates[index] = getNumber(derived.get(derived.size() - aggregateCount + index), row);
      }
      if (stream.isNew(requestId, payments.getEventTimesMs(row))) {
        ScoreReply reply = new ScoreReply(batch.getScores(row), batch.getModelVersions(row));
        consumer.accept(requestId, payments.getEventTimesMs(row), reply, aggregates);
      }
    }
  }

  private static double getNumber(FeatureColumn column, int row) {
    ByteString missing = column.getMissing();
    if (row / Byte.SIZE < missing.size()
        && (missing.byteAt(row / Byte.SIZE) & (1 << (row % Byte.SIZE))) != 0) {
      return Double.NaN;
    }
    return switch (column.getKind()) {
      case FEATURE_KIND_INT64 -> (double) column.getInt64Values(row);
      case FEATURE_KIND_FLOAT64 -> column.getFloat64Values(row);
      default -> column.getFloat32Values(row);
    };
  }
}
