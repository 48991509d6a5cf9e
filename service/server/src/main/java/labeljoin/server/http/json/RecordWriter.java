package labeljoin.server.http.json;

import static labeljoin.server.http.json.JsonValues.writeAscii;
import static labeljoin.server.http.json.JsonValues.writeFloat32;
import static labeljoin.server.http.json.JsonValues.writeInteger;
import static labeljoin.server.http.json.JsonValues.writeString;
import static labeljoin.server.http.json.JsonValues.writeTime;

import labeljoin.core.ServiceException;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleRowReader;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;

/** Appends records, examples and label events as JSON objects. Missing features are omitted. */
public final class RecordWriter {
  private final PredictionRecord buffer;

  /** Each name as JSON, with the colon if it is a member's. */
  private final byte[][] featureNames;

  private final int[] callerIndexes;
  private final DerivedFeatureWriter derivedWriter;
  private final byte[][] windowNames;
  private final byte[][] sourceNames;

  public RecordWriter(PipelineConfig config, Schema schema) {
    buffer = new PredictionRecord(schema);
    featureNames =
        schema.features().stream()
            .map(feature -> JsonValues.encodeName(feature.name()))
            .toArray(byte[][]::new);
    callerIndexes = schema.listCallerIndexes();
    derivedWriter = new DerivedFeatureWriter(schema);
    windowNames =
        config.windows().stream()
            .map(window -> JsonValues.encodeString(window.name()))
            .toArray(byte[][]::new);
    sourceNames =
        config.labelSources().stream()
            .map(source -> JsonValues.encodeString(source.name()))
            .toArray(byte[][]::new);
  }

  public void writeRecord(ByteWriter output, byte[] encoded) {
    writeRecordMembers(output, decodeRecord(encoded));
    output.writeByte('}');
  }

  private PredictionRecord decodeRecord(byte[] encoded) {
    try {
      return buffer.decode(encoded);
    } catch (CorruptDataException e) {
      throw ServiceException.unavailable(
          "the scorer's schema is older than a stored record: " + e.getMessage());
    }
  }

  public void writeExample(ByteWriter output, Example example) {
    decodeRecord(example.record()).eventTime = example.eventTime();
    writeRecordMembers(output, buffer);
    finishExample(
        output, example.windowIndex(), example.outcome(), example.revision(), example.cut());
  }

  /** Appends the example that {@code rows} is at. Unlike the other methods, it is thread-safe. */
  public void writeExampleRow(ByteWriter output, ExampleRowReader rows) {
    if (rows.getRevision() == Example.DELETED_REVISION) {
      writeRecordKey(output, rows.getRecord());
      writeAscii(output, ",\"window\":");
      output.writeBytes(windowNames[rows.getWindowIndex()]);
      writeAscii(output, ",\"cut\":");
      writeInteger(output, rows.getCut());
      writeAscii(output, ",\"deleted\":true}");
      return;
    }
    writeRecordMembers(output, rows.getRecord());
    finishExample(
        output, rows.getWindowIndex(), rows.getOutcome(), rows.getRevision(), rows.getCut());
  }

  public void writeAliasConflict(ByteWriter output, AliasConflict conflict) {
    writeAscii(output, "{\"alias\":");
    writeString(output, conflict.alias());
    writeAscii(output, ",\"request_id\":");
    writeString(output, conflict.requestId());
    writeAscii(output, ",\"rejected_request_id\":");
    writeString(output, conflict.rejectedRequestId());
    writeAscii(output, ",\"cut\":");
    writeInteger(output, conflict.cut());
    output.writeByte('}');
  }

