package labeljoin.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Membership;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.format.Codec;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.node.backup.BackupProtocol;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.security.Authorizer;
import labeljoin.storage.ArchiveListing;
import labeljoin.storage.FileTransfer;

/**
 * The calls of {@code labeljoin backup}. Their bodies are the records of {@link BackupProtocol}.
 */
final class BackupRoutes {
  private static final long TIMEOUT_MILLIS = 5000;
  private static final long PROBE_TIMEOUT_MILLIS = 500;
  private static final int ATTEMPTS_PER_NODE = 3;

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;

  BackupRoutes(ScorerApi api) {
    context = api.services.context();
    state = api.services.state();
    loop = context.createLoop(Loop.BACKUP);
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(
            HttpMethod.POST,
            "/v1/admin/backup/{call}",
            Authorizer.ADMIN,
            request -> Reply.createBytes("application/cbor", Codec.encode(handleCall(request)))));
  }

  private Object handleCall(Request request) {
    ClusterSpec cluster = context.getCluster();
    return switch (request.getPathString("call")) {
      case "constants" ->
          new BackupProtocol.Constants(
              cluster.clusterId(),
              cluster.idHashKey(),
              cluster.clockAnchorWallMillis(),
              cluster.configYaml(),
              cluster.restorePoint(),
              state.getConfig(context).retentionMillis());
      case "update" -> callController(BackupProtocol.UPDATE, request);
      case "snapshot" -> callController(BackupProtocol.READ_SNAPSHOT, request);
      case "file" -> readFile(decodeBody(request, BackupProtocol.FileRead.class));
      default ->
          throw new ServiceException(
              ErrorCode.NOT_FOUND, "call must be constants, update, snapshot or file");
    };
  }

  private <Q, R> R callController(Endpoint<Q, R> endpoint, Request request) {
    return Blocking.await(
        state.callController(
            endpoint, decodeBody(request, endpoint.requestType()), TIMEOUT_MILLIS, loop));
  }

  private BackupProtocol.Piece readFile(BackupProtocol.FileRead read) {
    if (!List.of(JoinBackup.DIRECTORY, ArchiveListing.DIRECTORY).contains(read.directory())) {
      throw ServiceException.invalid(
          "directory must be " + JoinBackup.DIRECTORY + " or " + ArchiveListing.DIRECTORY);
    } else if (read.position() < 0 || read.position() >= read.file().size()) {
      throw ServiceException.invalid(
          "position "
              + read.position()
              + " is outside the file of "
              + read.file().size()
              + " bytes");
    }
    FileTransfer transfer = new FileTransfer(context, loop, read.directory(), TIMEOUT_MILLIS);
    List<Membership.Member> sources =
        state.getMembership().members().stream()
            .filter(member -> read.nodeIds().contains(member.spec().id()))
            .sorted(Comparator.comparing(member -> !member.up()))
            .toList();
    String lastError = "none is a member";
    ErrorCode errorCode = ErrorCode.NOT_FOUND;
    for (int attempt = 0; attempt < ATTEMPTS_PER_NODE * sources.size(); attempt++) {
      Membership.Member source = sources.get(attempt % sources.size());
      try {
        return new BackupProtocol.Piece(
            Blocking.await(transfer.readPiece(source.spec().id(), read.file(), read.position())));
      } catch (ServiceException failure) {
        lastError = failure.getMessage();
        if (attempt == sources.size() - 1 && sources.stream().anyMatch(this::hasBrokenLink)) {
          // The command then asks another scorer, and keeps its snapshot.
          errorCode = ErrorCode.UNAVAILABLE;
          break;
        }
        Blocking.sleepNanos(
            TimeUnit.MILLISECONDS.toNanos(RetryPolicy.CALL.getDelayMillis(attempt + 1)));
      }
    }
    throw new ServiceException(
        errorCode,
        "cannot read "
            + read.file().name()
            + " from the nodes "
            + read.nodeIds()
            + ": "
            + lastError);
  }

  /** Returns whether the controller reaches {@code member}, and this node does not. */
  private boolean hasBrokenLink(Membership.Member member) {
    return member.up()
        && Blocking.await(
            context
                .getNetwork()
                .call(
                    member.spec().id(),
                    AgentProtocol.PROBE,
                    Endpoint.Empty.INSTANCE,
                    PROBE_TIMEOUT_MILLIS,
                    loop)
                .handle((_, failure) -> failure != null));
  }

  private static <T> T decodeBody(Request request, Class<T> type) {
    try {
      return Codec.decode(request.body.toByteArray(), type);
    } catch (CorruptDataException e) {
      throw ServiceException.invalid(
          "the body is no " + type.getSimpleName() + " of `labeljoin backup`");
    }
  }
}
