package labeljoin.server.grpc;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import labeljoin.api.v1.CalibrationBin;
import labeljoin.api.v1.ModelQuality;
import labeljoin.api.v1.QualityFigures;
import labeljoin.api.v1.QualityNote;
import labeljoin.api.v1.QualityReply;
import labeljoin.api.v1.QualityRequest;
import labeljoin.api.v1.QualitySegment;
import labeljoin.api.v1.ThresholdQuality;
import labeljoin.learning.quality.Estimate;
import labeljoin.learning.quality.QualityReport;
import labeljoin.server.api.QualityService;
import org.jspecify.annotations.Nullable;

/** Converts the messages of {@code GetQuality}. */
final class QualityMessages {
  private QualityMessages() {}

  static QualityService.Arguments toArguments(QualityRequest request) {
    return new QualityService.Arguments(
        request.hasFromTimeMs() ? request.getFromTimeMs() : null,
        request.hasToTimeMs() ? request.getToTimeMs() : null,
        request.getModelsList(),
        request.getDeclineRatesList(),
        request.hasBy() ? request.getBy() : null,
        request.hasAmountFeature() ? request.getAmountFeature() : null);
  }

  static QualityReply toReply(QualityService.Result result) {
    QualityReply.Builder reply =
        QualityReply.newBuilder()
            .setCut(result.cut())
            .setFromTimeMs(result.fromTime())
            .setToTimeMs(result.toTime())
            .setLabelTimeMs(result.labelTime())
            .setTotal(toFigures(result.report().total()));
    for (QualityReport.Segment segment :
        Objects.requireNonNullElse(result.report().segments(), List.<QualityReport.Segment>of())) {
      QualitySegment.Builder builder =
          reply.addSegmentsBuilder().setFigures(toFigures(segment.figures()));
      if (segment.value() != null) {
        builder.setValue(segment.value().toString());
      }
    }
    for (QualityReport.Note note : result.report().notes()) {
      reply.addNotes(
          QualityNote.newBuilder().setCode(note.code().getApiName()).setMessage(note.message()));
    }
    return reply.build();
  }

  private static QualityFigures toFigures(QualityReport.Figures figures) {
    QualityFigures.Builder builder =
        QualityFigures.newBuilder()
            .setPaymentCount(figures.paymentCount())
            .setReportedFraudCount(figures.reportedFraudCount())
            .setExploredFraudCount(figures.exploredFraudCount());
    setNumber(builder::setUnmeasuredShare, figures.unmeasuredShare());
    setEstimate(builder::setFraudRate, figures.fraudRate());
    figures.models().forEach(model -> builder.addModels(toModel(model)));
    return builder.build();
  }

  private static ModelQuality toModel(QualityReport.ModelFigures model) {
    ModelQuality.Builder builder = ModelQuality.newBuilder().setModel(model.model());
    setNumber(builder::setMeanScore, model.meanScore());
    setEstimate(builder::setAveragePrecision, model.averagePrecision());
    setEstimate(builder::setLogLoss, model.logLoss());
    setEstimate(builder::setObservedOverExpected, model.observedOverExpected());
    setEstimate(builder::setAveragePrecisionGain, model.averagePrecisionGain());
    setEstimate(builder::setLogLossGain, model.logLossGain());
    model.thresholds().forEach(figures -> builder.addThresholds(toThreshold(figures)));
    for (QualityReport.CalibrationBin bin : model.calibration()) {
      CalibrationBin.Builder binBuilder =
          builder
              .addCalibrationBuilder()
              .setMeanScore(bin.meanScore())
              .setPaymentCount(bin.paymentCount());
      setEstimate(binBuilder::setFraudRate, bin.fraudRate());
    }
    return builder.build();
  }

  private static ThresholdQuality toThreshold(QualityReport.ThresholdFigures figures) {
    ThresholdQuality.Builder builder =
        ThresholdQuality.newBuilder().setDeclineRate(figures.declineRate());
    setNumber(value -> builder.setThreshold((float) value), figures.threshold());
    setNumber(builder::setDeclinedShare, figures.declinedShare());
    setEstimate(builder::setPrecision, figures.precision());
    setEstimate(builder::setRecall, figures.recall());
    setEstimate(builder::setFraudAmount, figures.fraudAmount());
    return builder.build();
  }

  private static void setNumber(DoubleConsumer setter, double value) {
    if (!Double.isNaN(value)) {
      setter.accept(value);
    }
  }

  private static void setEstimate(
      Consumer<labeljoin.api.v1.Estimate> setter, @Nullable Estimate estimate) {
    if (estimate != null) {
      setter.accept(
          labeljoin.api.v1.Estimate.newBuilder()
              .setEstimate(estimate.estimate())
              .setLow(estimate.low())
              .setHigh(estimate.high())
              .build());
    }
  }
}
