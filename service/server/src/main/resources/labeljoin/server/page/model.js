// The model page. A report takes seconds, so it is loaded on request. The URL holds the query.

import { fetchJson, fetchWithRetries } from "./api.js";
import { createBadge, createElement, createFigure, createTable, getElement, setChildren } from "./dom.js";
import { formatNumber, formatPercent } from "./format.js";
import { DECLINE_RATES, hideReport, renderReport } from "./quality.js";
import { handleSubmit, initializeShell, needsToken, showBanner, showTokenForm } from "./shell.js";

const REPORT_TIMEOUT_MILLIS = 180_000;
const FIELD_IDS = ["from", "to", "compare", "by", "amount"];
const DRIFT_CLASSES = [[0.25, "large change", "bad"], [0.1, "changed", "warning"], [-Infinity, "stable", "good"]];
let loadCount = 0;

/** The server reads a plus sign as itself, so URLSearchParams would break a name with a space. */
function encodeQuery(pairs) {
  return pairs.filter(([, value]) => value).map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&");
}

function getValue(id) {
  return getElement(id).value;
}

function getTime(id) {
  return getValue(id) && new Date(`${getValue(id)}Z`).toISOString();
}

function createOption(value, text = value) {
  return Object.assign(createElement("option", text), { value });
}

function fillForm({ features, aggregates }) {
  const names = [...features, ...aggregates].map(({ name }) => name);
  const numericNames = features.filter(({ type }) => type !== "string" && type !== "bool").map(({ name }) => name);
  setChildren("by", createOption("", "None"), ...["merchant_id", ...names].map((name) => createOption(name)));
  setChildren("amount", createOption("", "None"), ...numericNames.map((name) => createOption(name)));
  const query = new URLSearchParams(location.search || (numericNames.includes("amount") ? "amount=amount" : ""));
  FIELD_IDS.forEach((id) => (getElement(id).value = query.get(id) ?? ""));
}

function renderPolicy({ policy }) {
  const threshold = policy?.threshold == null ? "has no threshold yet" : `declines from ${policy.threshold}`;
  setChildren("policy", policy ? `the policy ${threshold}, and explores ${formatPercent(policy.explore)}` : "no policy is set");
}

export function renderNowcast({ fraud_rate_nowcast: nowcast, training_suggestions: suggestions, training_warnings: warnings }) {
  const figures = nowcast
    ? [
        createFigure(formatPercent(nowcast.estimate), "nowcast", "primary"),
        createFigure(`${formatPercent(nowcast.low)} to ${formatPercent(nowcast.high)}`, "95% interval"),
        createFigure(formatPercent(nowcast.prior_share), "assumed from the delay prior"),
      ]
    : [createElement("span.muted", "There are too few labels for a nowcast.")];
  setChildren("nowcast", ...figures);
  setChildren(
    "suggestions",
    ...warnings.map((warning) => createElement("li.warning", warning)),
    ...suggestions.map((suggestion) => createElement("li", "Suggested declaration: ", suggestion)),
  );
}

function createDriftTable({ features, payment_count: paymentCount }) {
  const createRow = ([name, { missing_share: missingShare, drift }]) => {
    const [, text, className] = drift === null ? [0, "no earlier week", "muted"] : DRIFT_CLASSES.find(([minimum]) => drift > minimum);
    return [createElement("code", name), formatPercent(missingShare), formatNumber(drift), createBadge(text, className)];
  };
  const entries = Object.entries(features).sort(([, a], [, b]) => b.drift - a.drift || b.missing_share - a.missing_share);
  return paymentCount > 0
    ? createTable(["Feature", "Missing", "Drift", "State"], entries.map(createRow))
    : createElement("span.muted", "That day has no payment.");
}

/** Shows the reply to `path` in the element `id`, unless a later query has started. */
async function loadCard(id, path, render) {
  const loadIndex = loadCount;
  setChildren(id, createElement("p.muted", "Loading…"));
  const show = await fetchWithRetries(path, REPORT_TIMEOUT_MILLIS).then(
    (reply) => () => render(reply),
    (error) => () => setChildren(id, createElement("p.bad", `This could not be loaded: ${error.message}`)),
  );
  if (loadIndex === loadCount) {
    show();
  }
}

function loadCards() {
  loadCount++;
  hideReport();
  const by = getValue("by");
  const hasAmounts = getValue("amount") !== "";
  const query = encodeQuery([
    ["from_time", getTime("from")],
    ["to_time", getTime("to")],
    ["model", "served"],
    ["model", getValue("compare").trim()],
    ...DECLINE_RATES.map((rate) => ["decline_rate", rate]),
    ["by", by],
    ["amount_feature", getValue("amount")],
  ]);
  loadCard("summary", `v1/quality?${query}`, (report) => renderReport(report, by, hasAmounts));
  loadCard("drift", `v1/feature-statistics?${encodeQuery([["to_time", getTime("to")]])}`, (reply) => setChildren("drift", createDriftTable(reply)));
}

async function loadStatus() {
  const status = await fetchWithRetries("v1/status?allow_stale=true", REPORT_TIMEOUT_MILLIS);
  showBanner("");
  renderPolicy(status);
  renderNowcast(status);
  return status;
}

function reportStatusError(error) {
  if (needsToken(error)) {
    showTokenForm(error);
  } else {
    showBanner(`This scorer does not answer (${error.message}). Any other scorer serves this page too.`);
  }
}

async function openPage() {
  fillForm(await loadStatus());
  getElement("dashboard").hidden = false;
  loadCards();
  // Without the list, a candidate's name can still be typed.
  const { candidates } = await fetchJson("v1/candidates").catch(() => ({ candidates: [] }));
  setChildren("candidates", ...candidates.map(({ name }) => createOption(name)));
}

initializeShell();
handleSubmit("query-form", () => {
  history.replaceState(null, "", `?${encodeQuery(FIELD_IDS.map((id) => [id, getValue(id)]))}`);
  loadStatus().catch(reportStatusError);
  loadCards();
});
openPage().catch(reportStatusError);
