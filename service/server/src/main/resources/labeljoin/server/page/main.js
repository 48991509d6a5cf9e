// Polls the API. No call waits for another, since some are slow while the controller is down.

import { fetchJson } from "./api.js";
import { getElement, setChildren } from "./dom.js";
import { initializeShell, needsToken, pollUntilSignedOut, showTokenForm, showUnreachable } from "./shell.js";
import { renderHealth, renderModels, renderStatus } from "./status.js";
import { renderTraffic } from "./traffic.js";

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
    renderHealth("Unreachable", "bad");
    showUnreachable(error);
  }
}

initializeShell();
pollUntilSignedOut(refreshStatus, reportStatusError);
pollUntilSignedOut(refreshTraffic, (error) => setChildren("rate-note", `not current: ${error.message}`));
