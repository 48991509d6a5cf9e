package labeljoin.join.partition;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership.Member;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.config.Role;
import labeljoin.core.format.Envelope;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.join.EntryId;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LogEntries;
import labeljoin.core.runtime.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that an operator has told the join to skip, because each joiner fails on them. They
 * are in the metadata store, so every replay skips the same ones. A joiner that does not know of
 * one yet fails on it again.
 */
public record Quarantine(List<EntryId> entries) {
  /** To the controller, which replies once the entry is committed. It may be repeated. */
  public static final Endpoint<EntryId, Quarantine> ADD_ENTRY =
      new Endpoint<>(
          "join.quarantine", 1, EntryId.class, Quarantine.class, Endpoint.TrafficClass.CONTROL);

  /** Absent until the first entry. */
  public static final StateKey<Quarantine> STATE_KEY =
      new StateKey<>("join-quarantine", Quarantine.class, false).withReceiverRoles(Role.JOINER);

  /** In a joiner's data directory, it has a file for each entry that the node has skipped. */
  public static final String DIRECTORY = "quarantine";

  private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);
  private static final String METADATA_KEY = "quarantine.entries";
  private static final Envelope ENVELOPE = new Envelope("LJQU", 1);
  private static final Envelope ENTRY_ENVELOPE = new Envelope("LJQE", 1);

  /** Starts the controller's module. */
  public static CompletableFuture<?> startModule(ControllerTerm term) {
    return term.read(METADATA_KEY)
        .thenAccept(values -> new Ledger(term, values.get(METADATA_KEY)).serveCalls());
  }

  public boolean hasEntryIn(long cut) {
    return entries.stream().anyMatch(entry -> entry.cut() == cut);
  }

  /**
   * Returns a copy of {@code input} without the quarantined entries, whose file contents go to
   * {@code onSkipped}.
   */
  public ByteBuffer removeEntries(
      long cut, PooledBytes input, IdHasher hasher, BiConsumer<EntryId, byte[]> onSkipped) {
    byte[] array = input.getArray();
    ByteBuffer output = ByteBuffer.allocate(input.getLength());
    for (int offset = 0;
        offset < input.getLength();
        offset += LogEntries.getEntryLength(array, offset)) {
      EntryId id = EntryId.identifyEntry(cut, array, offset, hasher);
      int length = LogEntries.getEntryLength(array, offset);
      if (entries.contains(id)) {
        onSkipped.accept(
            id, ENTRY_ENVELOPE.wrap(Arrays.copyOfRange(array, offset, offset + length)));
      } else {
        output.put(array, offset, length);
      }
    }
    return output.flip();
  }

  /** Use it on the term's loop. */
  private static final class Ledger {
    private final ControllerTerm term;
    private Quarantine latest;

    Ledger(ControllerTerm term, byte @Nullable [] stored) {
      this.term = term;
      latest =
          stored == null ? new Quarantine(List.of()) : ENVELOPE.decode(stored, Quarantine.class);
    }

    void serveCalls() {
      if (!latest.entries.isEmpty()) {
        term.publish(STATE_KEY, latest);
      }
      TimedCommand.serveBothForms(term, ADD_ENTRY, (_, entry) -> addEntry(entry));
    }

    private CompletableFuture<Quarantine> addEntry(EntryId entry) {
      if (!latest.entries.contains(entry)) {
        checkIsUnjoined(entry);
        checkIsFailing(entry);
        LOGGER.warn("the join skips the acknowledged entry {} from now on", entry.formatId());
        latest = new Quarantine(Stream.concat(latest.entries.stream(), Stream.of(entry)).toList());
      }
      Quarantine written = latest;
      return term.write(Map.of(METADATA_KEY, ENVELOPE.encode(written)), Set.of())
          .thenApply(
              _ -> {
                term.publish(STATE_KEY, written);
                return written;
              });
    }

    /**
     * After the failure of one joiner alone, its successor may have applied the entry, and a replay
     * would then differ.
     */
    private void checkIsFailing(EntryId entry) {
      Health health = term.get(StateKeys.HEALTH);
      if (health == null) {
        throw ServiceException.unavailable("the joiners' health is not known yet");
      }
      List<String> reasons =
          health.formatReasons().stream().filter(text -> text.contains(entry.formatId())).toList();
      List<Member> joiners =
          Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)).getMembers(Role.JOINER).stream()
              .filter(Member::up)
              .toList();
      long failedCount =
          joiners.stream()
              .map(joiner -> " " + joiner.spec().id() + " ")
              .filter(name -> reasons.stream().anyMatch(text -> text.contains(name)))
              .count();
      int requiredCount = Math.clamp(joiners.size(), 1, 2);
      if (failedCount < requiredCount) {
        throw new ServiceException(
            ErrorCode.CONFLICT,
            "entry %s does not stop the join: the status shows its failure on %d joiners, and %d are required"
                .formatted(entry.formatId(), failedCount, requiredCount));
      }
    }

    /** A replay must not change a cut that clients may have read. */
    private void checkIsUnjoined(EntryId entry) {
      JoinProgress progress = term.get(StateKeys.JOIN_PROGRESS);
      if (progress == null) {
        throw ServiceException.unavailable("the join's progress is not known yet");
      }
      long newestCut = Objects.requireNonNull(term.get(StateKeys.NEWEST_CUT)).number();
      if (entry.cut() <= progress.joinedCut() || entry.cut() > newestCut) {
        throw new ServiceException(
            ErrorCode.CONFLICT,
            "entry %s does not stop the join, which has joined cut %d of %d"
                .formatted(entry.formatId(), progress.joinedCut(), newestCut));
      }
    }
  }
}
