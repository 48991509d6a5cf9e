package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.record.Alias;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import org.junit.jupiter.api.Test;

/** The rules of aliases, each with its expected result written out. */
class AliasTest {
  private StoreFixture fixture = createFixture();

  @Test
  void everyOrderAndBatchingResolvesALabelInTheFirstCutThatHoldsItsAlias() {
    LabelEvent aliased = createLabel("charge", 0, true);
    Alias alias = new Alias("charge", "p");
    List<Object> entries =
        List.of(
            fixture.createRecord("p", ORIGIN, 0, 1), alias, aliased, createLabel("p", 0, false));
    for (int variant = 0; variant < 24 * 8; variant++) {
      fixture = createFixture();
      List<Object> remaining = new ArrayList<>(entries);
      List<Object> logged = new ArrayList<>();
      int appliedCount = 0;
      for (int code = variant / 8; !remaining.isEmpty(); code /= remaining.size() + 1) {
        logged.add(remaining.remove(code % remaining.size()));
        if (remaining.isEmpty() || (variant >> (logged.size() - 1) & 1) == 1) {
          fixture.applyCut(logged.subList(appliedCount, logged.size()));
          appliedCount = logged.size();
          boolean hasLabel =
              logged.contains(entries.getLast()) || logged.containsAll(List.of(alias, aliased));
          assertThat(fixture.lookUp("p", fixture.cut).labels())
              .as("%s", logged)
              .hasSize(hasLabel ? 1 : 0);
        }
      }
      fixture.applyCut(entries);

      assertThat(fixture.lookUp("p", fixture.cut).labels())
          .containsExactly(createLabel("p", 0, false));
      assertThat(fixture.readExamples(1))
          .extracting(example -> example.outcome().label())
          .containsExactly(1);
      assertThat(fixture.getHeldLabelCount()).isZero();
      assertThat(
              fixture.readAll(store -> store.readActivity(0, fixture.cut)).stream()
                  .flatMap(activity -> activity.labelCounts().stream())
                  .mapToLong(JoinActivity.LabelCount::eventCount)
                  .sum())
          .isEqualTo(1);
    }
  }

  @Test
  void theFirstRequestIdOutlastsTheRetentionAndAFloodOfConflicts() {
    fixture.applyCut(List.of(new Alias("charge", "first")));
    fixture.advanceTime(ORIGIN + 1000 * DAY);
    fixture.finishMaintenance(fixture.cut);
    fixture.applyCut(
        IntStream.range(0, 20_000)
            .mapToObj(index -> new Alias("charge", "other" + index))
            .toList());
    fixture.finishMaintenance(fixture.cut);
    fixture.applyCut(
        List.of(
            new LabelEvent("charge", fixture.time, 0, LabelValue.FRAUD, 0, 0)
                .withName("charge", true)));

    assertThat(fixture.lookUp("first", fixture.cut).labels()).hasSize(1);
    List<AliasConflict> conflicts = fixture.readAll(store -> store.readAliasConflicts(fixture.cut));
    List<AliasConflict> expected =
        IntStream.range(0, 20_000)
            .mapToObj(index -> new AliasConflict("charge", "first", "other" + index, 3))
            .toList();
    assertThat(conflicts).hasSameSizeAs(expected);
    assertThat(conflicts.subList(0, 64)).isEqualTo(expected.subList(0, 64));
    assertThat(Set.copyOf(conflicts)).isEqualTo(Set.copyOf(expected));
  }

  @Test
  void manyEventsOfOneAliasAreForwardedInPagesThatExpire() {
    int eventCount = 5000;
    fixture.applyCut(
        IntStream.range(0, eventCount)
            .mapToObj(revision -> createLabel("charge", revision, true))
            .toList());
    assertThat(fixture.getHeldLabelCount()).isEqualTo(eventCount);
    fixture.applyCut(List.of(new Alias("charge", "p"), fixture.createRecord("p", ORIGIN, 0, 1)));
    assertThat(fixture.getHeldLabelCount()).isZero();
    assertThat(fixture.lookUp("p", fixture.cut).labels()).hasSize(eventCount);

    int slot = HashRange.getSlot(StoreFixture.HASHER.hashAlias("charge"));
    long position = OutboxPage.getFirstPosition(slot);
    long endPosition = OutboxPage.getFirstPosition(slot + 1);
    fixture.reopenStore(0);
    fixture.reopenStore(1);
    fixture.finishMaintenance(0);
    fixture.findStore(slot).expireOutbox(fixture.cut - 1);
    assertThat(fixture.findStore(slot).readOutbox(fixture.cut, position, endPosition).entries())
        .hasSizeBetween(16_000, 17_000);
    assertThat(fixture.findStore(slot).readOutbox(fixture.cut + 1, position, endPosition)).isNull();
    fixture.findStore(slot).expireOutbox(fixture.cut);
    assertThat(fixture.findStore(slot).readOutbox(fixture.cut, position, endPosition)).isNull();
  }

  /**
   * Returns two stores, of which one has the alias {@code charge} and the other the id {@code p}.
   */
  private static StoreFixture createFixture() {
    StoreFixture created = new StoreFixture();
    int idSlot = HashRange.getSlot(StoreFixture.HASHER.hash("p"));
    int aliasSlot = HashRange.getSlot(StoreFixture.HASHER.hashAlias("charge"));
    created.splitStore(0, Math.max(idSlot, aliasSlot));
    created.setTime(ORIGIN + 2 * DAY);
    return created;
  }

  private static LabelEvent createLabel(String key, int revision, boolean aliased) {
    return new LabelEvent(key, ORIGIN + DAY, revision, LabelValue.FRAUD, 0, 0)
        .withName(key, aliased);
  }
}