  public void writeLabel(ByteWriter output, LabelEvent event) {
    writeAscii(output, event.aliased() ? "{\"alias\":" : "{\"request_id\":");
    writeString(output, event.requestId());
    writeAscii(output, ",\"label_time\":");
    writeTime(output, event.labelTime());
    writeAscii(output, ",\"label\":");
    writeString(output, event.value().getPublicName());
    writeAscii(output, ",\"revision\":");
    writeInteger(output, event.revision());
    writeAscii(output, ",\"source\":");
    output.writeBytes(sourceNames[event.sourceIndex()]);
    writeAscii(output, ",\"partition\":");
    writeInteger(output, event.partition());
    if (event.labelId() != null) {
      writeAscii(output, ",\"label_id\":");
      writeString(output, event.labelId());
    }
    if (event.eventTime() != null) {
      writeAscii(output, ",\"event_time\":");
      writeTime(output, event.eventTime());
    }
    if (event.dateOnly()) {
      writeAscii(output, ",\"date_only\":true");
    }
    output.writeByte('}');
  }

  private void finishExample(
      ByteWriter output, int windowIndex, Outcome outcome, int revision, long cut) {
    writeAscii(output, ",\"window\":");
    output.writeBytes(windowNames[windowIndex]);
    writeAscii(output, ",\"label\":");
    writeInteger(output, outcome.label());
    writeAscii(output, ",\"label_source\":");
    if (outcome.sourceIndex() == Outcome.NO_SOURCE) {
      writeAscii(output, "null");
    } else {
      output.writeBytes(sourceNames[outcome.sourceIndex()]);
    }
    writeAscii(output, ",\"weight\":");
    writeInteger(output, outcome.weight());
    writeAscii(output, ",\"revision\":");
    writeInteger(output, revision);
    writeAscii(output, ",\"cut\":");
    writeInteger(output, cut);
    output.writeByte('}');
  }

  /** Appends the members of a decision to an open object, unless it is {@link Decisions#NONE}. */
  public static void writeDecision(ByteWriter output, float decision) {
    if (Decisions.isPresent(decision)) {
      writeAscii(
          output,
          Decisions.isApproval(decision)
              ? ",\"decision\":\"approve\""
              : ",\"decision\":\"decline\"");
      writeAscii(output, ",\"approve_probability\":");
      writeFloat32(output, Decisions.getApproveProbability(decision));
    }
  }

  /** Leaves the object open. */
  private static void writeRecordKey(ByteWriter output, PredictionRecord record) {
    writeAscii(output, "{\"request_id\":");
    writeString(output, record.requestId, 0, record.requestIdLength);
    writeAscii(output, ",\"event_time\":");
    writeTime(output, record.eventTime);
  }

  private void writeRecordMembers(ByteWriter output, PredictionRecord record) {
    writeRecordKey(output, record);
    writeAscii(output, ",\"merchant_id\":");
    writeString(output, record.merchantId, 0, record.merchantIdLength);
    writeAscii(output, ",\"attempt\":");
    writeInteger(output, record.attempt);
    writeAscii(output, ",\"model_version\":");
    writeInteger(output, record.modelVersion);
    writeAscii(output, ",\"score\":");
    writeFloat32(output, record.score);
    writeDecision(output, record.decision);
    writeAscii(output, ",\"features\":{");
    int start = output.getSize();
    for (int index : callerIndexes) {
      if (index < record.getFeatureCount() && record.isPresent(index)) {
        writeName(output, start, featureNames[index]);
        writeFeatureValue(output, record, index);
      }
    }
    output.writeByte('}');
    derivedWriter.writeMember(output, record);
  }

  /** {@code membersOffset} is where the members of the enclosing object start. */
  static void writeName(ByteWriter output, int membersOffset, byte[] name) {
    if (output.getSize() > membersOffset) {
      output.writeByte(',');
    }
    output.writeBytes(name);
  }

  static void writeFeatureValue(ByteWriter output, PredictionRecord record, int index) {
    long bits = record.getBits(index);
    switch (record.getType(index)) {
      case FLOAT32 -> writeFloat32(output, Float.intBitsToFloat((int) bits));
      case FLOAT64 -> JsonValues.writeFloat64(output, Double.longBitsToDouble(bits));
      case INT64 -> writeInteger(output, bits);
      case BOOL -> writeAscii(output, bits == 0 ? "false" : "true");
      case STRING ->
          writeString(
              output,
              record.getStringArray(),
              record.getStringOffset(index),
              record.getStringLength(index));
    }
  }
}
