package labeljoin.join.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import org.jspecify.annotations.Nullable;

/**
 * The pure function from one prediction's label events to its outcome in each window. The order and
 * repetition of events do not affect an outcome.
 *
 * <p>A source has one label for each label id, which its <b>shared</b> events, those without an id,
 * change too. If it has no id, its shared events are its only label.
 */
public final class LabelResolver {
  /** A label time without a time of day dates no label in a shorter window. */
  private static final long DAY_MILLIS = 86_400_000;

  /** The precedence of sources that are numbered in ascending precedence. */
  public static final List<Integer> INDEX_ORDER =
      IntStream.range(0, PipelineConfig.MAX_SOURCE_COUNT).boxed().toList();

  private static final Comparator<LabelEvent> PRECEDENCE =
      Comparator.comparingInt(LabelEvent::revision)
          .thenComparingLong(LabelEvent::labelTime)
          .thenComparingInt(event -> event.value().getTieRank());

  /** The earliest of some events, and of the fraud events among them. */
  private record Earliest(@Nullable LabelEvent event, @Nullable LabelEvent fraudEvent) {
    static final Earliest NONE = new Earliest(null, null);

    Earliest merge(Earliest other) {
      return new Earliest(
          selectEarlier(event, other.event), selectEarlier(fraudEvent, other.fraudEvent));
    }

    @Nullable LabelEvent getAttribution(LabelValue value) {
      return value == LabelValue.FRAUD ? fraudEvent : event;
    }
  }

  /**
   * The event that decides a label's value, and those that can set its attribution time.
   *
   * @param timed among the events that have a time of day
   */
  private record Label(LabelEvent decidingEvent, Earliest all, Earliest timed) {
    static Label create(LabelEvent event) {
      Earliest earliest = new Earliest(event, event.value() == LabelValue.FRAUD ? event : null);
      return new Label(event, earliest, event.dateOnly() ? Earliest.NONE : earliest);
    }

    /** On a tie, the result has this label's event. */
    Label merge(Label other) {
      return new Label(
          other.overrides(this) ? other.decidingEvent : decidingEvent,
          all.merge(other.all),
          timed.merge(other.timed));
    }

    boolean overrides(Label other) {
      return PRECEDENCE.compare(decidingEvent, other.decidingEvent) > 0;
    }

    LabelValue getValue() {
      return decidingEvent.value();
    }

    boolean entersWindow(long eventTime, long windowMillis) {
      LabelEvent attribution = (windowMillis < DAY_MILLIS ? timed : all).getAttribution(getValue());
      return attribution != null && attribution.labelTime() <= eventTime + windowMillis;
    }

    Stream<LabelEvent> streamEvents() {
      return Stream.of(all.fraudEvent, all.event, timed.fraudEvent, timed.event, decidingEvent)
          .filter(Objects::nonNull)
          .distinct();
    }
  }

  /** The labels of one source, each from its own events alone. */
  private static final class Source {
    @Nullable Label shared;
    final Map<String, Label> labelsById = new TreeMap<>();

    /** The shared {@code declined} or {@code withdrawn} event of the highest precedence. */
    @Nullable LabelEvent lastDeclineOrWithdrawal;

    void addSharedEvent(LabelEvent event) {
      Label label = Label.create(event);
      shared = shared == null ? label : shared.merge(label);
      if ((event.value() == LabelValue.DECLINED || event.value() == LabelValue.WITHDRAWN)
          && (lastDeclineOrWithdrawal == null
              || PRECEDENCE.compare(event, lastDeclineOrWithdrawal) > 0)) {
        lastDeclineOrWithdrawal = event;
      }
    }

    Stream<LabelEvent> streamSharedEvents() {
      return shared == null
          ? Stream.empty()
          : Stream.concat(shared.streamEvents(), Stream.ofNullable(lastDeclineOrWithdrawal))
              .distinct();
    }

    /** Returns the shared label as it was before reports of the same revision overrode it. */
    @Nullable Label findOverriddenLabel() {
      return shared != null
              && lastDeclineOrWithdrawal != null
              && lastDeclineOrWithdrawal.revision() == shared.decidingEvent.revision()
              && lastDeclineOrWithdrawal.value() != shared.getValue()
          ? new Label(lastDeclineOrWithdrawal, shared.all, shared.timed)
          : null;
    }

