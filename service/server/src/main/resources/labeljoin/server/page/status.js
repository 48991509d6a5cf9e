// Shows /v1/status and /v1/models.

import { Chart } from "./chart.js";
import { createBadge, createElement, createFigure, createTable, createTime, getElement, setChildren } from "./dom.js";
import { formatCount, formatDuration, formatPercent } from "./format.js";
import { showBanner } from "./shell.js";

const MAX_DETAILED_NODE_COUNT = 12;
const NODE_STATE_CLASSES = { up: "good", draining: "warning", down: "bad" };
const STAGE_STATE_CLASSES = { running: "good", waiting: "warning", stopped: "bad" };
const ORIGIN_PREFIXES = { rollback_of: "rollback of v", pin_of: "pin of v", imported_from: "imported from " };
const fraudChart = new Chart(formatPercent);

export function renderHealth(text, className, bannerText = "") {
  getElement("health").className = `badge ${className}`;
  setChildren("health", text);
  showBanner(bannerText);
}

function describeHealth(status) {
  const downCount = status.nodes.filter((node) => node.state === "down").length;
  const { scoring, join, training } = status.stages;
  const staleText = status.stale ? "The controller does not answer. Rate and latency are live; the rest is this scorer's last known view." : "";
  if (scoring.state === "stopped") {
    return ["Scoring is down", "bad", `${scoring.detail} ${staleText}`];
  } else if (status.stale) {
    return ["No controller", "bad", `${staleText} Scoring continues on the last good model.`];
  } else if (join.state === "stopped") {
    return ["The join has stopped", "bad", `${join.detail} Watermarks are shown as of that cut.`];
  } else if (downCount > 0) {
    return [`${downCount} of ${status.nodes.length} nodes down`, "bad"];
  } else if (status.under_replicated_count > 0) {
    return ["Under-replicated", "warning"];
  } else if (status.training_paused) {
    return ["Training paused", "warning"];
  }
  if (status.refusal_reason) {
    return ["Training held", "warning"];
  } else if (training.state !== "running") {
    return [`Training is ${training.state}`, STAGE_STATE_CLASSES[training.state]];
  } else if (status.wait_reasons.length > 0) {
    return ["Partly blocked", "warning"];
  }
  const warnings = status.training_warnings.filter((warning) => !warning.startsWith("cold_start"));
  if (warnings.length === 0) {
    return ["Healthy", "good"];
  }
  return [warnings.every((warning) => warning.startsWith("feature_")) ? "Check the features" : "Check the labels", "warning"];
}

function getLagMillis(status, time) {
  return time ? Date.parse(status.now) - Date.parse(time) : Infinity;
}

function renderStages({ stages }) {
  const createStage = ([name, { state, detail }]) =>
    createElement("p", createBadge(`${name} ${state}`, STAGE_STATE_CLASSES[state]), " ", createElement("small", detail));
  setChildren("stages", ...Object.entries(stages).map(createStage));
}

function renderFraudRates({ predicted_fraud_rate: predicted, observed_fraud_rate: observed }) {
  setChildren(
    "fraud",
    createFigure(formatPercent(predicted), "predicted", "primary"),
    createFigure(formatPercent(observed), "observed", "secondary"),
    createFigure(predicted !== null && observed > 0 ? (predicted / observed).toFixed(2) : "–", "ratio"),
  );
  setChildren("fraud-chart", fraudChart.addSample(predicted, observed));
}

function renderTraining(status) {
  setChildren("trainer", status.trainer_node ? `on ${status.trainer_node}, at cut ${formatCount(status.trained_cut)}` : "no active trainer");
  setChildren(
    "progress",
    createFigure(`v${status.model_version}`, status.pinned_version === null ? "serving model" : "serving model, pinned"),
    createFigure(formatCount(status.pending_count), "live predictions"),
    createFigure(formatCount(status.held_label_count), "held labels"),
    createFigure(formatCount(status.under_replicated_count), "under-replicated", status.under_replicated_count ? "warning" : ""),
  );
  const items = status.wait_reasons.map((reason) => createElement("li", reason));
  if (status.refusal_reason && !status.wait_reasons.some((reason) => reason.includes(status.refusal_reason))) {
    items.unshift(createElement("li.warning", status.refusal_reason));
  }
  const warnings = status.training_warnings.map((warning) => createElement("li.warning", warning));
  const { state, detail } = status.stages.training;
  const idleText =
    state === "running" ? `Nothing blocks training. A round runs every ${formatDuration(status.training_interval_ms)}.` : `Training is ${state}. ${detail}`;
  setChildren("wait-reasons", ...(items.length ? items : [createElement("li.muted", idleText)]), ...warnings);
}

