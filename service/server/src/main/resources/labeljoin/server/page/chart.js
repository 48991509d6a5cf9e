// Line charts of the samples that this tab has taken.

import { formatDuration } from "./format.js";

const WIDTH = 400;
const TOP = 14;
const BOTTOM = 86;
const MIN_SPAN_MILLIS = 30_000;
const MAX_SPAN_MILLIS = 600_000;
/** Samples are 2 s apart, unless calls fail or the tab is in the background. */
const MAX_INTERVAL_MILLIS = 6000;

export function createSvg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 1.5, 2, 3, 5].find((step) => step * magnitude >= value) ?? 10);
}

/** A chart of up to two series, drawn in the primary and the secondary color. */
export class Chart {
  #samples = [];
  #formatValue;

  constructor(formatValue) {
    this.#formatValue = formatValue;
  }

  /** Adds one value for each series; one that is not finite leaves a gap. Returns the new SVG. */
  addSample(...values) {
    const time = performance.now();
    this.#samples = [...this.#samples.filter((sample) => time - sample.time < MAX_SPAN_MILLIS), { time, values }];
    const spanMillis = Math.max(MIN_SPAN_MILLIS, time - this.#samples[0].time);
    const highest = Math.max(0, ...this.#samples.flatMap((sample) => sample.values).filter(Number.isFinite));
    const maximum = highest > 0 ? roundUpAxis(highest) : NaN;
    const locate = (sample, value) =>
      `${WIDTH - 1 - ((WIDTH - 2) * (time - sample.time)) / spanMillis} ${BOTTOM - (((BOTTOM - TOP) * value) / maximum || 0)}`;
    return createSvg(
      "svg",
      { class: "chart", viewBox: `0 0 ${WIDTH} ${BOTTOM + 16}`, "aria-hidden": true },
      ...[TOP, (TOP + BOTTOM) / 2, BOTTOM].map((y) => createSvg("line", { x1: 0, x2: WIDTH, y1: y, y2: y })),
      createSvg("text", { y: TOP - 4 }, this.#formatValue(maximum)),
      createSvg("text", { y: BOTTOM + 12 }, `${formatDuration(spanMillis)} ago`),
      createSvg("text", { x: WIDTH, y: BOTTOM + 12, "text-anchor": "end" }, "now"),
      ...values.map((_, index) =>
        createSvg("path", { class: index === 0 ? "primary" : "secondary", d: this.#tracePath(index, locate) }),
      ),
    );
  }

  #tracePath(seriesIndex, locate) {
    const hasValue = (sample) => Number.isFinite(sample?.values[seriesIndex]);
    return this.#samples
      .map((sample, index) => {
        const previous = this.#samples[index - 1];
        const command = hasValue(previous) && sample.time - previous.time <= MAX_INTERVAL_MILLIS ? "L" : "M";
        // The segment of length 0 draws an isolated sample as a dot.
        return hasValue(sample) ? `${command}${locate(sample, sample.values[seriesIndex])}h0` : "";
      })
      .join("");
  }
}