    List<Label> resolveLabels() {
      if (shared == null) {
        return List.copyOf(labelsById.values());
      }
      return labelsById.isEmpty()
          ? List.of(shared)
          : labelsById.values().stream().map(shared::merge).toList();
    }

    boolean isOverridden(Label label) {
      return shared != null && shared.overrides(label);
    }

    /** See {@link LabelResolver#listDecisiveIdEvents}. */
    Stream<Label> selectDecisiveLabels() {
      Map<LabelValue, List<Label>> labelsByValue = new LinkedHashMap<>();
      List<Label> overridden = new ArrayList<>();
      for (Label label : labelsById.values()) {
        (isOverridden(label)
                ? overridden
                : labelsByValue.computeIfAbsent(label.getValue(), _ -> new ArrayList<>()))
            .add(label);
      }
      Set<Label> selected = Collections.newSetFromMap(new IdentityHashMap<>());
      labelsByValue.values().stream()
          .flatMap(List::stream)
          .min(Comparator.comparing(Label::decidingEvent, PRECEDENCE))
          .ifPresent(selected::add);
      labelsByValue.forEach((value, labels) -> addEarliest(labels, value, selected));
      addEarliest(overridden, LabelValue.FRAUD, selected);
      addEarliest(overridden, LabelValue.LEGIT, selected);
      return labelsById.values().stream().filter(selected::contains);
    }

    /**
     * Adds those of {@code labels} that would be the first to enter a window with {@code value}.
     */
    private static void addEarliest(List<Label> labels, LabelValue value, Set<Label> output) {
      for (Function<Label, Earliest> getEarliest :
          List.<Function<Label, Earliest>>of(Label::all, Label::timed)) {
        labels.stream()
            .min(
                Comparator.comparingLong(
                    label -> getTime(getEarliest.apply(label).getAttribution(value))))
            .ifPresent(output::add);
      }
    }
  }

  private @Nullable Source[] sources = new Source[0];

  /**
   * Returns, by window index, the outcome, or null if that window's frontier is not yet reached.
   */
  public static @Nullable Outcome[] resolveOutcomes(
      PipelineConfig config, long eventTime, Iterable<LabelEvent> events, long[] frontiers) {
    LabelResolver resolver = new LabelResolver();
    events.forEach(resolver::addEvent);
    @Nullable Outcome[] outcomes = resolver.getOutcomes(config, eventTime);
    for (int window = 0; window < outcomes.length; window++) {
      if (eventTime > frontiers[window]) {
        outcomes[window] = null;
      }
    }
    return outcomes;
  }

  public void addEvent(LabelEvent event) {
    int index = event.sourceIndex();
    if (index >= sources.length) {
      sources = Arrays.copyOf(sources, index + 1);
    }
    Source source = Objects.requireNonNullElseGet(sources[index], Source::new);
    sources[index] = source;
    if (event.labelId() != null) {
      source.labelsById.merge(event.labelId(), Label.create(event), Label::merge);
    } else {
      source.addSharedEvent(event);
    }
  }

  /** Returns the outcomes by window index. */
  public Outcome[] getOutcomes(PipelineConfig config, long eventTime) {
    Outcome[] outcomes = new Outcome[config.windows().size()];
    for (int window = 0; window < outcomes.length; window++) {
      outcomes[window] =
          getOutcome(
              eventTime, config.windows().get(window).lengthMillis(), config.sourcePrecedence());
    }
    return outcomes;
  }

  /** {@code precedence} lists the source indexes in ascending precedence. */
  public Outcome getOutcome(long eventTime, long windowMillis, List<Integer> precedence) {
    for (int rank = precedence.size() - 1; rank >= 0 && sources.length > 0; rank--) {
      int index = precedence.get(rank);
      LabelValue value = LabelValue.WITHDRAWN;
      for (Label label : resolveLabels(index)) {
        if (label.getValue().getTieRank() > value.getTieRank()
            && label.entersWindow(eventTime, windowMillis)) {
          value = label.getValue();
        }
      }
      if (value != LabelValue.WITHDRAWN) {
        return new Outcome(
            value == LabelValue.FRAUD ? 1 : 0, value == LabelValue.DECLINED ? 0 : 1, index);
      }
    }
    return Outcome.UNLABELED;
  }

