// Polls the API. No call waits for another, since some are slow while the controller is down.

import { fetchJson } from "./api.js";
import { getElement, setChildren } from "./dom.js";
import { initializeShell, needsToken, showTokenForm } from "./shell.js";
import { renderHealth, renderModels, renderStatus } from "./status.js";
import { renderTraffic } from "./traffic.js";

const POLL_INTERVAL_MILLIS = 2000;
const MODEL_COUNT = 8;
let listedModelVersion = null;
let isLoadingModels = false;

async function refreshStatus() {
  const status = await fetchJson("v1/status?allow_stale=true");
  getElement("dashboard").hidden = false;
  getElement("dashboard").classList.remove("outdated");
  renderStatus(status);
  if (status.model_version !== listedModelVersion && !isLoadingModels) {
    loadModels(status.model_version);
  }
}

async function loadModels(newestVersion) {
  isLoadingModels = true;
  try {
    const afterVersion = Math.max(0, newestVersion - MODEL_COUNT);
    renderModels((await fetchJson(`v1/models?after_version=${afterVersion}&limit=${MODEL_COUNT}`)).models);
    listedModelVersion = newestVersion;
  } catch (error) {
    setChildren("models-note", `not current: ${error.message}`);
  }
  isLoadingModels = false;
}

async function refreshTraffic() {
  renderTraffic(await fetchJson("v1/traffic"));
}

function reportStatusError(error) {
  if (needsToken(error)) {
    renderHealth("Signed out", "muted");
    showTokenForm(error);
  } else {
    getElement("dashboard").classList.add("outdated");
    renderHealth("Unreachable", "bad", `This scorer does not answer (${error.message}), so the figures are old. Any other scorer serves this page too.`);
  }
}

async function pollUntilSignedOut(refresh, reportError) {
  while (getElement("token-form").hidden) {
    await refresh().catch(reportError);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}

initializeShell();
pollUntilSignedOut(refreshStatus, reportStatusError);
pollUntilSignedOut(refreshTraffic, (error) => setChildren("rate-note", `not current: ${error.message}`));
