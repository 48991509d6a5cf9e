package labeljoin.server.grpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import labeljoin.api.v1.AggregateCut;
import labeljoin.api.v1.AggregateCutRequest;
import labeljoin.api.v1.AliasBatch;
import labeljoin.api.v1.AliasReceipt;
import labeljoin.api.v1.CandidatesReply;
import labeljoin.api.v1.CandidatesRequest;
import labeljoin.api.v1.ClusterStatus;
import labeljoin.api.v1.Cut;
import labeljoin.api.v1.DiscoverRequest;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.ErasedIds;
import labeljoin.api.v1.ErasedIdsRequest;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.ExampleChangesRequest;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.ExplanationReply;
import labeljoin.api.v1.ExplanationRequest;
import labeljoin.api.v1.FeatureStatisticsReply;
import labeljoin.api.v1.FeatureStatisticsRequest;
import labeljoin.api.v1.FlushRequest;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelReceipt;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.QualityReply;
import labeljoin.api.v1.QualityRequest;
import labeljoin.api.v1.StatusRequest;
import labeljoin.control.source.SourceProtocol;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.Shard;
import labeljoin.learning.trainer.protocol.CandidateReader.Summary;
import labeljoin.node.api.LabelService;
import labeljoin.node.api.ReadService;
import labeljoin.server.api.AccessCheck.Kind;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.Explanations;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.security.Authorizer;

/** The gRPC calls that may block. {@link ScoringCalls} serves the others. */
final class LabeljoinService extends LabeljoinGrpc.LabeljoinImplBase {
  private final ScorerApi api;

  private final Executor workers;

  LabeljoinService(ScorerApi api, Executor workers) {
    this.api = api;

    this.workers = workers;
  }

  @Override
  public void sendLabels(LabelBatch batch, StreamObserver<LabelReceipt> observer) {
    sendReply(
        observer,
        Kind.WRITE,
        () -> {
          WorkerCalls.checkScope(Authorizer.getLabelScope(batch.getSource()));
          LabelService.Receipt receipt =
              api.appendLabels(WorkerCalls.getGrant(), () -> LabelBatchReader.readBatch(batch));
          SourceProtocol.Outcome outcome = receipt.outcome();
          LabelReceipt.Builder reply =
              LabelReceipt.newBuilder()
                  .setAcceptedCount(receipt.acceptedCount())
                  .setReplacesEarlierId(outcome.replacesEarlierId())
                  .setAwaitsResend(outcome.awaitsResend());
          Optional.ofNullable(outcome.resumeOffset()).ifPresent(reply::setResumeOffset);
          Optional.ofNullable(outcome.resumeLeaderEpoch()).ifPresent(reply::setResumeLeaderEpoch);
          Optional.ofNullable(outcome.knownStreamId()).ifPresent(reply::setKnownStreamId);
          Optional.ofNullable(outcome.otherGroup()).ifPresent(reply::setOtherGroup);
          return reply.build();
        });
  }

  @Override
  public void sendAliases(AliasBatch batch, StreamObserver<AliasReceipt> observer) {
    sendReply(
        observer,
        Kind.WRITE,
        () -> {
          WorkerCalls.checkScope(Authorizer.ALIAS);
          int acceptedCount =
              api.appendAliases(
                  WorkerCalls.getGrant(), () -> LabelBatchReader.readAliasBatch(batch));
          return AliasReceipt.newBuilder().setAcceptedCount(acceptedCount).build();
        });
  }

  @Override
  public void flush(FlushRequest request, StreamObserver<Cut> observer) {
    sendReply(
        observer,
        Kind.READ,
        () -> {
          WorkerCalls.checkScope(Authorizer.READ);
          return ClusterMessages.toCut(api, Blocking.await(api.reads.flush()));
        });
  }

  @Override
  public void getAggregateCut(AggregateCutRequest request, StreamObserver<AggregateCut> observer) {
    sendReply(
        observer,
        Kind.READ,
        () -> {
          WorkerCalls.checkScope(Authorizer.READ);
          return AggregateCut.newBuilder()
              .setNumber(Blocking.await(api.scoring.readAggregateCut()))
              .build();
        });
  }

  @Override
  public void findErasedIds(ErasedIdsRequest request, StreamObserver<ErasedIds> observer) {
    sendReply(
        observer,
        Kind.READ,
        () -> {
          WorkerCalls.checkScope(Authorizer.ADMIN);
          var erased =
              Blocking.await(api.reads.findErasedIds(List.copyOf(request.getRequestIdsList())));
          return ErasedIds.newBuilder()
              .addAllRequestIds(erased.requestIds())
              .setHasErasures(erased.hasErasures())
              .build();
        });
  }

  @Override
  public void getStatus(StatusRequest request, StreamObserver<ClusterStatus> observer) {
    sendReply(
        observer,
        Kind.STATUS,
        () -> {
          WorkerCalls.checkScope(Authorizer.READ);
          return ClusterMessages.toStatus(api, Blocking.await(api.status.readCurrentStatus()));
        });
  }

  @Override
  public void discover(DiscoverRequest request, StreamObserver<Discovery> observer) {
    sendReply(observer, Kind.STATUS, () -> ClusterMessages.toDiscovery(api));
  }