function renderNodes({ nodes, stale }) {
  const createNode = (node) => {
    const roles = node.roles.join(", ");
    const text = node.state === "up" ? node.id : `${node.id} ${node.state}`;
    const badge = createBadge(text, stale && node.state === "up" ? "muted" : NODE_STATE_CLASSES[node.state], roles);
    return nodes.length > MAX_DETAILED_NODE_COUNT ? badge : createElement("p", badge, createElement("small", roles));
  };
  const createZone = (zone) => {
    const members = nodes
      .filter((node) => node.zone === zone)
      .sort((a, b) => (a.state === "up") - (b.state === "up") || a.id.localeCompare(b.id, "en", { numeric: true }));
    return createElement("div", createElement("h3", `Zone ${zone}`), createElement("div.badges", ...members.map(createNode)));
  };
  const upCount = nodes.filter((node) => node.state !== "down").length;
  setChildren("node-count", `${upCount} of ${nodes.length} up${stale ? " as this scorer sees them" : ""}`);
  setChildren("zones", ...[...new Set(nodes.map((node) => node.zone))].sort().map(createZone));
}

function renderWindows(status) {
  const rows = Object.entries(status.windows).map(([name, { frontier, completeness, length_ms: lengthMillis }]) => [
    createElement("strong", name),
    createTime(frontier),
    formatDuration(getLagMillis(status, frontier) - lengthMillis),
    frontier ? createElement("span", Object.assign(createElement("meter"), { value: completeness }), formatPercent(completeness)) : "–",
  ]);
  setChildren("threshold", `completeness threshold ${formatPercent(status.completeness_threshold)}`);
  setChildren("windows", createTable(["Window", "Frontier (UTC)", "Lag beyond the window", "Completeness"], rows));
}

/** Marks a partition that holds back a window, has no watermark, or lags its source's fastest by twice and by a training interval. */
function renderSources(status) {
  const rows = Object.entries(status.sources).map(([name, source]) => {
    const watermarks = source.own_watermarks ?? source.watermarks;
    const lags = watermarks.map((watermark) => getLagMillis(status, watermark));
    const blockingPartitions = status.source_states[name].blocking_partitions;
    const badges = lags.map((lag, partition) => {
      const isBehind = blockingPartitions.includes(partition) || lag >= 2 * Math.min(...lags) + status.training_interval_ms;
      const text = `${partition}: ${watermarks[partition] ? formatDuration(lag) : "none"}`;
      return createBadge(text, isBehind ? "warning" : "primary", watermarks[partition] ?? "");
    });
    return [createElement("strong", name), createTime(watermarks[lags.indexOf(Math.max(...lags))]), createElement("div.badges", ...badges)];
  });
  setChildren("sources", createTable(["Source", "Lowest watermark (UTC)", "Partition: lag"], rows));
}

export function renderStatus(status) {
  renderHealth(...describeHealth(status));
  const speed = status.speed === 1 ? "" : ` · ${formatCount(status.speed)}× wall time`;
  setChildren("clock", createTime(status.now), ` UTC${speed} · cut ${formatCount(status.cut)}`);
  [renderStages, renderFraudRates, renderTraining, renderNodes, renderWindows, renderSources].forEach((render) => render(status));
}

function createModelRow(manifest) {
  const windows = Object.entries(manifest.windows);
  const [windowName, counts] = windows.findLast(([, { example_count: count }]) => count > 0) ?? windows[0];
  const notes = Object.entries(manifest.notes).map(([name, value]) => `${name}: ${value}`);
  const origins = Object.entries(ORIGIN_PREFIXES).filter(([name]) => name in manifest.notes);
  const origin = origins.map(([name, prefix]) => prefix + manifest.notes[name]).join(", ") || "trained";
  return [
    createElement("strong", `v${manifest.version}`),
    createTime(manifest.effective_from),
    formatCount(manifest.cut),
    windowName,
    formatCount(counts.example_count),
    formatCount(counts.positive_count),
    formatPercent(counts.completeness),
    createElement("code", manifest.sha256.slice(0, 12)),
    createBadge(origin, manifest.notes.rollback_of ? "warning" : "muted", notes.join("\n")),
  ];
}

export function renderModels(manifests) {
  const headings = ["Version", "Effective from (UTC)", "Cut", "Longest window", "Examples", "Positives", "Completeness", "SHA-256", "Origin"];
  setChildren("models-note", "newest first");
  setChildren(
    "models",
    manifests.length
      ? createTable(headings, manifests.toReversed().map(createModelRow))
      : createElement("span.muted", "No version has been published. Version 0, the prior, scores until then."),
  );
}
