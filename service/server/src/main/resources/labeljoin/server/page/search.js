// Shows one request's served records, labels and examples, and what moved its score.

import { fetchExactJson, fetchWithRetries } from "./api.js";
import { createBadge, createElement, createTable, getElement, setChildren } from "./dom.js";
import { formatNumber } from "./format.js";

const LABEL_CLASSES = { fraud: "bad", legit: "good", declined: "muted", withdrawn: "muted" };
const EXPLANATION_TIMEOUT_MILLIS = 60_000;
const MAX_CONTRIBUTION_COUNT = 12;
let searchCount = 0;

function createFeatureList(title, features) {
  const items = Object.entries(features).map(([name, value]) =>
    createElement("div", createElement("dt", name), createElement("dd", createElement("code", value === "" ? '""' : String(value)))),
  );
  return items.length ? [createElement("h3", title), createElement("dl.features", ...items)] : [];
}

function createRecord(record) {
  return [
    createElement("h3", "Served record"),
    createTable(
      ["Event time", "Merchant", "Attempt", "Model", "Score"],
      [[record.event_time, createElement("code", record.merchant_id), record.attempt, `v${record.model_version}`, record.score]],
    ),
    ...createFeatureList("Features", record.features),
    ...createFeatureList("Derived features", record.derived_features),
  ];
}

function createExplanation({ model_version: version, score, base_logit: baseLogit, contributions }) {
  const entries = Object.entries(contributions).filter(([, value]) => value !== 0).sort(([, a], [, b]) => Math.abs(b) - Math.abs(a));
  const shown = entries.slice(0, MAX_CONTRIBUTION_COUNT).map(([name, value]) => [createElement("code", name), value]);
  const others = entries.slice(MAX_CONTRIBUTION_COUNT);
  if (others.length > 0) {
    shown.push([createElement("span.muted", `${others.length} others`), others.reduce((sum, [, value]) => sum + value, 0)]);
  }
  const maximum = Math.max(...shown.map(([, value]) => Math.abs(value)));
  const createRow = ([name, value]) => {
    const bar = createElement(`div.bar.${value > 0 ? "bad" : "good"}`);
    const width = (50 * Math.abs(value)) / maximum;
    Object.assign(bar.style, { width: `${width}%`, marginLeft: `${value > 0 ? 50 : 50 - width}%` });
    return [name, createElement("span", `${value > 0 ? "+" : ""}${formatNumber(value)}`), bar];
  };
  return [
    createElement("p.muted", `v${version} starts from log-odds of ${formatNumber(baseLogit)}. With these contributions, the score is ${formatNumber(score)}.`),
    createElement("div.contributions", ...shown.flatMap(createRow)),
  ];
}

/** The explanation needs the version's model, so the rest of the result does not wait for it. */
function loadExplanation(path) {
  const element = createElement("div", createElement("p.muted", "Loading…"));
  element.id = "explanation";
  fetchWithRetries(`${path}/explanation`, EXPLANATION_TIMEOUT_MILLIS)
    .then(createExplanation, (error) => [createElement("p.warning", `There is no explanation: ${error.message}`)])
    .then((children) => element.replaceChildren(...children));
  return [createElement("h3", "Explanation"), element];
}

function createSection(title, headings, rows) {
  return [createElement("h3", title), rows.length ? createTable(headings, rows) : createElement("span.muted", "None yet.")];
}

function createHistory(path, { records, labels, examples }) {
  return [
    ...(records.length ? [...records.flatMap(createRecord), ...loadExplanation(path)] : [createElement("p.warning", "No record has this id. Its labels are held.")]),
    ...createSection(
      "Labels",
      ["Label time", "Source", "Partition", "Label", "Revision"],
      labels.map((event) => [event.label_time, event.source, event.partition, createBadge(event.label, LABEL_CLASSES[event.label]), event.revision]),
    ),
    ...createSection(
      "Examples",
      ["Event time", "Window", "Label", "Label source", "Weight", "Attempt", "Revision", "Cut"],
      examples.map((example) => [
        example.event_time,
        example.window,
        createBadge(example.label, example.label === "1" ? "bad" : "muted"),
        example.label_source ?? "none",
        example.weight,
        example.attempt,
        example.revision,
        example.cut,
      ]),
    ),
  ];
}

async function loadResult(requestId) {
  if (requestId === "." || requestId === "..") {
    return [createElement("p.warning", "A browser removes this id from a URL's path. Read it with curl --path-as-is.")];
  }
  try {
    const path = `v1/predictions/${encodeURIComponent(requestId)}`;
    return createHistory(path, await fetchExactJson(path));
  } catch (error) {
    if (error.name === "TimeoutError") {
      return [createElement("p.bad", "The search timed out: the join is down or overloaded, or this scorer does not answer.")];
    }
    return error.status === 404
      ? [createElement("p.muted", "No record, label or example has this request id, as of the newest joined cut. Aliases cannot be searched.")]
      : [createElement("p.bad", `The search failed: ${error.message}`)];
  }
}

export async function searchRequest(requestId) {
  const searchIndex = ++searchCount;
  getElement("search-card").hidden = false;
  setChildren("searched-id", requestId);
  setChildren("search-result", createElement("p.muted", "Searching…"));
  const result = await loadResult(requestId);
  if (searchIndex === searchCount) {
    getElement("search-result").replaceChildren(...result);
  }
}
