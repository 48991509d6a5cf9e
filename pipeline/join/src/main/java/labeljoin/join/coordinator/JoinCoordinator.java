package labeljoin.join.coordinator;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ControllerModule;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.join.JoinProgress;
import org.jspecify.annotations.Nullable;

/**
 * The join's part of the controller. It commits each partition's owner, replicas and checkpoint,
 * and the {@link JoinProgress}.
 *
 * <p>The log before a checkpoint is deleted, so the rule that matters is that a committed
 * checkpoint exists in two zones. Three things uphold it:
 *
 * <ul>
 *   <li>A joiner deletes only files that its last instructions do not list, and it reports as held
 *       only checkpoints that they do list. Instructions are computed from committed records, and
 *       keep listing a proposal while it is being committed.
 *   <li>A report counts as a holder's only if it carries the session id of this term's last
 *       instructions to that node. Otherwise the joiner could still act on an older controller's
 *       instructions, or the report could be a delayed one from before a restart, since which the
 *       node has deleted the files.
 *   <li>A joiner's first instructions of a term are sent only after confirming the leadership, so a
 *       restarted joiner cannot follow a deposed controller.
 * </ul>
 *
 * <p>Only a report from the current owner, in the current epoch, proposes a checkpoint or advances
 * the joined cut.
 */
public final class JoinCoordinator implements ControllerModule {
  private @Nullable CoordinatorTerm coordinator;

  @Override
  public CompletableFuture<?> start(ControllerTerm term) {
    CoordinatorTerm started = new CoordinatorTerm(term);
    coordinator = started;
    return started.start();
  }

  /** Empties each partition that no responsive joiner holds, and gives up lost cold objects. */
  @Override
  public CompletableFuture<List<String>> declareDataLost() {
    return Objects.requireNonNull(coordinator).declareDataLost();
  }
}
