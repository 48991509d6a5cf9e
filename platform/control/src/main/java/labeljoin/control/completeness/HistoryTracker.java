package labeljoin.control.completeness;

import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import labeljoin.core.ErrorCode;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.Pages;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.storage.Archive;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a {@link DeliveryHistory} from the join during one term, and saves it to the archive so
 * that the next term reads only the last few seconds again. Cuts never wait for it: until it has
 * loaded the saved history, or while the join is down, the planner uses what it has.
 */
final class HistoryTracker {
  /** Names the saved history in the archive. */
  private record Pointer(String name) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryTracker.class);
  private static final Envelope POINTER_ENVELOPE = new Envelope("LJDP", 1);
  private static final String POINTER_KEY = "completeness.history";
  private static final String DIRECTORY = "delivery-history";
  private static final long TICK_MILLIS = 250;

  /** The period of reads while no feed lags; otherwise it reads on every tick. */
  private static final long IDLE_READ_MILLIS = 2000;

  private static final int MAX_UNJOINED_CUT_COUNT = 64;
  private static final int MAX_LOAD_ATTEMPT_COUNT = 120;

  private final ControllerTerm term;
  private final JoinReader joinReader;
  private final Archive archive;
  private final DeliveryHistory history;
  private final BooleanSupplier urgent;
  private final EventLoop loop;
  private final long savePeriodMillis;
  private final ArrayDeque<CutSummary> unjoinedCuts = new ArrayDeque<>();
  private @Nullable CutSummary joinedCut;
  private long lastReadMillis = Long.MIN_VALUE / 2;
  private long lastSaveMillis;
  private long savedCut;
  private boolean reading;
  private boolean saving;

  HistoryTracker(
      ControllerTerm term,
      JoinReader joinReader,
      Archive archive,
      DeliveryHistory history,
      BooleanSupplier urgent) {
    this.term = term;
    this.joinReader = joinReader;
    this.archive = archive;
    this.history = history;
    this.urgent = urgent;
    loop = term.getLoop();
    savePeriodMillis = term.getContext().getLimits().control().historySaveMillis();
  }

  void start() {
    term.subscribe(
        StateKeys.NEWEST_CUT,
        cut -> {
          if (unjoinedCuts.size() < MAX_UNJOINED_CUT_COUNT) {
            unjoinedCuts.add(cut);
          }
        });
    loop.onComplete(
        term.read(POINTER_KEY),
        stored -> {
          byte[] pointer = stored.get(POINTER_KEY);
          if (pointer == null) {
            startReading();
          } else {
            load(POINTER_ENVELOPE.decode(pointer, Pointer.class).name(), 1);
          }
        },
        _ -> {});
  }

  /** The history can be rebuilt from the join, so a file that stays unreadable is given up. */
  private void load(String name, int attempt) {
    loop.onComplete(
        archive.get(DIRECTORY, name),
        bytes -> {
          history.restore(bytes);
          savedCut = history.getCut();
          startReading();
        },
        failure -> {
          if (failure.getCode() == ErrorCode.UNAVAILABLE && attempt < MAX_LOAD_ATTEMPT_COUNT) {
            loop.scheduleMillis(TICK_MILLIS, () -> load(name, attempt + 1));
          } else {
            LOGGER.warn(
                "rebuilding the label delay history, since {} is unreadable: {}",
                name,
                failure.getMessage());

            startReading();
          }
        });
  }

  private void startReading() {
    lastSaveMillis = getMonotonicMillis();
    loop.repeatMillis(
        TICK_MILLIS,
        () -> {
          readIfDue();
          saveIfDue();
        });
  }

  private void readIfDue() {
    JoinProgress progress = term.get(StateKeys.JOIN_PROGRESS);
    while (progress != null
        && !unjoinedCuts.isEmpty()
        && unjoinedCuts.getFirst().number() <= progress.joinedCut()) {
      joinedCut = unjoinedCuts.removeFirst();
    }
    CutSummary end = joinedCut;
    if (reading
        || end == null
        || end.number() <= history.getCut()
        || (!urgent.getAsBoolean() && getMonotonicMillis() - lastReadMillis < IDLE_READ_MILLIS)) {
      return;
    }
    reading = true;
    lastReadMillis = getMonotonicMillis();
    readPages(
        joinReader.readLabelEffects(history.getCut(), end.number()), history.createBatch(), end);
  }

  private void readPages(Pages<LabelEffect> pages, DeliveryHistory batch, CutSummary end) {
    loop.onComplete(
        pages.readNext(),
        effects -> {
          effects.forEach(batch::add);
          if (!effects.isEmpty()) {
            readPages(pages, batch, end);
            return;
          }
          pages.close();
          reading = false;
          history.append(batch, end);
        },
        failure -> {
          pages.close();
          reading = false;
          if (failure.getCode() == ErrorCode.EXPIRED) {
            LOGGER.warn(
                "the label delay history skips cuts {} to {}: {}",
                history.getCut() + 1,
                end.number(),
                failure.getMessage());
            history.skipTo(end);
          }
        });
  }

  private void saveIfDue() {
    if (saving
        || history.getCut() == savedCut
        || getMonotonicMillis() - lastSaveMillis < savePeriodMillis) {
      return;
    }
    saving = true;
    lastSaveMillis = getMonotonicMillis();
    long cut = history.getCut();
    // The epoch comes first, so that a former controller's deletion cannot reach a later one's
    // file.
    String name = String.format(Locale.ROOT, "%012d-%012d", term.getEpoch(), cut);
    loop.onComplete(
        archive
            .put(DIRECTORY, name, history.encode())
            .thenComposeAsync(
                _ ->
                    term.write(
                        Map.of(POINTER_KEY, POINTER_ENVELOPE.encode(new Pointer(name))), Set.of()),
                loop),
        _ -> {
          saving = false;
          savedCut = cut;
          archive.deleteBefore(DIRECTORY, name);
        },
        _ -> saving = false);
  }

  private long getMonotonicMillis() {
    return term.getContext().getClock().getMonotonicMillis();
  }
}
