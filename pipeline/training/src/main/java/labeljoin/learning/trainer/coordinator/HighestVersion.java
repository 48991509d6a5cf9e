package labeljoin.learning.trainer.coordinator;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.PositionFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the highest version number that a coordinator has seen in its identity directory. A restore
 * of the data directories leaves it there, so the next controller can tell which numbers were used.
 */
public final class HighestVersion {
  private static final Logger LOG = LoggerFactory.getLogger(HighestVersion.class);
  private static final String PATH = "highest-version";
  private static final Envelope ENVELOPE = new Envelope("LJHV", 1);
  private static final long TIMEOUT_MILLIS = 500;

  record Seen(int version) {}

  /** Raises the receiver's number to the request's, and returns the result. */
  private static final Endpoint<Seen, Seen> RAISE =
      new Endpoint<>(
          "training.highest-version", 1, Seen.class, Seen.class, Endpoint.TrafficClass.CONTROL);

  private final PositionFile<Seen> file;

  private HighestVersion(NodeContext context) {
    file =
        new PositionFile<>(
            context.getIdentityDisk(),
            PATH,
            ENVELOPE,
            Seen.class,
            Comparator.comparingInt(Seen::version));
  }

  public static void start(NodeContext context) {
    HighestVersion highest = new HighestVersion(context);
    context
        .getNetwork()
        .serve(
            RAISE,
            context.createLoop(Loop.HIGHEST_VERSION),
            (_, seen) -> {
              highest.raiseVersion(seen.version);
              return CompletableFuture.completedFuture(new Seen(highest.getVersion()));
            });
  }

  /**
   * Tells the coordinators of a committed version. Returns, on the term's loop, the highest number
   * of those that answer, and never fails.
   */
  static CompletableFuture<Integer> exchangeWithCoordinators(ControllerTerm term, int version) {
    CompletableFuture<Integer> highest = CompletableFuture.completedFuture(0);
    for (NodeSpec node : term.getContext().getCluster().getInitialNodes(Role.COORDINATOR)) {
      highest =
          highest.thenCombine(
              term.getContext()
                  .getNetwork()
                  .call(node.id(), RAISE, new Seen(version), TIMEOUT_MILLIS, term.getLoop())
                  .handle((seen, failure) -> failure == null ? seen.version : 0),
              Math::max);
    }
    return highest;
  }

  private int getVersion() {
    Seen saved = file.getSaved();
    return saved == null ? 0 : saved.version;
  }

  private void raiseVersion(int version) {
    try {
      if (version > getVersion()) {
        file.save(new Seen(version));
      }
    } catch (UncheckedIOException e) {
      LOG.debug("cannot write {}; retrying at the next version: {}", PATH, e.getMessage());
    }
  }
}
