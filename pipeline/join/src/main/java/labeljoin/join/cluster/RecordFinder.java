package labeljoin.join.cluster;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.record.IdHasher;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.store.HashRange;
import labeljoin.storage.FailedPeers;

/**
 * Looks up batches of record keys, with one request per owner. Scoring waits for it, so it never
 * retries, and it stops asking an owner that has been failing for a second. Used on one loop.
 */
final class RecordFinder {
  private static final long FAILING_OWNER_MILLIS = 1000;

  /** A look-up that has found this much and is incomplete fails. */
  private static final long MAX_RESULT_BYTES = 64 << 20;

  private static final class RangeKeys {
    final HashRange range;
    final ByteWriter encodedKeys = new ByteWriter(256);
    final IntArrayList keyIndexes = new IntArrayList();

    RangeKeys(HashRange range) {
      this.range = range;
    }
  }

  private final NodeContext context;
  private final ClusterState state;
  private final OwnerRouter router;
  private final IdHasher hasher;
  private final Endpoint<QueryProtocol.FindRequest, QueryProtocol.FindReply> endpoint;
  private final MemberIndex members;
  private final FailedPeers failedOwners;
  private final Map<String, Long> failingSinceMillis = new HashMap<>();

  RecordFinder(
      NodeContext context,
      ClusterState state,
      OwnerRouter router,
      IdHasher hasher,
      Endpoint<QueryProtocol.FindRequest, QueryProtocol.FindReply> endpoint) {
    this.endpoint = endpoint;
    this.context = context;
    this.state = state;
    this.router = router;
    this.hasher = hasher;
    members = new MemberIndex(state::getMembership);
    failedOwners = new FailedPeers(context.getClock());
  }

  CompletableFuture<List<List<byte[]>>> findRecords(
      List<JoinReader.RecordKey> keys, long timeoutMillis) {
    return findMissingRecords(
        keys, IntStream.range(0, keys.size()).toArray(), new HashMap<>(), timeoutMillis);
  }

  /**
   * Asks for the keys at {@code keyIndexes}, and then for those that {@code results} still lacks.
   */
  private CompletableFuture<List<List<byte[]>>> findMissingRecords(
      List<JoinReader.RecordKey> keys,
      int[] keyIndexes,
      Map<Integer, List<byte[]>> results,
      long timeoutMillis) {
    int previousCount = results.size();
    return sendRequests(keys, keyIndexes, results, timeoutMillis)
        .thenCompose(
            _ -> {
              if (results.size() == keys.size()) {
                return CompletableFuture.completedFuture(
                    IntStream.range(0, keys.size()).mapToObj(results::get).toList());
              }
              boolean progressed = results.size() > previousCount;
              long byteCount =
                  results.values().stream()
                      .flatMap(List::stream)
                      .mapToLong(record -> record.length)
                      .sum();
              if (byteCount > MAX_RESULT_BYTES || (!progressed && keyIndexes.length == 1)) {
                throw new ServiceException(
                    ErrorCode.TOO_LARGE,
                    "the logged records of these "
                        + keys.size()
                        + " requests are too large for one look-up");
              }
              // A single key gets the whole size limit of a reply.
              int[] missingIndexes =
                  IntStream.range(0, keys.size())
                      .filter(index -> !results.containsKey(index))
                      .limit(progressed ? keys.size() : 1)
                      .toArray();
              return findMissingRecords(keys, missingIndexes, results, timeoutMillis);
            });
  }

  private CompletableFuture<?> sendRequests(
      List<JoinReader.RecordKey> keys,
      int[] keyIndexes,
      Map<Integer, List<byte[]>> results,
      long timeoutMillis) {
    PartitionTable table = state.get(PartitionTable.STATE_KEY);
    JoinProgress progress = state.get(StateKeys.JOIN_PROGRESS);
    if (table == null || progress == null) {
      throw ServiceException.unavailable("the join's partition table has not arrived");
    }
    Map<String, List<RangeKeys>> keysByOwner = groupKeys(keys, keyIndexes, table);
    for (String ownerId : keysByOwner.keySet()) {
      if (!members.isUp(ownerId) || failedOwners.contains(ownerId)) {
        throw ServiceException.unavailable("joiner " + ownerId + " is down");
      }
    }

    List<CompletableFuture<QueryProtocol.FindReply>> replies = new ArrayList<>();
    keysByOwner.forEach(
        (ownerId, ranges) -> {
          QueryProtocol.FindRequest request =
              new QueryProtocol.FindRequest(
                  progress.joinedCut(),
                  ranges.stream().map(range -> range.range).toList(),
                  ranges.stream().map(range -> range.encodedKeys.toByteArray()).toList());
          replies.add(
              router
                  .callOwner(ownerId, endpoint, request, timeoutMillis)
                  .whenComplete(
                      (reply, failure) -> {
                        recordOutcome(ownerId, failure == null);
                        for (int index = 0; failure == null && index < ranges.size(); index++) {
                          decodeRecords(
                              reply.recordsByRange().get(index),
                              ranges.get(index).keyIndexes,
                              results);
                        }
                      }));
        });
    return Futures.collectAll(replies);
  }

  private Map<String, List<RangeKeys>> groupKeys(
      List<JoinReader.RecordKey> keys, int[] keyIndexes, PartitionTable table) {
    Map<String, List<RangeKeys>> keysByOwner = new TreeMap<>();
    RangeKeys[] keysByRoute = new RangeKeys[table.routes().size()];
    for (int keyIndex : keyIndexes) {
      JoinReader.RecordKey key = keys.get(keyIndex);
      byte[] id = key.requestId().getBytes(StandardCharsets.UTF_8);
      int routeIndex = table.findRouteIndex(HashRange.getSlot(hasher.hash(id, 0, id.length)));
      if (keysByRoute[routeIndex] == null) {
        PartitionTable.Route route = table.routes().get(routeIndex);
        keysByRoute[routeIndex] = new RangeKeys(route.range());
        keysByOwner
            .computeIfAbsent(route.ownerId(), _ -> new ArrayList<>())
            .add(keysByRoute[routeIndex]);
      }
      RangeKeys range = keysByRoute[routeIndex];
      ItemCodec.writeBytes(id, range.encodedKeys);
      range.encodedKeys.writeLong(key.eventTime());
      range.encodedKeys.writeInt(key.firstIndex());
      range.keyIndexes.add(keyIndex);
    }
    return keysByOwner;
  }

  private static void decodeRecords(
      byte[] encoded, IntArrayList keyIndexes, Map<Integer, List<byte[]>> results) {
    ByteReader reader = new ByteReader(encoded);
    for (int position = 0; position < keyIndexes.size() && reader.getRemaining() > 0; position++) {
      List<byte[]> records = new ArrayList<>();
      for (int recordCount = reader.readInt(); records.size() < recordCount; ) {
        records.add(ItemCodec.readBytes(reader));
      }
      results.put(keyIndexes.getInt(position), records);
    }
  }

  private void recordOutcome(String ownerId, boolean succeeded) {
    long nowMillis = context.getClock().getMonotonicMillis();
    if (succeeded) {
      failingSinceMillis.remove(ownerId);
    } else if (nowMillis - failingSinceMillis.computeIfAbsent(ownerId, _ -> nowMillis)
        >= FAILING_OWNER_MILLIS) {
      failedOwners.add(ownerId, FAILING_OWNER_MILLIS);
    }
  }
}
