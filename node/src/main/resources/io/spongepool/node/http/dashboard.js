import { recordSample, renderChart, renderTiers } from "./chart.js";
import { createElement, updateContent } from "./dom.js";
import { createFragment, formatCount, formatSize, getParameter, sumTiers } from "./format.js";
import { findMatches, formatVersion, renderNodes } from "./nodes.js";
import { renderProblems } from "./problems.js";
import { renderSessions } from "./sessions.js";
import { renderTenants } from "./tenants.js";
import { renderWaits } from "./waits.js";

const REFRESH_INTERVAL_MILLIS = 2000;
const SLOW_FETCH_MILLIS = 2000;
const FETCH_TIMEOUT_MILLIS = 15000;

const main = document.querySelector("main");
const searchInput = document.getElementById("search");

/** The last report that described the cluster, and when it arrived. */
let shownReport = null;
let shownTime = null;
/** The last report of any kind, whose problems are current even without a tracker. */
let latestReport = null;

function renderTotals(cluster) {
  const versionCount = new Set(cluster.nodes.map(formatVersion)).size;
  const stalledSessions = cluster.downNodes.flatMap((node) => node.largestSessions);
  const stalledBytes = stalledSessions.reduce((sum, session) => sum + sumTiers(session.storedBytes), 0);
  const totals = [
    ["Nodes", `${cluster.nodeCount} up`, `${cluster.downNodes.length} down; ${formatCount(versionCount, "version")}`],
    ["Spilled", formatSize(sumTiers(cluster.storedBytes) + stalledBytes),
      `in ${formatCount(cluster.sessionCount + stalledSessions.length, "session")}`],
    ["Lent memory", formatSize(cluster.lentBytes), `limit ${formatSize(cluster.lendLimitBytes)}`],
    ["Free disk", formatSize(cluster.diskFreeBytes), ""],
    ["Degraded stripes", String(cluster.degradedStripeCount), ""],
  ];
  updateContent("totals", ...totals.map(([name, value, note]) => createElement("div", {},
    createElement("dt", {}, name), createElement("dd", {}, value, " ", createElement("small", {}, note)))));
}

function renderReport() {
  if (shownReport === null) return;
  renderProblems(latestReport);
  renderTotals(shownReport.cluster);
  renderSessions(shownReport.cluster);
  renderTenants(shownReport.cluster);
  renderWaits(shownReport.cluster);
  renderTiers(shownReport.cluster);
  renderNodes(shownReport);
}

/** Shows why the figures are not current or, if `reason` is empty, that they are. */
function renderFreshness(reason) {
  const age = shownTime === null ? "" : ` The figures below are from ${shownTime.toLocaleTimeString()}.`;
  updateContent("banner", ...(reason ? [reason + age] : []));
  main.classList.toggle("stale", reason !== "");
  if (shownReport !== null) renderChart(reason !== "");
}

async function fetchReport() {
  const startMillis = Date.now();
  const controller = new AbortController();
  const timer = setInterval(() => {
    const elapsedMillis = Date.now() - startMillis;
    if (elapsedMillis >= FETCH_TIMEOUT_MILLIS) controller.abort();
    if (elapsedMillis >= SLOW_FETCH_MILLIS) renderFreshness("The node does not answer in time.");
  }, 500);
  try {
    const response = await fetch("status.json", { signal: controller.signal });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    return await response.json();
  } finally {
    clearInterval(timer);
  }
}

function showReport(report) {
  main.hidden = false;
  latestReport = report;
  document.title = report.problems.length > 0 ? `(${report.problems.length}) Spongepool` : "Spongepool";
  document.getElementById("problems").classList.toggle("current", report.cluster === null);
  if (report.cluster === null) {
    renderProblems(report);
    renderFreshness("No tracker answers, so only this node's own problems are current.");
    return;
  }
  const isFirst = shownReport === null;
  shownReport = report;
  shownTime = new Date();
  updateContent("source", `from ${report.node.address} at ${shownTime.toLocaleTimeString()}`);
  recordSample(report);
  renderReport();
  renderFreshness("");
  if (isFirst) scrollToDetails();
}

function scrollToDetails() {
  if (getParameter("node")) document.getElementById("node-details").scrollIntoView({ block: "nearest" });
}

function refreshPage() {
  fetchReport()
    .then(showReport, (error) => renderFreshness(`The node does not answer (${error.message}).`))
    .catch((error) => renderFreshness(`The node answers, but this browser cannot draw the page (${error.message}).`))
    .finally(() => setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS));
}

searchInput.value = getParameter("search");
searchInput.addEventListener("input", () => {
  history.replaceState(null, "", createFragment("search", searchInput.value));
  renderReport();
});
searchInput.addEventListener("keydown", (event) => {
  const [match] = event.key === "Enter" && shownReport !== null ? findMatches(shownReport.cluster) : [];
  if (match) location.hash = createFragment("node", match.address);
});
addEventListener("hashchange", () => {
  searchInput.value = getParameter("search");
  renderReport();
  scrollToDetails();
});
// A link to the node that is already selected changes no fragment.
main.addEventListener("click", (event) => {
  const link = event.target.closest("a");
  if (link && link.hash === location.hash) scrollToDetails();
});
document.addEventListener("selectionchange", () => {
  document.getElementById("frozen").hidden = getSelection().isCollapsed;
});
refreshPage();
