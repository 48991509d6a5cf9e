// Plots estimates of shares with their intervals, against a logarithmic axis.

import { createSvg, roundUpAxis } from "./chart.js";
import { createElement } from "./dom.js";
import { formatPercent } from "./format.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [48, 344, 8, 200];
const MIN_SHARE = 1e-5;

/** Returns an axis from the power of ten below `values` to the one above. Values within `tolerance` decades of an end are drawn at it. */
function createLogAxis(values, tolerance) {
  const exponents = values.map((value) => Math.log10(Math.max(MIN_SHARE, value)));
  const lowest = Math.min(-1, Math.floor(Math.min(...exponents) + tolerance));
  const highest = Math.max(lowest + 1, Math.ceil(Math.max(...exponents) - tolerance));
  return {
    ticks: Array.from({ length: highest - lowest + 1 }, (_, index) => 10 ** (lowest + index)),
    locate: (value) => Math.min(1, Math.max(0, (Math.log10(value) - lowest) / (highest - lowest))),
  };
}

function createLinearAxis(values) {
  const maximum = Math.min(1, roundUpAxis(Math.max(MIN_SHARE, ...values)));
  return { ticks: [0, maximum / 2, maximum], locate: (value) => value / maximum };
}

/**
 * Returns the plot and its legend. Each series has a `name`, a `className`, and `points` with `x`, `estimate`, `low` and `high`.
 * With `hasDiagonal`, both axes are the same.
 */
export function createPlot(title, series, { hasDiagonal = false } = {}) {
  const points = series.flatMap((item) => item.points);
  if (points.length === 0) {
    return [createElement("span.muted", "There is no estimate.")];
  }
  // A decline rate is met only approximately, which must not add a decade.
  const xAxis = hasDiagonal ? createLogAxis(points.flatMap(({ x, estimate }) => [x, estimate]), 0) : createLogAxis(points.map(({ x }) => x), 0.25);
  const yAxis = hasDiagonal ? xAxis : createLinearAxis(points.map(({ high }) => high));
  const getX = (value) => LEFT + (RIGHT - LEFT) * xAxis.locate(value);
  const getY = (value) => BOTTOM - (BOTTOM - TOP) * yAxis.locate(value);
  const listCoordinates = (items, field) => items.map((point) => `${getX(point.x)},${getY(point[field])}`).join(" ");
  const createMarker = ({ x, estimate, low, high }) =>
    createSvg(
      "circle",
      { cx: getX(x), cy: getY(estimate), r: 3 },
      createSvg("title", {}, `${formatPercent(estimate)} (${formatPercent(low)} to ${formatPercent(high)}) at ${formatPercent(x)}`),
    );
  const createSeries = ({ className, points: items }) =>
    createSvg(
      "g",
      { class: className },
      createSvg("polygon", { points: `${listCoordinates(items, "low")} ${listCoordinates(items.toReversed(), "high")}` }),
      createSvg("polyline", { points: listCoordinates(items, "estimate") }),
      ...items.map(createMarker),
    );
  const plot = createSvg(
    "svg",
    { class: "chart plot", viewBox: `0 0 ${RIGHT + 16} ${BOTTOM + 20}`, role: "img", "aria-label": title },
    ...yAxis.ticks.flatMap((tick) => [
      createSvg("line", { x1: LEFT, x2: RIGHT, y1: getY(tick), y2: getY(tick) }),
      createSvg("text", { x: LEFT - 6, y: getY(tick) + 3, "text-anchor": "end" }, formatPercent(tick)),
    ]),
    ...xAxis.ticks.flatMap((tick) => [
      createSvg("line", { x1: getX(tick), x2: getX(tick), y1: TOP, y2: BOTTOM }),
      createSvg("text", { x: getX(tick), y: BOTTOM + 15, "text-anchor": "middle" }, formatPercent(tick)),
    ]),
    ...(hasDiagonal ? [createSvg("line", { class: "diagonal", x1: LEFT, x2: RIGHT, y1: BOTTOM, y2: TOP })] : []),
    ...series.filter((item) => item.points.length > 0).map(createSeries),
  );
  return [plot, createElement("div.legend", ...series.map(({ name, className }) => createElement(`small.name.${className}`, `● ${name}`)))];
}