  @Override
  public void readExamples(ExamplesRequest request, StreamObserver<ExampleBatch> observer) {
    streamExamples(
        observer,
        request.getOmitFeatures(),
        () -> api.readExamples(toFilter(request), request.getOmitFeatures()));
  }

  private ReadService.ExampleFilter toFilter(ExamplesRequest request) {
    if (request.getOmitStoppedWeights()
        && api.services.state().getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      throw new ServiceException(
          ErrorCode.CONFLICT, "omit_stopped_weights needs `labeljoin upgrade finalize`");
    }
    return new ReadService.ExampleFilter(
        request.getAllPredictions() ? null : request.getWindow(),
        request.hasCut() ? request.getCut() : null,
        request.hasFromTimeMs() ? request.getFromTimeMs() : Long.MIN_VALUE,
        request.hasToTimeMs() ? request.getToTimeMs() : Long.MAX_VALUE,
        toShard(request.getShard(), request.getShardCount()),
        request.getOmitStoppedWeights());
  }

  private static Shard toShard(int index, int count) {
    return new Shard(index, count == 0 ? 1 : count);
  }

  @Override
  public void readExampleChanges(
      ExampleChangesRequest request, StreamObserver<ExampleBatch> observer) {
    Long cut = request.hasCut() ? request.getCut() : null;
    streamExamples(
        observer,
        request.getOmitFeatures(),
        () ->
            api.reads.readExampleChanges(
                request.getAfterCut(),
                cut,
                request.hasWindow() ? request.getWindow() : null,
                toShard(request.getShard(), request.getShardCount()),
                request.getIncludeDeleted(),
                request.getOmitFeatures()));
  }

  @Override
  public void getQuality(QualityRequest request, StreamObserver<QualityReply> observer) {
    sendReply(
        observer,
        Kind.READ,
        () -> {
          WorkerCalls.checkScope(Authorizer.READ);
          return QualityMessages.toReply(
              api.quality.readReport(QualityMessages.toArguments(request)));
        });
  }

  @Override
  public void getFeatureStatistics(
      FeatureStatisticsRequest request, StreamObserver<FeatureStatisticsReply> observer) {
    sendReply(
        observer,
        Kind.READ,
        () -> {
          WorkerCalls.checkScope(Authorizer.READ);
          return ClusterMessages.toFeatureStatistics(
              api.readFeatureStatistics(
                  request.hasFromTimeMs() ? request.getFromTimeMs() : null,
                  request.hasToTimeMs() ? request.getToTimeMs() : null));
        });
  }

  @Override
  public void listCandidates(CandidatesRequest request, StreamObserver<CandidatesReply> observer) {
    sendReply(
        observer,
        Kind.READ,
        () -> {
          WorkerCalls.checkScope(Authorizer.READ);
          CandidatesReply.Builder reply = CandidatesReply.newBuilder();
          for (Summary candidate : Blocking.await(api.modelAdmin.listCandidates())) {
            reply
                .addCandidatesBuilder()
                .setName(candidate.name())
                .setSha256(candidate.sha256())
                .setCut(candidate.cut())
                .putAllNotes(candidate.notes());
          }
          return reply.build();
        });
  }

  @Override
  public void explainPrediction(
      ExplanationRequest request, StreamObserver<ExplanationReply> observer) {
    sendReply(
        observer,
        Kind.READ,
        () -> {
          WorkerCalls.checkScope(Authorizer.READ);
          Explanations.Result result =
              api.explanations.explainPrediction(
                  request.getRequestId(),
                  request.hasEventTimeMs() ? request.getEventTimeMs() : null,
                  request.hasAttempt() ? Long.valueOf(request.getAttempt()) : null);
          return ExplanationReply.newBuilder()
              .setEventTimeMs(result.record().eventTime)
              .setAttempt(result.record().attempt)
              .setModelVersion(result.record().modelVersion)
              .setScore(result.record().score)
              .setBaseLogit(result.explanation().baseLogit())
              .putAllContributions(result.explanation().contributions())
              .build();
        });
  }

  private void streamExamples(
      StreamObserver<ExampleBatch> observer,
      boolean omitFeatures,
      Supplier<CompletableFuture<ReadService.Snapshot<ExampleColumns>>> open) {
    try {
      WorkerCalls.checkScope(Authorizer.READ);
      api.access.confirmGrant(WorkerCalls.getGrant());
      CompletableFuture<ReadService.Snapshot<ExampleColumns>> opened = open.get();
      ExampleStream stream =
          new ExampleStream(
              api, WorkerCalls.getGrant(), (ServerCallStreamObserver<ExampleBatch>) observer);
      workers.execute(() -> stream.sendExamples(opened, omitFeatures));
    } catch (RuntimeException failure) {
      observer.onError(GrpcErrors.toStatus(failure).asRuntimeException());
    }
  }

  private <R> void sendReply(StreamObserver<R> observer, Kind kind, Supplier<R> call) {
    try {
      observer.onNext(api.access.runCall(WorkerCalls.getGrant(), kind, call));
      observer.onCompleted();
    } catch (RuntimeException failure) {
      observer.onError(GrpcErrors.toStatus(failure).asRuntimeException());
    }
  }
}
