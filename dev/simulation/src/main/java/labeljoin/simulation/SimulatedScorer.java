package labeljoin.simulation;

import labeljoin.control.AdminClient;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.node.NodeServices;
import labeljoin.node.api.LabelService;
import labeljoin.node.api.ReadService;
import labeljoin.node.api.StatusService;
import labeljoin.scoring.BatchScorer;
import labeljoin.scoring.ScoringService;

/** The public API of one running scorer, below its HTTP and gRPC layers. */
public record SimulatedScorer(
    NodeServices services,
    EventLoop loop,
    ScoringService scoring,
    BatchScorer batchScorer,
    LabelService labels,
    ReadService reads,
    StatusService status,
    AdminClient admin) {
  static SimulatedScorer start(NodeServices services) {
    NodeContext context = services.context();
    EventLoop loop = context.createLoop("client");
    ScoringService scoring =
        new ScoringService(
            context, services.state(), services.log(), services.models(), services.aggregates());
    StatusService status =
        new StatusService(context, services.state(), services.cuts(), services.models());
    return new SimulatedScorer(
        services,
        loop,
        scoring,
        scoring.createBatchScorer(loop),
        new LabelService(context, services.state(), services.log()),
        new ReadService(context, services.state(), services.cuts(), services.join(), status),
        status,
        new AdminClient(context, services.state()));
  }
}
