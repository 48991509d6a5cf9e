package labeljoin.control;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import labeljoin.control.admin.AdminService;
import labeljoin.control.admin.ProtocolRegistry;
import labeljoin.control.admin.SchemaRegistry;
import labeljoin.control.admin.TokenRegistry;
import labeljoin.control.agent.ClockProtocol;
import labeljoin.control.completeness.FrontierPlanner;
import labeljoin.control.cut.CutArchiver;
import labeljoin.control.cut.CutLoop;
import labeljoin.control.cut.CutService;
import labeljoin.control.cut.CutStore;
import labeljoin.control.election.Election;
import labeljoin.control.election.ReachabilityCheck;
import labeljoin.control.membership.MemberRegistry;
import labeljoin.control.source.SourceRegistry;
import labeljoin.control.term.ElectionResult;
import labeljoin.control.term.EndpointRouter;
import labeljoin.control.term.Term;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ControllerModule;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.LogCollector;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.join.JoinReader;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.MetadataStore;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's part in control. It runs for election, and in each term that it wins it loads the
 * members, the schema and the cuts, waits for the agreed clock, and then starts new instances of
 * the modules and the cut loop.
 */
public final class Controller {
  private static final String HEALTH_COMPONENT = "control.start";

  private final NodeContext context;
  private final ClusterState state;
  private final MetadataStore store;
  private final Archive archive;
  private final JoinReader joinReader;
  private final Supplier<LogCollector> collectorFactory;
  private final List<Supplier<ControllerModule>> moduleFactories;
  private final Function<? super Term, CompletableFuture<?>> prepareMetadata;
  private final EventLoop loop;
  private final EndpointRouter router;
  private final LongConsumer termCounter;
  private volatile @Nullable Term term;

  private Controller(
      NodeContext context,
      ClusterState state,
      MetadataStore store,
      Archive archive,
      JoinReader joinReader,
      Supplier<LogCollector> collectorFactory,
      List<Supplier<ControllerModule>> moduleFactories,
      Function<? super Term, CompletableFuture<?>> prepareMetadata) {
    this.prepareMetadata = prepareMetadata;
    this.context = context;
    this.state = state;
    this.store = store;
    this.archive = archive;
    this.joinReader = joinReader;
    this.collectorFactory = collectorFactory;
    this.moduleFactories = moduleFactories;
    loop = context.createLoop(Loop.CONTROLLER);
    router = new EndpointRouter(context, loop);
    termCounter =
        context.getMetrics().addCounter("controller_terms", "Terms that this node has begun.");
  }

  /** Each term waits for {@code prepareMetadata} before it reads anything. */
  public static Controller start(
      NodeContext context,
      ClusterState state,
      MetadataStore store,
      Archive archive,
      JoinReader joinReader,
      Supplier<LogCollector> collectorFactory,
      List<Supplier<ControllerModule>> moduleFactories,
      Function<? super Term, CompletableFuture<?>> prepareMetadata) {
    Controller controller =
        new Controller(
            context,
            state,
            store,
            archive,
            joinReader,
            collectorFactory,
            moduleFactories,
            prepareMetadata);
    Election election = new Election(context, controller.loop, store, controller::startTerm);
    election.start();
    new ReachabilityCheck(context, controller.loop, state, election).start();
    context
        .getMetrics()
        .addGauge(
            "controller_epoch",
            "The epoch of the term that runs on this node; 0 on a standby.",
            controller::getActiveEpoch);
    return controller;
  }

  /** Returns the epoch of the term that runs on this node, or 0. Thread-safe. */
  public long getActiveEpoch() {
    Term current = term;
    return current == null || current.hasEnded() ? 0 : current.getEpoch();
  }

  private Term startTerm(ElectionResult result) {
    Term next = new Term(context, loop, store, router, result);
    term = next;
    termCounter.accept(1);
    next.reportHealth(
        HEALTH_COMPONENT,
        new Health(1, List.of(WaitReason.Code.CONTROLLER_STARTING.createReason()), List.of()));
    ProtocolRegistry protocol = new ProtocolRegistry(next);
    continueAfter(
        next,
        prepareMetadata.apply(next).thenCompose(_ -> protocol.loadVersion()),
        () -> loadState(next, protocol));
    return next;
  }

  private void loadState(Term next, ProtocolRegistry protocol) {
    MemberRegistry members = new MemberRegistry(next);
    SchemaRegistry schema = new SchemaRegistry(next);
    SourceRegistry sources = new SourceRegistry(next, schema::getConfig);
    TokenRegistry tokens = new TokenRegistry(next);
    CutStore cuts = new CutStore(next);
    CompletableFuture<?> loaded =
        CompletableFuture.allOf(
            members.loadMembers(state.getMembership()),
            schema.loadSchema().thenCompose(_ -> sources.loadSources()),
            tokens.loadTokens(),
            cuts.loadCuts());
    continueAfter(
        next,
        loaded,
        () -> {
          next.getAgreedClock().resumeFromCut(cuts.getNewestSummary());
          members.start();
          sources.start();
          continueAfter(
              next,
              next.getAgreedClock().awaitSamples(),
              () -> startModules(next, protocol, members, schema, sources, tokens, cuts));
        });
  }

  private void startModules(
      Term current,
      ProtocolRegistry protocol,
      MemberRegistry members,
      SchemaRegistry schema,
      SourceRegistry sources,
      TokenRegistry tokens,
      CutStore cuts) {
    if (cuts.isNewestCutInherited()) {
      // An operator has just restored or upgraded the cluster. A time by which all of its data has
      // expired is probably wrong, and needs an explicit confirmation.
      current
          .getAgreedClock()
          .confirmStepBefore(cuts.getNewestSummary().time() + schema.getConfig().retentionMillis());
    }
    schema.suspendExpiryUntilResume(sources, cuts);
    LogCollector collector = collectorFactory.get();
    List<ControllerModule> modules = new ArrayList<>(List.of(collector));
    moduleFactories.forEach(factory -> modules.add(factory.get()));
    CompletableFuture<?>[] starts =
        modules.stream().map(module -> module.start(current)).toArray(CompletableFuture<?>[]::new);
    for (CompletableFuture<?> start : starts) {
      continueAfter(current, start, () -> {});
    }
    CutLoop cutLoop =
        new CutLoop(
            current,
            current.getAgreedClock(),
            cuts,
            collector,
            sources,
            schema::getConfig,
            FrontierPlanner.create(current, joinReader, archive));
    new CutService(current, cuts, cutLoop).serveEndpoints();
    current.serve(ClockProtocol.AGREED_TIME, (_, _) -> current.getAgreedClock().readWallTime());
    new CutArchiver(current, cuts, archive).start();
    continueAfter(current, starts[0], cutLoop::start);
    continueAfter(
        current,
        CompletableFuture.allOf(starts),
        () -> {
          AdminService.serveCommands(
              current, protocol, members, schema, sources, tokens, cuts, modules);
          current.reportHealth(HEALTH_COMPONENT, Health.GOOD);
        });
  }

  /** Runs {@code step} when {@code future} succeeds, and ends the term if it fails. */
  private static void continueAfter(Term current, CompletableFuture<?> future, Runnable step) {
    current.getLoop().onComplete(future, ignored -> step.run(), current::end);
  }
}
