package labeljoin.server.http;

import static labeljoin.server.http.json.JsonOutput.writeObjects;
import static labeljoin.server.http.json.JsonOutput.writeOptionalNumber;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import labeljoin.core.ServiceException;
import labeljoin.core.request.FieldNames;
import labeljoin.learning.quality.Estimate;
import labeljoin.learning.quality.QualityReport;
import labeljoin.server.api.QualityService;
import labeljoin.server.http.json.JsonOutput;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/quality}. */
final class QualityRoute {
  private static final FieldNames FIELDS =
      new FieldNames(0, "model", "decline_rate", "amount_feature");

  private QualityRoute() {}

  static Route createRoute(QualityService service) {
    return new Route(
        HttpMethod.GET,
        "/v1/quality",
        Authorizer.READ,
        request -> {
          QualityService.Result result = service.readReport(parseArguments(request));
          return Reply.createJson(json -> writeResult(json, result));
        });
  }

  private static QualityService.Arguments parseArguments(Request request) {
    // The mask is not kept, since these fields may repeat. A misspelled one is refused.
    request.listNames().forEach(name -> FIELDS.markSeen(0, name));
    return new QualityService.Arguments(
        request.findTime("from_time"),
        request.findTime("to_time"),
        request.listStrings("model"),
        request.listStrings("decline_rate").stream().map(QualityRoute::parseRate).toList(),
        findSingleValue(request, "by"),
        findSingleValue(request, "amount_feature"));
  }

  private static @Nullable String findSingleValue(Request request, String name) {
    if (request.listStrings(name).size() > 1) {
      throw ServiceException.invalid(name + " occurs twice");
    }
    return request.findString(name);
  }

  private static double parseRate(String text) {
    try {
      return new BigDecimal(text).doubleValue();
    } catch (NumberFormatException e) {
      throw ServiceException.invalid(
          "decline_rate must be a number such as 0.01, not " + ServiceException.quoteName(text));
    }
  }

  private static void writeResult(JsonGenerator json, QualityService.Result result)
      throws IOException {
    json.writeNumberField("cut", result.cut());
    JsonOutput.writeTime(json, "from_time", result.fromTime());
    JsonOutput.writeTime(json, "to_time", result.toTime());
    JsonOutput.writeTime(json, "label_time", result.labelTime());
    writeFigures(json, result.report().total());
    List<QualityReport.Segment> segments = result.report().segments();
    if (segments != null) {
      writeObjects(json, "segments", segments, QualityRoute::writeSegment);
    }
    writeObjects(
        json,
        "notes",
        result.report().notes(),
        (_, note) -> {
          json.writeStringField("code", note.code().getApiName());
          json.writeStringField("message", note.message());
        });
  }

  private static void writeSegment(JsonGenerator json, QualityReport.Segment segment)
      throws IOException {
    json.writeObjectField("value", segment.value());
    writeFigures(json, segment.figures());
  }

  private static void writeFigures(JsonGenerator json, QualityReport.Figures figures)
      throws IOException {
    json.writeNumberField("payment_count", figures.paymentCount());
    writeOptionalNumber(json, "unmeasured_share", figures.unmeasuredShare());
    json.writeNumberField("reported_fraud_count", figures.reportedFraudCount());
    json.writeNumberField("explored_fraud_count", figures.exploredFraudCount());
    writeEstimate(json, "fraud_rate", figures.fraudRate());
    writeObjects(json, "models", figures.models(), QualityRoute::writeModel);
  }

  private static void writeModel(JsonGenerator json, QualityReport.ModelFigures model)
      throws IOException {
    json.writeStringField("model", model.model());
    writeOptionalNumber(json, "mean_score", model.meanScore());
    writeEstimate(json, "average_precision", model.averagePrecision());
    writeEstimate(json, "log_loss", model.logLoss());
    writeEstimate(json, "observed_over_expected", model.observedOverExpected());
    writeEstimate(json, "average_precision_gain", model.averagePrecisionGain());
    writeEstimate(json, "log_loss_gain", model.logLossGain());
    writeObjects(json, "thresholds", model.thresholds(), QualityRoute::writeThreshold);
    writeObjects(
        json,
        "calibration",
        model.calibration(),
        (_, bin) -> {
          json.writeNumberField("mean_score", bin.meanScore());
          json.writeNumberField("payment_count", bin.paymentCount());
          writeEstimate(json, "fraud_rate", bin.fraudRate());
        });
  }

  private static void writeThreshold(JsonGenerator json, QualityReport.ThresholdFigures figures)
      throws IOException {
    json.writeNumberField("decline_rate", figures.declineRate());
    if (Float.isNaN(figures.threshold())) {
      json.writeNullField("threshold");
    } else {
      // It is printed as a score is, so that the two compare equal.
      json.writeNumberField("threshold", figures.threshold());
    }
    writeOptionalNumber(json, "declined_share", figures.declinedShare());
    writeEstimate(json, "precision", figures.precision());
    writeEstimate(json, "recall", figures.recall());
    writeEstimate(json, "fraud_amount", figures.fraudAmount());
  }

  private static void writeEstimate(JsonGenerator json, String name, @Nullable Estimate estimate)
      throws IOException {
    if (estimate == null) {
      json.writeNullField(name);
      return;
    }
    json.writeObjectFieldStart(name);
    json.writeNumberField("estimate", estimate.estimate());
    json.writeNumberField("low", estimate.low());
    json.writeNumberField("high", estimate.high());
    json.writeEndObject();
  }
}
