import { createElement, groupBy, updateContent } from "./dom.js";
import { createFragment, createNodeLink, formatCount, formatSize, getParameter, sumTiers } from "./format.js";
import { createNotice } from "./problems.js";
import { createSessionDetails } from "./sessions.js";

const MAX_LABELED_NODE_COUNT = 100;
const MAX_LISTED_NODE_COUNT = 12;
const COLLATOR = new Intl.Collator("en", { numeric: true });

/** Returns the nodes that report and those that are down, in an order that does not depend on their state. */
function listNodes(cluster) {
  return [...cluster.nodes, ...cluster.downNodes.map((node) => ({ ...node, state: "DOWN" }))]
    .sort((left, right) => COLLATOR.compare(left.rack, right.rack) || COLLATOR.compare(left.address, right.address));
}

function isReleasing(node) {
  return node.state === "RECLAIMING" || node.state === "DRAINING";
}

function formatState(node) {
  const state = node.state.toLowerCase();
  return isReleasing(node) ? `${state}, ${formatSize(node.reclaimRemainingBytes)} left` : state;
}

export function formatVersion(node) {
  return node.version ? `${node.version} (${node.commit})` : "unknown";
}

function formatUsage(node) {
  if (isReleasing(node)) return `${formatSize(node.reclaimRemainingBytes)} left`;
  if (node.state !== "ACTIVE") return formatState(node);
  return node.lendLimitBytes === 0 ? "not lending" : `lends ${formatSize(node.lentBytes)}`;
}

/** Returns the nodes that match the search text, those with exactly that host name first. */
export function findMatches(cluster) {
  const text = getParameter("search").trim().toLowerCase();
  const isExact = (node) => Number([":", "."].some((separator) => node.address.toLowerCase().startsWith(text + separator)));
  return listNodes(cluster)
    .filter((node) => [node.address, node.machineId, node.rack, node.state === "DOWN" ? "" : formatVersion(node)]
      .some((field) => field.toLowerCase().includes(text)))
    .sort((left, right) => isExact(right) - isExact(left));
}

/** Returns the first label of the host name, or the IP address. */
function getShortName(node) {
  const host = node.address.slice(0, node.address.lastIndexOf(":"));
  return /^[a-z]/i.test(host) ? host.split(".")[0] : host;
}

function createCell(node, label, flags) {
  const plain = node.state !== "DOWN" && !flags.problem;
  const usage = plain && node.state === "ACTIVE" ? Math.min(1, node.lentBytes / Math.max(1, node.lendLimitBytes)) : 0;
  const classes = {
    ...flags,
    cell: true,
    dark: usage > 0.6,
    down: node.state === "DOWN",
    inactive: plain && node.lendLimitBytes === 0 && !isReleasing(node),
    releasing: isReleasing(node),
  };
  return createElement("a", {
    class: Object.keys(classes).filter((name) => classes[name]).join(" "),
    href: createFragment("node", node.address),
    title: `${node.address}: ${formatUsage(node)}`,
    "data-key": node.address,
    style: { "--usage": usage.toFixed(2) },
  }, ...(label ? [label, formatUsage(node)] : []).map((line) => createElement("span", {}, line)));
}

function abbreviateList(elements) {
  const omittedCount = elements.length - MAX_LISTED_NODE_COUNT;
  return omittedCount > 0 ? [...elements.slice(0, MAX_LISTED_NODE_COUNT), `and ${omittedCount} more`] : elements;
}

function createFacts(node) {
  const facts = { State: formatState(node), Machine: node.machineId, Rack: node.rack };
  if (node.state !== "DOWN") {
    Object.assign(facts, {
      Version: formatVersion(node),
      "Lent memory": `${formatSize(node.lentBytes)}; the limit is ${formatSize(node.lendLimitBytes)}`,
      ...(node.reservedBytes + node.reservedLimitBytes > 0 && {
        "Of that, reserved": `${formatSize(node.reservedBytes)}; the limit is ${formatSize(node.reservedLimitBytes)}`,
      }),
      Disk: `${formatSize(node.heldDiskBytes)} held for others; ${formatSize(node.diskFreeBytes)} free`,
      "Own tasks": `${formatSize(sumTiers(node.storedBytes))} in ${formatCount(node.sessionCount, "session")}`,
    });
  }
  return createElement("dl", {}, ...Object.entries(facts).flatMap(([name, value]) =>
    [createElement("dt", {}, name), createElement("dd", {}, value)]));
}

function renderDetails(address, node, problems) {
  const content = [createElement("h2", {}, address)];
  if (node) {
    const notices = [...groupBy(problems, (problem) => problem.title)].map(([title, group]) =>
      createNotice(group, title, ...group.map((problem) => createElement("p", {}, problem.message))));
    content.push(...notices, createFacts(node), ...(node.state === "DOWN" ? [] : createSessionDetails(node)));
  } else {
    content.push(createElement("p", { class: "note" }, "No tracker lists this node."));
  }
  updateContent("node-details", createElement("div", { "data-key": address }, ...content));
}

export function renderNodes(report) {
  const nodes = listNodes(report.cluster);
  const problemsByNode = groupBy(report.problems, (problem) => problem.node);
  const selectedAddress = getParameter("node") || report.node.address;
  const matches = findMatches(report.cluster).map((node) => node.address);
  const matchSet = new Set(matches);
  const labeled = nodes.length <= MAX_LABELED_NODE_COUNT;
  const namesakes = groupBy(nodes, getShortName);
  const getLabel = (node) => (namesakes.get(getShortName(node)).length > 1 ? node.address : getShortName(node));

  const matchList = matches.length > 0 ? abbreviateList(matches.map(createNodeLink)) : ["No node matches."];
  updateContent("matches", ...(getParameter("search").trim() ? matchList : []));
  document.getElementById("node-map").classList.toggle("compact", !labeled);
  updateContent("node-map", ...[...groupBy(nodes, (node) => node.rack)].map(([rack, members]) =>
    createElement("div", { class: "rack", "data-key": rack },
      createElement("h3", {}, rack),
      createElement("div", { style: { "--column-count": Math.max(10, Math.ceil(members.length / 4)) } },
        ...members.map((node) => createCell(node, labeled ? getLabel(node) : "", {
          problem: problemsByNode.has(node.address),
          selected: node.address === selectedAddress,
          unmatched: !matchSet.has(node.address),
        }))))));
  updateContent("releases", ...abbreviateList(nodes.filter(isReleasing)
    .sort((left, right) => right.reclaimRemainingBytes - left.reclaimRemainingBytes)
    .map((node) => createElement("span", { "data-key": node.address }, createNodeLink(node.address), ` ${formatState(node)}`))));
  renderDetails(selectedAddress, nodes.find((node) => node.address === selectedAddress), problemsByNode.get(selectedAddress) || []);
}
