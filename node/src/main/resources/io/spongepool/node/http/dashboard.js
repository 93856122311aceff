const REFRESH_INTERVAL_MILLIS = 2000;
const FETCH_TIMEOUT_MILLIS = 15000;
const SAMPLE_COUNT = 60;
const SPILLER_COUNT = 10;
const MAX_LABELED_NODE_COUNT = 100;
const TIER_NAMES = {
  localMemory: "Local memory",
  remoteMemory: "Remote memory",
  localDisk: "Local disk",
  remoteDisk: "Remote disk",
};

const rateSamples = [];
let selectedAddress;

// Strings become text nodes, so task names are never parsed as markup.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function setChildren(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function formatSize(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

function sumTiers(tierBytes) {
  return Object.values(tierBytes).reduce((sum, bytes) => sum + bytes, 0);
}

function renderTotals(cluster) {
  const totals = {
    Nodes: cluster.nodeCount,
    Sessions: cluster.sessionCount,
    Spilled: formatSize(sumTiers(cluster.storedBytes)),
    "Lent memory": `${formatSize(cluster.lentBytes)} of ${formatSize(cluster.lendLimitBytes)}`,
    "Write rate": `${formatSize(sumTiers(cluster.writeBytesPerSecond))}/s`,
    "Degraded stripes": cluster.degradedStripeCount,
  };
  setChildren("totals", ...Object.entries(totals).map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))));
}

function createNodeCell(node, labeled) {
  const usage = node.lentBytes / Math.max(1, node.lentBytes, node.lendLimitBytes);
  const cell = createElement("button", "cell", labeled ? `${Math.round(100 * usage)}%` : "");
  cell.style.setProperty("--usage", usage);
  cell.classList.toggle("dark", usage > 0.55);
  cell.classList.toggle("inactive", node.lendLimitBytes === 0 && node.lentBytes === 0);
  cell.classList.toggle("releasing", node.state === "RECLAIMING" || node.state === "DRAINING");
  cell.classList.toggle("degraded", node.degradedStripeCount > 0);
  cell.value = node.address;
  cell.title = `${node.address}: ${node.state.toLowerCase()}, ` +
    `lends ${formatSize(node.lentBytes)} of ${formatSize(node.lendLimitBytes)}, ` +
    `holds ${formatSize(node.heldDiskBytes)} on disk; ` +
    `sessions: ${node.sessionCount}, degraded stripes: ${node.degradedStripeCount}`;
  const selectNode = () => {
    selectedAddress = node.address;
    setChildren("node-detail", cell.title);
  };
  cell.addEventListener("pointerenter", selectNode);
  cell.addEventListener("focus", selectNode);
  if (node.address === selectedAddress) selectNode();
  return cell;
}

function renderHeatMap(nodes) {
  const heatMap = document.getElementById("heat-map");
  const focusedAddress = heatMap.querySelector(":focus")?.value;
  const labeled = nodes.length <= MAX_LABELED_NODE_COUNT;
  heatMap.style.setProperty("--cell-size", labeled ? "44px" : "15px");
  heatMap.replaceChildren(...[...Map.groupBy(nodes, (node) => node.rack)].map(([rack, members]) => {
    const cells = createElement("div", "", ...members.map((node) => createNodeCell(node, labeled)));
    cells.style.setProperty("--column-count", Math.max(10, Math.ceil(members.length / 4)));
    return createElement("div", "rack", createElement("h3", "", rack), cells);
  }));
  [...heatMap.querySelectorAll("button")].find((cell) => cell.value === focusedAddress)?.focus({ preventScroll: true });
}

function renderThroughput(cluster) {
  rateSamples.push(cluster.writeBytesPerSecond);
  if (rateSamples.length > SAMPLE_COUNT) rateSamples.shift();
  const peakRate = Math.max(...rateSamples.map(sumTiers));
  const seconds = (SAMPLE_COUNT * REFRESH_INTERVAL_MILLIS) / 1000;
  setChildren("chart-scale", `The last ${seconds} s; the peak is ${formatSize(peakRate)}/s`);
  setChildren("chart", ...rateSamples.map((rates) => {
    const column = createElement("div", "", ...Object.keys(TIER_NAMES).map((tier) => {
      const bar = createElement("div", tier);
      bar.style.height = `${(100 * rates[tier]) / Math.max(1, peakRate)}%`;
      return bar;
    }));
    column.style.width = `${100 / SAMPLE_COUNT}%`;
    return column;
  }));
  setChildren("tiers", ...Object.entries(TIER_NAMES).map(([tier, name]) => createElement("tr", "",
    createElement("td", "", createElement("i", tier), name),
    createElement("td", "number", `${formatSize(cluster.writeBytesPerSecond[tier])}/s`),
    createElement("td", "number", formatSize(cluster.storedBytes[tier])))));
}

function renderSpillers(nodes) {
  const rows = nodes
    .filter((node) => node.sessionCount > 0)
    .sort((left, right) => right.largestSessionBytes - left.largestSessionBytes)
    .slice(0, SPILLER_COUNT)
    .map((node) => createElement("tr", "",
      createElement("td", "", node.largestTaskName),
      createElement("td", "", node.address),
      createElement("td", "number", formatSize(node.largestSessionBytes))));
  if (rows.length === 0) rows.push(createElement("tr", "", createElement("td", "", "No task is spilling")));
  setChildren("spillers", ...rows);
}

function renderWarnings(warnings) {
  setChildren("warnings", ...warnings.map((warning) => createElement("p", "", warning)));
}

function renderReport({ node, warnings, cluster }) {
  if (cluster === null) {
    renderWarnings([...warnings, "No tracker answered, so the figures are not current."]);
    return;
  }
  selectedAddress ??= node.address;
  setChildren("source", `from ${node.address} at ${new Date().toLocaleTimeString()}`);
  renderWarnings(warnings);
  renderTotals(cluster);
  renderHeatMap(cluster.nodes);
  renderThroughput(cluster);
  renderSpillers(cluster.nodes);
}

async function refreshPage() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    renderReport(await response.json());
  } catch (error) {
    renderWarnings([`The node does not answer, so the figures are not current: ${error.message}`]);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
