package labeljoin.control.cut;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.control.term.Term;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.LogCollector;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;

/** Serves cuts and flushes on the controller. */
public final class CutService {
  private static final int MAX_REPLY_BYTES = 1 << 20;

  /**
   * Asks for consecutive cuts.
   *
   * @param confirmAbsence whether an empty reply must prove that {@code firstCut} does not exist
   */
  public record ReadRequest(long firstCut, int maxCount, boolean confirmAbsence) {}

  /** The cuts; none if the first is in the future, or in the archive according to {@code index}. */
  public record ReadReply(List<byte[]> encodedCuts, CutIndex index) {}

  /** A cut's number. */
  public record CutNumber(long number) {}

  public static final Endpoint<ReadRequest, ReadReply> READ_CUTS =
      new Endpoint<>("cut.read", 1, ReadRequest.class, ReadReply.class, TrafficClass.CONTROL);
  public static final Endpoint<Empty, CutNumber> READ_JOINED_CUT =
      new Endpoint<>("cut.read-joined", 1, Empty.class, CutNumber.class, TrafficClass.CONTROL);
  public static final Endpoint<Empty, CutSummary> FLUSH =
      new Endpoint<>("cut.flush", 1, Empty.class, CutSummary.class, TrafficClass.CONTROL);

  public static final Endpoint<Empty, CutSummary> CONFIRM_TIME =
      new Endpoint<>("cut.confirm-time", 1, Empty.class, CutSummary.class, TrafficClass.CONTROL);

  /** The newest cut with its segments, which spares each joiner a call of {@link #READ_CUTS}. */
  public record EncodedCut(long number, byte[] content) {}

  public static final StateKey<EncodedCut> NEWEST_ENCODED_CUT =
      new StateKey<>("newest-encoded-cut", EncodedCut.class, false).withReceiverRoles(Role.JOINER);

  private final Term term;
  private final CutStore store;
  private final CutLoop cutLoop;

  public CutService(Term term, CutStore store, CutLoop cutLoop) {
    this.term = term;
    this.store = store;
    this.cutLoop = cutLoop;
  }

  public void serveEndpoints() {
    term.subscribe(StateKeys.MEMBERSHIP, this::chooseRememberingPeers);
    term.serve(READ_CUTS, (sender, request) -> handleRead(request));
    serveForWaitingCaller(READ_JOINED_CUT, this::readJoinedCut);
    serveForWaitingCaller(FLUSH, cutLoop::flush);
    var aliasClaims = new AliasClaims(term.getLoop(), term.getContext().getClock(), cutLoop::flush);
    term.serve(
        AliasClaims.CLAIM,
        (_, request) -> CompletableFuture.completedFuture(aliasClaims.claimBatches(request)));
    TimedCommand.serveBothForms(term, CONFIRM_TIME, (_, _) -> cutLoop.confirmTime());
    term.serve(
        LogCollector.WAKE_UP,
        (_, _) -> {
          cutLoop.wakeUp();
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  /**
   * Without a controller, a status is the highest joined cut that any scorer knows, and the scorer
   * that returned a cut may have restarted. So one scorer per zone learns each cut at once.
   */
  private void chooseRememberingPeers(Membership membership) {
    Map<String, String> nodeIdsByZone = new HashMap<>();
    for (Membership.Member scorer : membership.getMembers(Role.SCORER)) {
      if (scorer.up()) {
        nodeIdsByZone.putIfAbsent(scorer.spec().zone(), scorer.spec().id());
      }
    }
    term.getPublisher().setRememberingPeers(Set.copyOf(nodeIdsByZone.values()));
  }

  /** The sender goes on to wait for {@link StateKeys#JOIN_PROGRESS} to reach the reply's cut. */
  private <R> void serveForWaitingCaller(
      Endpoint<Empty, R> endpoint, Supplier<CompletableFuture<R>> handler) {
    term.serve(
        endpoint,
        (senderId, _) -> {
          term.getPublisher().expediteNode(senderId);
          return handler.get();
        });
  }

  private CompletableFuture<ReadReply> handleRead(ReadRequest request) {
    return request.confirmAbsence() && request.firstCut() > store.getNewestSummary().number()
        ? term.confirmLeadership().thenApply(ignored -> readCuts(request))
        : CompletableFuture.completedFuture(readCuts(request));
  }

  private ReadReply readCuts(ReadRequest request) {
    List<byte[]> cuts = new ArrayList<>();
    if (store.getIndex().getCeilingIndex(request.firstCut()) >= store.getIndex().firstStoredCut()) {
      long byteCount = 0;
      for (byte[] cut : store.getEncodedCuts(request.firstCut())) {
        if (cuts.size() >= request.maxCount() || byteCount >= MAX_REPLY_BYTES) {
          break;
        }
        cuts.add(cut);
        byteCount += cut.length;
      }
    }
    return new ReadReply(cuts, store.getIndex());
  }

  private CompletableFuture<CutNumber> readJoinedCut() {
    JoinProgress progress = term.get(StateKeys.JOIN_PROGRESS);
    if (progress == null) {
      throw ServiceException.unavailable("the controller has not loaded the join's progress yet");
    }
    return term.confirmLeadership().thenApply(ignored -> new CutNumber(progress.joinedCut()));
  }
}
