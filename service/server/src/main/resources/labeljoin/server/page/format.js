// Formats numbers for display. A null or non-finite value becomes a dash.

const DURATION_UNITS = [["d", 86_400_000], ["h", 3_600_000], ["min", 60_000], ["s", 1000]];

function formatFinite(value, format) {
  return Number.isFinite(value) ? format(value) : "–";
}

export function formatCount(value) {
  return formatFinite(value, (count) => Math.round(count).toLocaleString("en-US"));
}

export function formatNumber(value) {
  return formatFinite(value, (number) => number.toLocaleString("en-US", { maximumSignificantDigits: 3 }));
}

export function formatPercent(value) {
  return formatFinite(value, (share) => share.toLocaleString("en-US", { style: "percent", maximumSignificantDigits: 3 }));
}

export function formatLatency(value) {
  return formatFinite(value, (seconds) => `${(1000 * seconds).toLocaleString("en-US", { maximumSignificantDigits: 2 })} ms`);
}

export function formatDuration(value) {
  return formatFinite(value, (millis) => {
    const [unit, length] = DURATION_UNITS.find(([, length]) => millis >= length) ?? DURATION_UNITS.at(-1);
    const count = Math.max(0, millis) / length;
    return `${Number(count.toFixed(count < 10 ? 1 : 0))} ${unit}`;
  });
}
