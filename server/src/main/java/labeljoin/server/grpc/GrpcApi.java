package labeljoin.server.grpc;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.grpc.stub.ServerCalls;
import io.netty.channel.ChannelOption;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.node.api.RequestRules;
import labeljoin.server.ServerResources;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.api.ScoringLanes;
import labeljoin.server.security.TlsFiles;
import org.jspecify.annotations.Nullable;

/** Starts a scorer's gRPC server, on the event loops that also serve HTTP. */
public final class GrpcApi {
  private static final int MAX_CALLS_PER_CONNECTION = 1024;

  /** A fixed window avoids the ping that gRPC's tuning adds to each round trip. */
  private static final int FLOW_CONTROL_WINDOW_BYTES = 2 << 20;

  private static final Set<String> SCORING_METHODS =
      Set.of(
          LabeljoinGrpc.getScoreMethod().getFullMethodName(),
          LabeljoinGrpc.getScoreBatchesMethod().getFullMethodName());

  private GrpcApi() {}

  /**
   * Binds to {@code address}.
   *
   * @param requestTimeout that of a small HTTP request; a message of any size gets three times it
   * @param workers runs each call other than scoring; its tasks block
   */
  public static Server start(
      ScorerApi api,
      ScoringLanes lanes,
      ServerResources resources,
      Class<? extends ServerChannel> channelType,
      SocketAddress address,
      Duration requestTimeout,
      Executor workers) {
    long memoryBytes = api.services.context().getMemoryBytes();
    MessageBudget budget =
        new MessageBudget(memoryBytes, requestTimeout.multipliedBy(3), resources.clientThreads());
    LabeljoinService service = new LabeljoinService(api, lanes, workers);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .channelFactory(() -> createListener(channelType, memoryBytes))
            .bossEventLoopGroup(resources.clientThreads())
            .workerEventLoopGroup(resources.clientThreads())
            .withChildOption(ChannelOption.SO_KEEPALIVE, null) // HTTP/2 pings detect a dead client.
            .directExecutor()
            .callExecutor(selectExecutor(workers))
            .maxInboundMessageSize(RequestRules.MAX_BODY_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .keepAliveTime(1, TimeUnit.MINUTES)
            .permitKeepAliveTime(5, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .maxConnectionIdle(10, TimeUnit.MINUTES)
            .addStreamTracerFactory(budget)
            .intercept(budget)
            .intercept(new TokenInterceptor(resources.authorizer()))
            .addService(
                BoundedParsing.applyTo(
                    service.bindService(),
                    ServerCalls.asyncBidiStreamingCall(service::scoreEncodedBatches)))
            .addService(ProtoReflectionServiceV1.newInstance());
    try {
      TlsFiles tls = resources.tls();
      if (tls != null) {
        builder.sslContext(
            GrpcSslContexts.forServer(tls.certificate().toFile(), tls.privateKey().toFile())
                .build());
      }
      return builder.build().start();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen for gRPC on " + address, e);
    }
  }

  static boolean isScoringMethod(String fullMethodName) {
    return SCORING_METHODS.contains(fullMethodName);
  }

  /** Each connection may buffer one flow-control window, so their number follows the memory. */
  private static ServerChannel createListener(
      Class<? extends ServerChannel> channelType, long memoryBytes) {
    ServerChannel listener = new ReflectiveChannelFactory<>(channelType).newChannel();
    listener
        .pipeline()
        .addLast(
            new ConnectionLimit(Math.clamp(memoryBytes / FLOW_CONTROL_WINDOW_BYTES, 256, 8192)));
    return listener;
  }

  private static ServerCallExecutorSupplier selectExecutor(Executor workers) {
    return new ServerCallExecutorSupplier() {
      @Override
      public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
        // Null keeps the call on its connection's event loop.
        return isScoringMethod(call.getMethodDescriptor().getFullMethodName()) ? null : workers;
      }
    };
  }
}
