import { createElement, updateContent } from "./dom.js";
import { TIER_NAMES, formatSize, sumTiers } from "./format.js";

const WINDOW_MILLIS = 120000;

/** The longest interval that one sample stands for. The rest of a longer one is drawn as an outage. */
const MAX_SAMPLE_MILLIS = 4000;

const openMillis = Date.now();
let samples = [];

export function recordSample({ cluster, problems }) {
  const endMillis = Date.now();
  const previousEndMillis = samples.length > 0 ? samples[samples.length - 1].endMillis : openMillis;
  samples = samples.filter((sample) => sample.endMillis > endMillis - WINDOW_MILLIS);
  samples.push({
    startMillis: endMillis - previousEndMillis > MAX_SAMPLE_MILLIS ? endMillis - MAX_SAMPLE_MILLIS / 4 : previousEndMillis,
    endMillis,
    rates: cluster.writeBytesPerSecond,
    critical: problems.some((problem) => problem.critical),
  });
}

/** Draws the samples by their times, so that an outage takes its real width. */
export function renderChart(stale) {
  const lastMillis = stale ? Date.now() : samples[samples.length - 1].endMillis;
  const peakRate = Math.max(...samples.map((sample) => sumTiers(sample.rates)));
  const createColumn = (className, startMillis, endMillis, ...bars) => createElement("div", {
    class: className,
    "data-key": `${className} ${startMillis}`,
    style: {
      right: `${(100 * (lastMillis - endMillis)) / WINDOW_MILLIS}%`,
      width: `calc(${(100 * (endMillis - startMillis)) / WINDOW_MILLIS}% + 0.5px)`,
    },
  }, ...bars);
  const columns = [];
  let coveredMillis = Math.max(openMillis, lastMillis - WINDOW_MILLIS);
  for (const { startMillis, endMillis, rates, critical } of samples) {
    if (startMillis > coveredMillis) columns.push(createColumn("outage", coveredMillis, startMillis));
    columns.push(createColumn(critical ? "critical" : "", startMillis, endMillis, ...Object.keys(TIER_NAMES).map((tier) =>
      createElement("div", { class: tier, style: { height: `${(92 * rates[tier]) / Math.max(1, peakRate)}%` } }))));
    coveredMillis = endMillis;
  }
  if (lastMillis > coveredMillis) columns.push(createColumn("outage", coveredMillis, lastMillis));
  updateContent("chart",
    createElement("p", { class: "legend" },
      createElement("span", {}, `Peak ${formatSize(peakRate)}/s`),
      createElement("span", {}, createElement("i", { class: "outage" }), " no data"),
      createElement("span", {}, createElement("i", { class: "marker" }), " critical problem")),
    createElement("div", { class: "plot" }, ...columns),
    createElement("div", { class: "axis note" }, createElement("span", {}, "2 min ago"), createElement("span", {}, "now")));
}

export function renderTiers(cluster) {
  updateContent("tiers", ...Object.entries(TIER_NAMES).map(([tier, name]) => createElement("tr", {},
    createElement("td", {}, createElement("i", { class: tier }), name),
    createElement("td", { class: "number" }, `${formatSize(cluster.writeBytesPerSecond[tier])}/s`),
    createElement("td", { class: "number" }, formatSize(cluster.storedBytes[tier])))));
}
