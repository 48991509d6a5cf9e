// What both pages have: the token form, the search and the polling of the status.

import { getToken, setToken } from "./api.js";
import { getElement, setChildren } from "./dom.js";
import { searchRequest } from "./search.js";

const POLL_INTERVAL_MILLIS = 2000;

export async function pollUntilSignedOut(refresh, reportError) {
  while (getElement("token-form").hidden) {
    await refresh().catch(reportError);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}

export function handleSubmit(formId, handle) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    handle();
  });
}

export function showBanner(text) {
  setChildren("banner", text);
  getElement("banner").hidden = !text;
}

export function showUnreachable(error) {
  getElement("dashboard").classList.add("outdated");
  showBanner(`This scorer does not answer (${error.message}), so the figures are old. Any other scorer serves this page too.`);
}

export function needsToken(error) {
  return error.status === 401 || error.status === 403;
}

export function showTokenForm(error) {
  showBanner("");
  setChildren("token-error", getToken() ? `Refused: ${error.message}` : "");
  ["dashboard", "search-form"].forEach((id) => (getElement(id).hidden = true));
  getElement("token-form").hidden = false;
  getElement("token").focus();
}

export function initializeShell() {
  handleSubmit("search-form", () => searchRequest(getElement("request-id").value));
  handleSubmit("token-form", () => {
    setToken(getElement("token").value.trim());
    location.reload();
  });
  getElement("search-close").addEventListener("click", () => {
    getElement("search-card").hidden = true;
    getElement("request-id").focus();
  });
}
