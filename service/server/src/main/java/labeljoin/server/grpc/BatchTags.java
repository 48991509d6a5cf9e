package labeljoin.server.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.StringColumn;

/** The protobuf tags of the fields of a {@link PaymentBatch} that have one wire type. */
final class BatchTags {
  static final int BATCH_ID = PaymentBatch.BATCH_ID_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  static final int WAIT_ON_OVERLOAD =
      PaymentBatch.WAIT_ON_OVERLOAD_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  static final int RETURN_DERIVED_FEATURES =
      PaymentBatch.RETURN_DERIVED_FEATURES_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  static final int CALL_TAG = PaymentBatch.CALL_TAG_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  static final int RESEND_NUMBER = PaymentBatch.RESEND_NUMBER_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  static final int REQUEST_IDS =
      PaymentBatch.REQUEST_IDS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  static final int MERCHANT_IDS =
      PaymentBatch.MERCHANT_IDS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  static final int FEATURE = PaymentBatch.FEATURES_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  static final int IMPORTED_AGGREGATE =
      PaymentBatch.IMPORTED_AGGREGATES_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  static final int NAME = FeatureColumn.NAME_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  static final int MISSING = FeatureColumn.MISSING_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  static final int STRINGS =
      FeatureColumn.STRING_VALUES_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  static final int KIND = FeatureColumn.KIND_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  static final int DATA = StringColumn.DATA_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;

  private BatchTags() {}
}
