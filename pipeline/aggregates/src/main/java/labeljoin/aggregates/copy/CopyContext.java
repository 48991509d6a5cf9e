package labeljoin.aggregates.copy;

import labeljoin.aggregates.placement.PlacementView;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinReader;
import labeljoin.core.runtime.NodeContext;

/** What all copies of a scorer use. */
record CopyContext(
    NodeContext node, ClusterState state, Cuts cuts, JoinReader join, PlacementView view) {}
