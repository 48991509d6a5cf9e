package labeljoin.server.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.ScoreBatch;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.node.api.RequestRules;

/**
 * Parses requests in bounded memory. Two bytes encode an empty submessage that takes about 50 on
 * the heap, so the size limit alone would let one request exhaust it. This counts the fields first.
 *
 * <p>gRPC reports any exception of a marshaller as {@code UNKNOWN}, which clients retry. The
 * marshaller therefore returns its refusal as the message, and a listener closes the call with it.
 */
final class BoundedParsing {
  /** Above what the largest valid request has, so that its own limit gives the clearer error. */
  private static final int MAX_FIELD_COUNT = 2 * RequestRules.MAX_LABELS_PER_BATCH;

  private BoundedParsing() {}

  /** Converts the bytes of a request. */
  private interface Decoder {
    Object decode(byte[] bytes) throws IOException;
  }

  /** {@code batchHandler} replaces the service's own handler of {@code ScoreBatches}. */
  @SuppressWarnings("unchecked") // The handlers are given only messages of their own type.
  static ServerServiceDefinition applyTo(
      ServerServiceDefinition service, ServerCallHandler<EncodedBatch, ScoreBatch> batchHandler) {
    List<ServerMethodDefinition<Object, Object>> methods =
        service.getMethods().stream()
            .map(method -> (ServerMethodDefinition<Object, Object>) method)
            .map(
                method ->
                    method
                            .getMethodDescriptor()
                            .getFullMethodName()
                            .equals(LabeljoinGrpc.getScoreBatchesMethod().getFullMethodName())
                        ? defineMethod(
                            method.getMethodDescriptor(),
                            EncodedBatch::readHeader,
                            (ServerCallHandler<Object, Object>)
                                (ServerCallHandler<?, ?>) batchHandler)
                        : applyToMethod(method))
            .toList();
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(service.getServiceDescriptor().getName())
            .setSchemaDescriptor(service.getServiceDescriptor().getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    ServerServiceDefinition.Builder bounded = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(bounded::addMethod);
    return bounded.build();
  }

  private static ServerMethodDefinition<Object, Object> applyToMethod(
      ServerMethodDefinition<Object, Object> method) {
    MethodDescriptor<Object, Object> descriptor = method.getMethodDescriptor();
    Object prototype =
        ((MethodDescriptor.PrototypeMarshaller<?>) descriptor.getRequestMarshaller())
            .getMessagePrototype();
    Parser<? extends Message> parser =
        DiscardUnknownFieldsParser.wrap(
            ((Message) Objects.requireNonNull(prototype)).getParserForType());
    return defineMethod(
        descriptor, bytes -> parseMessage(parser, bytes), method.getServerCallHandler());
  }

  /** The message refers to {@code bytes}. */
  static <T> T parseMessage(Parser<T> parser, byte[] bytes) throws IOException {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    input.enableAliasing(true);
    return parser.parseFrom(input);
  }

  static ServiceException refuseMalformed(IOException cause) {
    return ServiceException.invalid("the request is not a valid message: " + cause.getMessage());
  }

  private static ServerMethodDefinition<Object, Object> defineMethod(
      MethodDescriptor<Object, Object> descriptor,
      Decoder decoder,
      ServerCallHandler<Object, Object> handler) {
    return ServerMethodDefinition.create(
        descriptor.toBuilder(new RequestMarshaller(decoder), descriptor.getResponseMarshaller())
            .build(),
        (call, headers) -> new RefusalListener(call, handler.startCall(call, headers)));
  }

  private record RequestMarshaller(Decoder decoder) implements MethodDescriptor.Marshaller<Object> {
    @Override
    public InputStream stream(Object message) {
      throw new UnsupportedOperationException("a server does not send requests");
    }

    /** Returns a message or a {@link ServiceException}. */
    @Override
    public Object parse(InputStream stream) {
      try {
        byte[] bytes = readBytes(stream);
        if (hasTooManyFields(bytes)) {
          return new ServiceException(
              ErrorCode.TOO_LARGE, "the request has more than " + MAX_FIELD_COUNT + " fields");
        }
        return decoder.decode(bytes);
      } catch (StatusRuntimeException e) {
        // Decompression has reached the size limit or the budget.
        boolean tooLarge = e.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED;
        return new ServiceException(
            tooLarge ? ErrorCode.TOO_LARGE : ErrorCode.UNAVAILABLE,
            String.valueOf(e.getStatus().getDescription()));
      } catch (IOException e) {
        return refuseMalformed(e);
      }
    }

    private static byte[] readBytes(InputStream stream) throws IOException {
      if (!(stream instanceof KnownLength)) {
        return stream.readAllBytes();
      }
      byte[] bytes = new byte[stream.available()];
      new DataInputStream(stream).readFully(bytes);
      return bytes;
    }

    private static boolean hasTooManyFields(byte[] bytes) throws IOException {
      if (bytes.length <= 2 * MAX_FIELD_COUNT) {
        return false;
      }
      CodedInputStream input = CodedInputStream.newInstance(bytes);
      for (int count = 0; count < MAX_FIELD_COUNT && !input.isAtEnd(); count++) {
        input.skipField(input.readTag());
      }
      return !input.isAtEnd();
    }
  }

  private static final class RefusalListener extends SimpleForwardingServerCallListener<Object> {
    private final ServerCall<Object, Object> call;
    private boolean refused;

    RefusalListener(ServerCall<Object, Object> call, ServerCall.Listener<Object> next) {
      super(next);
      this.call = call;
    }

    @Override
    public void onMessage(Object message) {
      if (refused) {
        return;
      }
      if (message instanceof ServiceException refusal) {
        refused = true;
        super.onCancel();
        call.close(GrpcErrors.toStatus(refusal), new Metadata());
      } else {
        super.onMessage(message);
      }
    }

    @Override
    public void onHalfClose() {
      if (!refused) {
        super.onHalfClose();
      }
    }
  }
}
