package labeljoin.node;

import java.util.List;
import java.util.function.Function;
import labeljoin.aggregates.AggregateService;
import labeljoin.aggregates.placement.SlotMover;
import labeljoin.control.ClockSynchronizer;
import labeljoin.control.ClusterAgent;
import labeljoin.control.Controller;
import labeljoin.control.CutClient;
import labeljoin.control.agent.MemberCheck;
import labeljoin.control.agent.PeerViewClient;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinReader;
import labeljoin.core.runtime.MetadataStore;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import labeljoin.join.coordinator.JoinCoordinator;
import labeljoin.join.joiner.Joiner;
import labeljoin.join.partition.Quarantine;
import labeljoin.join.query.JoinClient;
import labeljoin.join.shuffle.ShuffleSource;
import labeljoin.learning.serving.ModelCache;
import labeljoin.learning.trainer.Trainer;
import labeljoin.learning.trainer.coordinator.HighestVersion;
import labeljoin.learning.trainer.coordinator.TrainingCoordinator;
import labeljoin.log.LogCoordinator;
import labeljoin.log.LogNode;
import labeljoin.log.ReplicaLocator;
import labeljoin.node.backup.BackupCoordinator;
import labeljoin.node.backup.CopyRecovery;
import labeljoin.node.erasure.ErasureCoordinator;
import labeljoin.node.erasure.ErasureProtocol;
import labeljoin.node.role.LinkCheck;
import labeljoin.node.role.RoleHandover;
import labeljoin.node.role.RoleSupervisor;
import labeljoin.node.role.SupervisedCuts;
import labeljoin.node.role.SupervisedJoinReader;
import labeljoin.storage.ArchiveNode;
import labeljoin.storage.ArchiveReplica;
import org.jspecify.annotations.Nullable;

/**
 * The running components of one node. The server and the simulator both assemble a node here.
 *
 * @param scorer what the public API uses; null on a node without that role
 */
public record Node(
    ClusterState state,
    Cuts cuts,
    JoinReader join,
    Archive archive,
    RoleHandover handover,
    @Nullable NodeServices scorer) {
  /**
   * Starts the components of the node's roles. {@code openMetadataStore} is called on a coordinator
   * alone.
   */
  public static Node start(
      NodeContext context, Function<ClusterAgent, MetadataStore> openMetadataStore) {
    NodeSpec self = context.getSelf();
    ClusterAgent state = ClusterAgent.start(context);
    MemberCheck.serveEndpoints(context);
    ClockSynchronizer.start(context, state);
    Archive archive = ArchiveNode.start(context, state);
    RoleSupervisor supervisor = RoleSupervisor.start(context, state);
    Cuts cuts =
        new SupervisedCuts(
            supervisor, (role, roleState) -> new CutClient(role, roleState, archive));
    JoinReader join = new SupervisedJoinReader(supervisor, JoinClient::new);
    NodeServices scorer = null;
    if (self.hasRole(Role.SCORER)) {
      LogNode log = LogNode.start(context, state, new PeerViewClient(context.getNetwork()));
      supervisor.startRole(
          "shuffle", (role, roleState) -> ShuffleSource.start(role, roleState, log.getReader()));
      AggregateService aggregates =
          new AggregateService(context, state, log.getWriter()::getTickMicros);
      supervisor.startRole(
          "aggregates", (role, roleState) -> aggregates.startCopies(role, roleState, cuts, join));
      ErasureProtocol.serveScorerEndpoints(context, log.getWriter(), aggregates);
      scorer =
          new NodeServices(
              context,
              state,
              log.getWriter(),
              cuts,
              join,
              ModelCache.start(context, state, archive),
              aggregates,
              archive);
      ClusterMetrics.registerModelAge(context, scorer.models());
    }
    if (self.hasRole(Role.JOINER)) {
      supervisor.startRole(
          "joiner",
          (role, roleState) -> Joiner.start(role, roleState, cuts, new ReplicaLocator(roleState)));
    }
    Runnable startTrainer =
        () ->
            supervisor.startRole(
                "trainer",
                (role, roleState) ->
                    Trainer.start(role, roleState, cuts, new JoinClient(role, roleState), archive));
    if (self.hasRole(Role.TRAINER)) {
      startTrainer.run();
    } else if (self.hasRole(Role.JOINER)) {
      Trainer.awaitAssignment(self.id(), state, supervisor.getLoop(), startTrainer);
    }
    if (self.hasRole(Role.COORDINATOR)) {
      ClusterMetrics.register(context, state);
      HighestVersion.start(context);
      LinkCheck.start(context, state);
      supervisor.startRole("archive", ArchiveReplica::start);
      MetadataStore store = openMetadataStore.apply(state);
      supervisor.startRole(
          "controller",
          (role, roleState) -> {
            CopyRecovery recovery = new CopyRecovery(state);
            BackupCoordinator.Factory backups =
                new BackupCoordinator.Factory(
                    () -> new LogCoordinator(recovery::checkScorers, cuts::readCuts),
                    archive,
                    cuts);
            Controller.start(
                role,
                roleState,
                store,
                backups.getArchive(),
                new JoinClient(role, roleState),
                backups,
                List.of(
                    () -> term -> ErasureCoordinator.start(term, cuts, join),
                    JoinCoordinator::new,
                    () -> Quarantine::startModule,
                    () -> SlotMover.createModule(cuts),
                    () -> new TrainingCoordinator(roleState, backups.getArchive())),
                recovery::prepareMetadata);
          });
    }
    return new Node(state, cuts, join, archive, new RoleHandover(context, state, cuts), scorer);
  }
}
