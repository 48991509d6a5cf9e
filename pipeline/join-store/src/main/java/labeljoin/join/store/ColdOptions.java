package labeljoin.join.store;

import java.util.function.Supplier;
import labeljoin.core.runtime.BlobStore;

/**
 * Where a store keeps its old blocks.
 *
 * @param hotPeriodMillis a block file stays local while it has a younger event time
 * @param uploadNamePrefix returns what the name of an upload that begins now starts with
 * @param onTransfer is called on any thread when {@code PartitionStore.runMaintenance} can go on
 */
public record ColdOptions(
    BlobStore bucket,
    long hotPeriodMillis,
    Supplier<String> uploadNamePrefix,
    Runnable onTransfer) {}
