// The model page. A report takes seconds, so it is loaded on request, and only the status is polled. The URL holds the query.

import { fetchJson, fetchWithRetries } from "./api.js";
import { createBadge, createElement, createFigure, createTable, getElement, setChildren } from "./dom.js";
import { formatNumber, formatPercent } from "./format.js";
import { DECLINE_RATES, hideReport, renderReport } from "./quality.js";
import { handleSubmit, initializeShell, needsToken, pollUntilSignedOut, showBanner, showTokenForm, showUnreachable } from "./shell.js";

const REPORT_TIMEOUT_MILLIS = 180_000;
const FIELD_IDS = ["from", "to", "compare", "by", "amount"];
const DRIFT_CLASSES = [[0.25, "large change", "bad"], [0.1, "changed", "warning"], [-Infinity, "stable", "good"]];
const TIME_FIELD_IDS = ["from", "to"];
let loadCount = 0;
let isFormFilled = false;

/** The server reads a plus sign as itself, so URLSearchParams would break a name with a space. */
function encodeQuery(pairs) {
  return pairs.filter(([, value]) => value).map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&");
}

function getValue(id) {
  return getElement(id).value;
}

/** A time without an offset is in UTC. Returns NaN unless it is valid, with a year of four digits. */
function parseTime(text) {
  // URLSearchParams has turned an offset's plus sign into a space.
  const match = /^(\d{4}-\d\d-\d\d)(T[\d:.]+)?(Z|[-+ ]\d\d:\d\d)?$/.exec(text);
  return match ? Date.parse(`${match[1]}${match[2] ?? "T00:00"}${match[3]?.replace(" ", "+") ?? "Z"}`) : NaN;
}

function getTime(id) {
  return getValue(id) && new Date(parseTime(getValue(id))).toISOString();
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
  for (const id of TIME_FIELD_IDS.filter((id) => Number.isFinite(parseTime(query.get(id))))) {
    getElement(id).value = new Date(parseTime(query.get(id))).toISOString().slice(0, -1);
  }
  return query;
}

function renderPolicy({ policy }) {
  const threshold = policy?.threshold == null ? "has no threshold yet" : `declines from ${policy.threshold}`;
  setChildren("policy", policy ? `the policy ${threshold}, and explores ${formatPercent(policy.explore)}` : "no policy is set");
}

function renderNowcast({ fraud_rate_nowcast: nowcast, training_suggestions: suggestions, training_warnings: warnings }) {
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
    const [, text, className] =
      missingShare === 1 ? [0, "always missing", "bad"] : drift === null ? [0, "no earlier week", "muted"] : DRIFT_CLASSES.find(([minimum]) => drift > minimum);
    return [createElement("code", name), formatPercent(missingShare), formatNumber(drift), createBadge(text, className)];
  };
  const entries = Object.entries(features).sort(([, a], [, b]) => (b.missing_share === 1) - (a.missing_share === 1) || b.drift - a.drift || b.missing_share - a.missing_share);
  return paymentCount > 0
    ? createTable(["Feature", "Missing", "Drift", "State"], entries.map(createRow))
    : createElement("span.muted", "That day has no payment.");
}

/** Shows the reply to `path` in the element `id`, unless a later query has started. */
async function loadCard(id, path, render) {
  const loadIndex = loadCount;
  const show = await fetchWithRetries(path, REPORT_TIMEOUT_MILLIS).then(
    (reply) => () => render(reply),
    (error) => () => setChildren(id, createElement("p.bad", `This could not be loaded: ${error.message}`)),
  );
  if (loadIndex === loadCount) {
    show();
  }
}

/** The status page writes version 30 as v30, which may also be a candidate's name. */
function getComparedModel() {
  const name = getValue("compare").trim();
  return [...getElement("candidates").options].some(({ value }) => value === name) ? name : name.replace(/^v(?=\d+$)/, "");
}

/** Without the list, a candidate's name can still be typed. */
async function loadCandidates() {
  const { candidates } = await fetchJson("v1/candidates").catch(() => ({ candidates: [] }));
  setChildren("candidates", ...candidates.map(({ name }) => createOption(name)));
}

/** `getText` returns a field's text as it was given, since an input discards an invalid time. */
async function loadCards(getText) {
  const loadIndex = ++loadCount;
  hideReport();
  ["summary", "drift"].forEach((id) => setChildren(id, createElement("p.muted", "Loading…")));
  await loadCandidates();
  if (loadIndex !== loadCount) {
    return;
  }
  const invalidId = TIME_FIELD_IDS.find((id) => getText(id) && Number.isNaN(parseTime(getText(id))));
  if (invalidId) {
    setChildren("summary", createElement("p.bad", `The field "${invalidId}" must be a time such as 2026-01-31T12:00, but is ${getText(invalidId)}.`));
    setChildren("drift");
    return;
  }
  const by = getValue("by");
  const hasAmounts = getValue("amount") !== "";
  const query = encodeQuery([
    ["from_time", getTime("from")],
    ["to_time", getTime("to")],
    ["model", "served"],
    ["model", getComparedModel()],
    ...DECLINE_RATES.map((rate) => ["decline_rate", rate]),
    ["by", by],
    ["amount_feature", getValue("amount")],
  ]);
  loadCard("summary", `v1/quality?${query}`, (report) => renderReport(report, by, hasAmounts));
  loadCard("drift", `v1/feature-statistics?${encodeQuery([["to_time", getTime("to")]])}`, (reply) => setChildren("drift", createDriftTable(reply)));
}

async function refreshStatus() {
  const status = await fetchJson("v1/status?allow_stale=true");
  getElement("dashboard").classList.remove("outdated");
  showBanner(status.stale ? "The controller does not answer, so the policy and the fraud rate are this scorer's last known view." : "");
  renderPolicy(status);
  renderNowcast(status);
  if (!isFormFilled) {
    isFormFilled = true;
    const query = fillForm(status);
    getElement("dashboard").hidden = false;
    loadCards((id) => query.get(id));
  }
}

function reportStatusError(error) {
  if (needsToken(error)) {
    showTokenForm(error);
  } else {
    showUnreachable(error);
  }
}

initializeShell();
handleSubmit("query-form", () => {
  history.replaceState(null, "", `?${encodeQuery(FIELD_IDS.map((id) => [id, getValue(id)]))}`);
  loadCards(getValue);
});
pollUntilSignedOut(refreshStatus, reportStatusError);
