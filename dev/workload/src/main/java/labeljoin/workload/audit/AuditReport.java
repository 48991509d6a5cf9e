package labeljoin.workload.audit;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** The result of an audit: how often each check ran, and how it failed. Thread-safe. */
public final class AuditReport {
  private static final int MAX_MESSAGES_PER_CHECK = 200;
  private static final int MAX_PRINTED_MESSAGES_PER_CHECK = 5;

  private static final class Tally {
    final LongAdder checkedCount = new LongAdder();
    final AtomicLong violationCount = new AtomicLong();
    final Queue<String> messages = new ConcurrentLinkedQueue<>();
  }

  private final Map<Check, Tally> tallies = new EnumMap<>(Check.class);
  private final Queue<String> notes = new ConcurrentLinkedQueue<>();

  public AuditReport() {
    for (Check check : Check.values()) {
      tallies.put(check, new Tally());
    }
  }

  /** Counts one evaluation of {@code check}, and returns {@code isSatisfied}. */
  boolean expect(Check check, boolean isSatisfied, Supplier<String> message) {
    Tally tally = getTally(check);
    tally.checkedCount.increment();
    if (!isSatisfied && tally.violationCount.incrementAndGet() <= MAX_MESSAGES_PER_CHECK) {
      tally.messages.add(message.get());
    }
    return isSatisfied;
  }

  /** Records what the audit left out, or tolerated. */
  void addNote(String note) {
    notes.add(note);
  }

  public boolean isPassed() {
    return getFailedChecks().isEmpty();
  }

  public List<Check> getFailedChecks() {
    return tallies.keySet().stream().filter(c -> getTally(c).violationCount.get() > 0).toList();
  }

  /** Returns the messages of each check's first violations. */
  public List<String> listViolations() {
    return tallies.values().stream().flatMap(tally -> tally.messages.stream()).toList();
  }

  public long getCheckedCount(Check check) {
    return getTally(check).checkedCount.sum();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(isPassed() ? "Audit passed\n" : "Audit FAILED\n");
    tallies.forEach(
        (check, tally) -> {
          long violationCount = tally.violationCount.get();
          String name = check.name().toLowerCase(Locale.ROOT).replace('_', ' ');
          if (getCheckedCount(check) > 0) {
            String verdict = violationCount == 0 ? "ok" : violationCount + " VIOLATED";
            text.append(
                String.format(
                    Locale.ROOT,
                    "  %-24s%,13d checked  %s\n",
                    name,
                    getCheckedCount(check),
                    verdict));
          }
          tally.messages.stream()
              .limit(MAX_PRINTED_MESSAGES_PER_CHECK)
              .forEach(message -> text.append("      ").append(message).append('\n'));
        });
    notes.forEach(note -> text.append("  note: ").append(note).append('\n'));
    return text.toString();
  }

  private Tally getTally(Check check) {
    return Objects.requireNonNull(tallies.get(check));
  }
}