  /**
   * Returns whether any source says in the window that the payment was stopped (rule 15), whatever
   * label applies. A {@code declined} without a label id says so until the source withdraws it or
   * raises the revision, since a later event of the same revision may be a further report.
   */
  public boolean hasDeclinedLabel(long eventTime, long windowMillis) {
    for (Source source : sources) {
      if (source == null) {
        continue;
      }
      List<Label> labels = new ArrayList<>(source.resolveLabels());
      Label overridden = source.findOverriddenLabel();
      if (overridden != null) {
        labels.add(overridden);
      }
      for (Label label : labels) {
        if (label.getValue() == LabelValue.DECLINED
            && label.entersWindow(eventTime, windowMillis)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the event that dates the source's earliest fraud label, or null if it has none. */
  public @Nullable LabelEvent getFraudAttribution(int sourceIndex) {
    LabelEvent earliest = null;
    for (Label label : resolveLabels(sourceIndex)) {
      if (label.getValue() == LabelValue.FRAUD) {
        earliest = selectEarlier(earliest, label.all.fraudEvent);
      }
    }
    return earliest;
  }

  /**
   * Returns the earliest time by which one of the source's fraud labels was certainly known, or
   * {@code Long.MAX_VALUE} if it has none.
   */
  long getFraudKnownTime(int sourceIndex) {
    return resolveLabels(sourceIndex).stream()
        .filter(label -> label.getValue() == LabelValue.FRAUD)
        .flatMap(label -> Stream.of(label.all.fraudEvent, label.timed.fraudEvent))
        .filter(Objects::nonNull)
        .mapToLong(LabelResolver::getKnownTime)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the time by which an event was certainly known: for a date, the end of its day. */
  static long getKnownTime(LabelEvent event) {
    return event.labelTime() + (event.dateOnly() ? DAY_MILLIS : 0);
  }

  /** Returns at most six events per source, which stand for all that have no label id. */
  public List<LabelEvent> listSharedEvents() {
    return Arrays.stream(sources)
        .filter(Objects::nonNull)
        .flatMap(Source::streamSharedEvents)
        .toList();
  }

  /** Returns at most five events per label id, which stand for all that have one. */
  public List<LabelEvent> listIdEvents() {
    return listEvents(source -> source.labelsById.values().stream());
  }

  /**
   * Returns the events of at most 13 label ids per source, which stand for all ids in every outcome
   * and fraud attribution, also beside further ids. That holds until an id of this resolver gets
   * another event, or a shared event {@link #overridesId overrides} one. The first id that a shared
   * event would override is among them.
   */
  public List<LabelEvent> listDecisiveIdEvents() {
    return listEvents(Source::selectDecisiveLabels);
  }

  /** Returns whether {@code sharedEvent} would decide a label that its own events decide now. */
  public boolean overridesId(LabelEvent sharedEvent) {
    Source source = findSource(sharedEvent.sourceIndex());
    Label added = Label.create(sharedEvent);
    return source != null
        && source.labelsById.values().stream()
            .anyMatch(label -> added.overrides(label) && !source.isOverridden(label));
  }

  private List<LabelEvent> listEvents(Function<Source, Stream<Label>> selectLabels) {
    return Arrays.stream(sources)
        .filter(Objects::nonNull)
        .flatMap(selectLabels)
        .flatMap(Label::streamEvents)
        .toList();
  }

  private List<Label> resolveLabels(int sourceIndex) {
    Source source = findSource(sourceIndex);
    return source == null ? List.of() : source.resolveLabels();
  }

  private @Nullable Source findSource(int sourceIndex) {
    return sourceIndex < sources.length ? sources[sourceIndex] : null;
  }

  private static @Nullable LabelEvent selectEarlier(
      @Nullable LabelEvent first, @Nullable LabelEvent second) {
    return getTime(second) < getTime(first) ? second : first;
  }

  private static long getTime(@Nullable LabelEvent event) {
    return event == null ? Long.MAX_VALUE : event.labelTime();
  }
}
