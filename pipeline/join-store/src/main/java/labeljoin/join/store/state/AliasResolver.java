package labeljoin.join.store.state;

import labeljoin.core.config.Times;
import labeljoin.core.record.Alias;
import labeljoin.core.record.LabelEvent;

/**
 * Applies one cut's aliases and the label events that name them. An event is held under its alias
 * until that is known, and then goes to the {@link Outbox}. It reads no block.
 */
final class AliasResolver {
  private final StoreState state;
  private final PredictionUpdater updater;
  private final long cut;

  /** An alias resolves no held event with an earlier label time. */
  private final long minHeldTime;

  AliasResolver(StoreState state, PredictionUpdater updater, long cut, long minHeldTime) {
    this.state = state;
    this.updater = updater;
    this.cut = cut;
    this.minHeldTime = minHeldTime;
  }

  /** Only a name's first id claims events. It may leave unmatched ones. */
  void applyAlias(Alias alias, long aliasHash) {
    // A running purge omits new entries, and may not have given the alias its tombstone yet.
    if (state.erasures.isErased(aliasHash)
        || (state.isPurging() && state.aliases.isErased(alias.name()))) {
      return;
    }
    boolean claimsEvents =
        state.held.mayHaveEvents(aliasHash)
            && state.aliases.findRequestId(aliasHash, alias.name()) == null;
    boolean erased = state.erasures.isErased(alias.requestId());
    state.aliases.addAlias(aliasHash, erased ? AliasTable.ERASED : alias, cut);
    if (erased) {
      state.aliases.addTombstoneIfErased(aliasHash, alias.name(), cut);
    }
    if (claimsEvents) {
      state.held.claimEvents(
          aliasHash,
          alias.name(),
          () -> Long.MIN_VALUE,
          Times.NONE,
          minHeldTime,
          cut,
          held -> {
            updater.recordForwardedEvent(aliasHash, held.event());
            if (erased) {
              state.erasures.schedulePurge(cut, state.directory.getTime());
            } else {
              forwardEvent(
                  aliasHash,
                  held.event(),
                  alias.requestId(),
                  held.arrivalCut() != cut
                      && held.event().labelTime() < state.expiry.getRetainedTime(cut));
            }
          });
    }
  }

  void applyLabel(LabelEvent event, long aliasHash) {
    if (state.aliases.isErased(event.requestId()) || state.held.containsEvent(aliasHash, event)) {
      return;
    }
    String requestId = state.aliases.findRequestId(aliasHash, event.requestId());
    if (requestId == null) {
      state.held.holdEvent(aliasHash, event, cut);
      updater.recordHeldEvent(aliasHash, event);
    } else {
      forwardEvent(aliasHash, event, requestId, /* isUnmatched= */ false);
    }
  }

  private void forwardEvent(
      long aliasHash, LabelEvent event, String requestId, boolean isUnmatched) {
    state.outbox.addEvent(cut, aliasHash, event.withName(requestId, false), isUnmatched);
  }
}
