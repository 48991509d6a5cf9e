// Shows /v1/quality.

import { createBadge, createElement, createFigure, createTable, createTime, getElement, setChildren } from "./dom.js";
import { formatCount, formatNumber, formatPercent } from "./format.js";
import { createPlot } from "./plot.js";

export const DECLINE_RATES = [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1];
const SEGMENT_DECLINE_RATE = 0.01;
const MODEL_CLASSES = ["primary", "secondary"];

function createEstimate(estimate, format, className = "") {
  return estimate
    ? createElement(`span.estimate.${className}`, format(estimate.estimate), " ", createElement("small", `(${format(estimate.low)} to ${format(estimate.high)})`))
    : "–";
}

function createModelName(model, index) {
  return createElement(`strong.name.${MODEL_CLASSES[index]}`, model.model);
}

/** Marks a ratio whose interval excludes 1. */
function createCalibration({ observed_over_expected: ratio }) {
  return createEstimate(ratio, formatNumber, ratio && (ratio.low > 1 || ratio.high < 1) ? "warning" : "");
}

function createVerdict(name, gain) {
  const [text, className] = gain.low > 0 ? ["better", "good"] : gain.high < 0 ? ["worse", "bad"] : ["not clearly different", "muted"];
  return createElement("p", createBadge(`${name}: ${text}`, className), " gain ", createEstimate(gain, formatNumber));
}

function createComparison(model) {
  return model?.log_loss_gain
    ? [
        createElement("h3", model.model, " against served, on the same payments"),
        createElement("div.verdicts", createVerdict("Average precision", model.average_precision_gain), createVerdict("Log loss", model.log_loss_gain)),
      ]
    : [];
}

function createSummary(report) {
  const rate = report.fraud_rate;
  const figures = createElement(
    "div.figures",
    createFigure(formatCount(report.payment_count), "payments"),
    createFigure(formatPercent(rate?.estimate), rate ? `fraud rate, ${formatPercent(rate.low)} to ${formatPercent(rate.high)}` : "fraud rate"),
    createFigure(formatCount(report.reported_fraud_count), "reported frauds"),
    createFigure(formatPercent(report.unmeasured_share), "unmeasured"),
  );
  const rows = report.models.map((model, index) => [
    createModelName(model, index),
    createEstimate(model.average_precision, formatNumber),
    createEstimate(model.log_loss, formatNumber),
    createCalibration(model),
  ]);
  return [
    figures,
    ...(rate ? [createTable(["Model", "Average precision", "Log loss", "Observed / expected"], rows)] : []),
    ...createComparison(report.models[1]),
    createElement("ul.notes", ...report.notes.map(({ message }) => createElement("li", `${message[0].toUpperCase()}${message.slice(1)}.`))),
  ];
}

function renderCharts({ models }) {
  const listSeries = (listPoints) => models.map((model, index) => ({ name: model.model, className: MODEL_CLASSES[index], points: listPoints(model) }));
  for (const field of ["precision", "recall"]) {
    const series = listSeries(({ thresholds }) => thresholds.filter((row) => row[field]).map((row) => ({ x: row.declined_share, ...row[field] })));
    setChildren(`${field}-chart`, ...createPlot(`${field} by decline rate`, series));
  }
  // A logarithmic axis cannot show a range of scores that has no fraud.
  const series = listSeries(({ calibration }) => calibration.filter((bin) => bin.fraud_rate.estimate > 0).map((bin) => ({ x: bin.mean_score, ...bin.fraud_rate })));
  setChildren("calibration-chart", ...createPlot("fraud rate by mean score", series, { hasDiagonal: true }));
}

function createThresholdTable({ models }, hasAmounts) {
  const rows = DECLINE_RATES.flatMap((rate, rateIndex) =>
    models.map((model, index) => {
      const row = model.thresholds[rateIndex];
      return [
        formatPercent(rate),
        createModelName(model, index),
        String(row.threshold),
        formatPercent(row.declined_share),
        createEstimate(row.precision, formatPercent),
        createEstimate(row.recall, formatPercent),
        ...(hasAmounts ? [createEstimate(row.fraud_amount, formatNumber)] : []),
      ];
    }),
  );
  return createTable(["Decline rate", "Model", "Threshold", "Declined", "Precision", "Recall", ...(hasAmounts ? ["Fraud amount stopped"] : [])], rows);
}

/** Returns a number, or the start of a range such as "[1.5, 3)"; else NaN. */
function parseLowerBound({ value }) {
  return typeof value === "number" ? value : Number(/^\[([^,]+), [^,]+\)$/.exec(value)?.[1]);
}

/** Numbers ascend, with the missing ones last. Other values stay in the order of their size. */
function sortSegments(segments) {
  const present = segments.filter(({ value }) => value !== null);
  return present.some((segment) => Number.isNaN(parseLowerBound(segment)))
    ? segments
    : [...present.sort((a, b) => parseLowerBound(a) - parseLowerBound(b)), ...segments.filter(({ value }) => value === null)];
}

function createSegmentTable({ segments }) {
  const rows = sortSegments(segments).flatMap((segment) =>
    segment.models.map((model, index) => {
      const row = model.thresholds[DECLINE_RATES.indexOf(SEGMENT_DECLINE_RATE)];
      return [
        segment.value === null ? createElement("span.muted", "missing") : createElement("code", segment.value === "" ? '""' : String(segment.value)),
        createModelName(model, index),
        formatCount(segment.payment_count),
        createEstimate(segment.fraud_rate, formatPercent),
        createEstimate(model.average_precision, formatNumber),
        createCalibration(model),
        formatPercent(row.declined_share),
        createEstimate(row.recall, formatPercent),
      ];
    }),
  );
  return createTable(["Value", "Model", "Payments", "Fraud rate", "Average precision", "Observed / expected", "Declined", "Recall"], rows);
}

function showCards(hasEstimates, hasSegments) {
  document.querySelectorAll(".report").forEach((card) => (card.hidden = !hasEstimates));
  getElement("segments-card").hidden = !hasSegments;
}

export function hideReport() {
  setChildren("period");
  showCards(false, false);
}

export function renderReport(report, by, hasAmounts) {
  setChildren("period", createTime(report.from_time), " to ", createTime(report.to_time), " UTC, corrected for label delay and declines, with 95% intervals");
  setChildren("summary", ...createSummary(report));
  showCards(report.fraud_rate !== null, report.segments?.length > 0);
  renderCharts(report);
  setChildren("thresholds", createThresholdTable(report, hasAmounts));
  if (report.segments) {
    setChildren("segments-note", `by ${by}, at the thresholds that decline ${formatPercent(SEGMENT_DECLINE_RATE)} of all payments`);
    setChildren("segments", createSegmentTable(report));
  }
}
