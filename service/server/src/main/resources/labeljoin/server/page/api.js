// Calls the scorer that served the page.

const TOKEN_KEY = "labeljoin-token";
const TIMEOUT_MILLIS = 8000;
const MAX_ATTEMPT_COUNT = 4;
const RETRY_DELAY_MILLIS = 1000;
const STRING_OR_NUMBER = /"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g;

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Returns the body of a 200. Any other reply throws an error that has its HTTP `status`. */
async function fetchText(path, timeoutMillis = TIMEOUT_MILLIS) {
  const response = await fetch(path, {
    headers: getToken() ? { Authorization: `Bearer ${getToken()}` } : {},
    cache: "no-store",
    signal: AbortSignal.timeout(timeoutMillis),
  });
  if (!response.ok) {
    const body = await response.json().catch(() => null);
    throw Object.assign(new Error(body?.error?.message ?? `HTTP ${response.status}`), { status: response.status });
  }
  return response.text();
}

/** A segment's value can be an int64 that a double would round. */
function keepLargeIntegers(name, value, context) {
  return name === "value" && Number.isInteger(value) && !Number.isSafeInteger(value) ? (context?.source ?? value) : value;
}

export async function fetchJson(path, timeoutMillis) {
  return JSON.parse(await fetchText(path, timeoutMillis), keepLargeIntegers);
}

/** For a call that is not polled. It is repeated after a 503, as in a failover. */
export async function fetchWithRetries(path, timeoutMillis) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await fetchJson(path, timeoutMillis);
    } catch (error) {
      if (error.status !== 503 || attempt === MAX_ATTEMPT_COUNT) {
        throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, attempt * RETRY_DELAY_MILLIS));
    }
  }
}

/** Returns each number as the string that the server wrote, since a double would round an int64. */
export async function fetchExactJson(path) {
  const text = await fetchText(path);
  return JSON.parse(text.replace(STRING_OR_NUMBER, (token) => (token.startsWith('"') ? token : `"${token}"`)));
}
