package labeljoin.server.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import labeljoin.api.v1.PaymentBatch;

/**
 * A {@link PaymentBatch} of which only the fields that admission needs have been read. Parsing the
 * columns would be most of the cost of a refusal.
 */
record EncodedBatch(byte[] bytes, long batchId, boolean waitOnOverload) {
  private static final int BATCH_ID_TAG =
      PaymentBatch.BATCH_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
  private static final int WAIT_TAG =
      PaymentBatch.WAIT_ON_OVERLOAD_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

  static EncodedBatch readHeader(byte[] bytes) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    long batchId = 0;
    boolean waitOnOverload = false;
    while (!input.isAtEnd()) {
      int tag = input.readTag();
      switch (tag) {
        case BATCH_ID_TAG -> batchId = input.readUInt64();
        case WAIT_TAG -> waitOnOverload = input.readBool();
        default -> input.skipField(tag);
      }
    }
    return new EncodedBatch(bytes, batchId, waitOnOverload);
  }
}
