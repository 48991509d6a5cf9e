package labeljoin.server.grpc;

import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.InternalServer;
import io.grpc.Server;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import labeljoin.core.ServiceException;
import labeljoin.scoring.MemoryPool;
import labeljoin.server.security.Authorizer;

/**
 * Runs the calls other than scoring, which may block, through grpc-java's generated handlers. It is
 * a {@link Server} only in that the reflection service lists the services of one. Thread-safe.
 */
final class WorkerCalls extends Server {
  private static final Context.Key<Authorizer.Grant> GRANT = Context.key("grant");

  private final List<ServerServiceDefinition> services;
  private final Map<String, ServerMethodDefinition<?, ?>> methodsByPath = new HashMap<>();
  private final MemoryPool memory;
  private final Executor workers;

  WorkerCalls(List<ServerServiceDefinition> services, MemoryPool memory, Executor workers) {
    this.services = services;
    this.memory = memory;
    this.workers = workers;
    for (ServerServiceDefinition service : services) {
      service
          .getMethods()
          .forEach(
              method ->
                  methodsByPath.put(
                      "/" + method.getMethodDescriptor().getFullMethodName(), method));
    }
  }

  /** Returns the grant of the current call. */
  static Authorizer.Grant getGrant() {
    return GRANT.get();
  }

  /** Throws unless the current call's token has {@code scope}. */
  static void checkScope(String scope) {
    GRANT.get().check(scope);
  }

  /** Call it on the event loop of {@code stream}. */
  void startCall(GrpcStream stream, String path, Authorizer.Grant grant) {
    startCall(stream, path, Context.ROOT.withValue(GRANT, grant), memory.otherInput);
  }

  /** Starts a call that needs no token, and so may not take the memory of the others. */
  void startPublicCall(GrpcStream stream, String path) {
    startCall(stream, path, Context.ROOT, memory.publicInput);
  }

  @SuppressWarnings(
      "unchecked") // Every method takes and returns protobuf messages of its own types.
  private void startCall(
      GrpcStream stream, String path, Context context, MemoryPool.Account account) {
    var method = (ServerMethodDefinition<Message, Message>) methodsByPath.get(path);
    if (method == null) {
      stream.close(
          Status.UNIMPLEMENTED.withDescription(
              "the method " + ServiceException.quoteName(path) + " is unknown"));
      return;
    }
    stream.setCall(
        new WorkerCall(
            stream,
            method,
            account,
            context.withValue(InternalServer.SERVER_CONTEXT_KEY, this).withCancellation(),
            workers),
        account);
  }

  @Override
  public List<ServerServiceDefinition> getServices() {
    return services;
  }

  @Override
  public List<ServerServiceDefinition> getImmutableServices() {
    return services;
  }

  @Override
  public Server start() {
    return this;
  }

  @Override
  public Server shutdown() {
    return this;
  }

  @Override
  public Server shutdownNow() {
    return this;
  }

  @Override
  public boolean isShutdown() {
    return false;
  }

  @Override
  public boolean isTerminated() {
    return false;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return false;
  }

  @Override
  public void awaitTermination() {}
}
