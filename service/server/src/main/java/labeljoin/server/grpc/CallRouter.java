package labeljoin.server.grpc;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.function.Supplier;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/** Authenticates the calls of one connection, and starts them. Used on its event loop. */
final class CallRouter {
  private static final AsciiString SCORE_PATH = getPath(LabeljoinGrpc.getScoreMethod());
  private static final AsciiString BATCHES_PATH = getPath(LabeljoinGrpc.getScoreBatchesMethod());
  private static final AsciiString IMPORT_PATH = getPath(LabeljoinGrpc.getImportPaymentsMethod());
  private static final String HEALTH_PATH_PREFIX = "/" + HealthGrpc.SERVICE_NAME + "/";
  private static final AsciiString CONTENT_TYPE = AsciiString.cached("application/grpc");

  private final Authorizer authorizer;
  private final Supplier<ScoringCalls> scoringOfLoop;
  private final ImportCalls imports;
  private final WorkerCalls workerCalls;
  private ScoringCalls scoring;

  /** The last call's, since hashing a token would cost as much as decoding a payment. */
  private @Nullable CharSequence authorization;

  private Authorizer.@Nullable Grant grant;

  /** Those of the last call if it was one of {@code Score}, which the next one usually repeats. */
  private @Nullable CallHeaders scoreHeaders;

  CallRouter(
      Authorizer authorizer,
      Supplier<ScoringCalls> scoringOfLoop,
      ImportCalls imports,
      WorkerCalls workerCalls) {
    this.imports = imports;
    this.authorizer = authorizer;
    this.scoringOfLoop = scoringOfLoop;
    scoring = scoringOfLoop.get();
    this.workerCalls = workerCalls;
  }

  /** Takes the scoring calls of the connection's new event loop, and returns them. */
  ScoringCalls bindToLoop() {
    scoring = scoringOfLoop.get();
    return scoring;
  }

  /** Gives {@code stream} its call, or closes it. */
  @SuppressWarnings("ReferenceEquality") // The decoder returns one object while its fields repeat.
  void startCall(GrpcStream stream, CallHeaders headers) {
    try {
      if (headers == scoreHeaders && grant != null && !grant.isRevoked()) {
        scoring.startScore(stream, grant);
      } else {
        scoreHeaders = null;
        routeCall(stream, headers);
      }
    } catch (RuntimeException failure) {
      stream.close(GrpcErrors.toStatus(failure));
    }
  }

  private void routeCall(GrpcStream stream, CallHeaders headers) {
    if (!isGrpcContentType(headers.contentType())) {
      stream.refuseRequest(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
          "this port serves gRPC, whose content type is application/grpc; the HTTP API has the port before it");
      return;
    }
    if (!HttpMethod.POST.asciiName().contentEquals(headers.method())) {
      stream.refuseRequest(HttpResponseStatus.METHOD_NOT_ALLOWED, "a gRPC call is a POST");
      return;
    }
    CharSequence encoding = headers.encoding();
    if (encoding != null
        && !HttpHeaderValues.GZIP.contentEquals(encoding)
        && !HttpHeaderValues.IDENTITY.contentEquals(encoding)) {
      stream.close(
          Status.UNIMPLEMENTED.withDescription(
              "grpc-encoding must be gzip or identity, not " + encoding));
      return;
    }
    CharSequence path = headers.path();
    if (SCORE_PATH.contentEquals(path)) {
      scoring.startScore(stream, authenticate(headers.authorization()));
      scoreHeaders = headers;
    } else if (BATCHES_PATH.contentEquals(path)) {
      scoring.startBatches(stream, authenticate(headers.authorization()));
    } else if (IMPORT_PATH.contentEquals(path)) {
      imports.startCall(stream, authenticate(headers.authorization()));
    } else if (String.valueOf(path).startsWith(HEALTH_PATH_PREFIX)) {
      workerCalls.startPublicCall(stream, String.valueOf(path));
    } else {
      workerCalls.startCall(stream, String.valueOf(path), authenticate(headers.authorization()));
    }
  }

  /** A subtype or parameters may follow, but application/grpc-web is another protocol. */
  private static boolean isGrpcContentType(@Nullable CharSequence type) {
    int length = CONTENT_TYPE.length();
    return type != null
        && AsciiString.regionMatchesAscii(type, /* ignoreCase= */ true, 0, CONTENT_TYPE, 0, length)
        && (type.length() == length || "+; ".indexOf(type.charAt(length)) >= 0);
  }

  private Authorizer.Grant authenticate(@Nullable CharSequence header) {
    if (grant == null || !AsciiString.contentEquals(header, authorization) || grant.isRevoked()) {
      grant = authorizer.authenticate(header == null ? null : header.toString());
      authorization = header;
    }
    return grant;
  }

  private static AsciiString getPath(MethodDescriptor<?, ?> method) {
    return AsciiString.cached("/" + method.getFullMethodName());
  }
}
