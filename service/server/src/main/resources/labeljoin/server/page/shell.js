// What both pages have: the token form and the search.

import { getToken, setToken } from "./api.js";
import { getElement, setChildren } from "./dom.js";
import { searchRequest } from "./search.js";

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
