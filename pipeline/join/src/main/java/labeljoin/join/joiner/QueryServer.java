package labeljoin.join.joiner;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.format.Codec;
import labeljoin.core.join.JoinReader;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Futures;
import labeljoin.core.runtime.Network;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.query.QueryProtocol;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.block.BlockReads;

/**
 * Passes each {@link QueryProtocol} request to the stores of its ranges, which answer in parallel.
 */
final class QueryServer {
  private final OwnedPartitions partitions;
  private final ClusterState state;

  QueryServer(OwnedPartitions partitions, ClusterState state) {
    this.state = state;
    this.partitions = partitions;
  }

  /** Serves on {@code loop}, which must be that of {@code partitions}. */
  void start(Network network, EventLoop loop) {
    network.serve(
        QueryProtocol.PROBE, loop, (_, empty) -> CompletableFuture.completedFuture(empty));
    QueryProtocol.RELAYED_ENDPOINTS.forEach(endpoint -> serveRelay(network, loop, endpoint));
    network.serve(QueryProtocol.LOOK_UP, loop, (_, request) -> lookUp(request));
    network.serve(QueryProtocol.LOOK_UP_USES, loop, (_, request) -> lookUpUses(request));
    network.serve(QueryProtocol.FIND_ERASED_IDS, loop, (_, request) -> findErasedIds(request));
    network.serve(QueryProtocol.SCAN, loop, (_, request) -> readPages(request));
    network.serve(
        QueryProtocol.RENEW_SCAN,
        loop,
        (_, request) -> {
          partitions
              .listOpenStores()
              .forEach(runner -> runner.getQueries().renewScan(request.scanId()));
          return CompletableFuture.completedFuture(Endpoint.Empty.INSTANCE);
        });
    network.serve(
        QueryProtocol.CLOSE_SCAN,
        loop,
        (_, request) -> {
          partitions
              .listOpenStores()
              .forEach(runner -> runner.getQueries().closeScan(request.scanId()));
          return CompletableFuture.completedFuture(Endpoint.Empty.INSTANCE);
        });
  }

  private static <Q, R> void serveRelay(Network network, EventLoop loop, Endpoint<Q, R> endpoint) {
    network.serve(
        QueryProtocol.createRelayEndpoint(endpoint),
        loop,
        (_, relayed) ->
            network.call(
                relayed.ownerId(),
                endpoint,
                Codec.decode(relayed.encodedRequest(), endpoint.requestType()),
                relayed.timeoutMillis(),
                loop));
  }

  private CompletableFuture<JoinReader.History> lookUp(QueryProtocol.LookUpRequest request) {
    BlockReads reads = new BlockReads(0);
    return getRunner(request.range())
        .getQueries()
        .submitQuery(
            Math.max(
                request.cut(), QueryProtocol.checkErasureCut(state.get(StateKeys.ERASURE_CUT))),
            store -> store.lookUp(request.requestId(), request.cut(), request.maxBytes(), reads));
  }

  private CompletableFuture<JoinReader.IdUses> lookUpUses(QueryProtocol.LookUpRequest request) {
    BlockReads reads = new BlockReads(0);
    return getRunner(request.range())
        .getQueries()
        .submitQuery(
            request.cut(), store -> store.lookUpUses(request.requestId(), request.cut(), reads));
  }

  private CompletableFuture<JoinReader.ErasedIds> findErasedIds(
      QueryProtocol.ErasedIdsRequest request) {
    return getRunner(request.range())
        .getQueries()
        .submitQuery(request.cut(), store -> store.findErasedIds(request.requestIds()));
  }

  private CompletableFuture<QueryProtocol.ScanReply> readPages(QueryProtocol.ScanRequest request) {
    // A retired store serves scans too, and may be the only one.
    int storeCount = Math.max(1, partitions.listOpenStores().size());
    List<PartitionRunner> runners = request.positions().stream().map(this::getScanRunner).toList();
    return Futures.collectAll(
            IntStream.range(0, runners.size())
                .mapToObj(
                    index ->
                        readPage(
                            runners.get(index),
                            request,
                            request.positions().get(index),
                            storeCount))
                .toList())
        .thenApply(QueryProtocol.ScanReply::new);
  }

  private CompletableFuture<QueryProtocol.Page> readPage(
      PartitionRunner runner,
      QueryProtocol.ScanRequest request,
      QueryProtocol.PagePosition position,
      int storeCount) {
    // A store that replays the log, or a former owner's, has erased rows as of an earlier cut.
    return position.pageIndex() == 0 && request.erasureCut() > request.query().cut()
        ? runner
            .getQueries()
            .submitQuery(request.erasureCut(), _ -> true)
            .thenCompose(_ -> runner.getQueries().readPage(request, position, storeCount))
        : runner.getQueries().readPage(request, position, storeCount);
  }

  private PartitionRunner getScanRunner(QueryProtocol.PagePosition position) {
    if (position.pageIndex() == 0) {
      return getRunner(position.range());
    }
    return partitions.listOpenStores().stream()
        .filter(runner -> runner.getStoreId() == position.storeId())
        .findFirst()
        .orElseThrow(() -> ScanCursors.createClosedError(position.range()));
  }

  private PartitionRunner getRunner(HashRange range) {
    PartitionRunner runner = partitions.findRunner(range);
    if (runner == null) {
      throw ServiceException.unavailable(
          "join partition " + PartitionTable.formatRange(range) + " is not open on this node");
    }
    return runner;
  }
}
