import { createElement, updateContent } from "./dom.js";
import { TIER_NAMES, createNodeLink, createTaskName, formatSize, formatTenant, sumTiers } from "./format.js";
import { createActivityDetails } from "./waits.js";

const ROW_COUNT = 10;

export function createTierBar(tierBytes, scaleBytes) {
  return createElement("div", { class: "tier-bar" }, ...Object.keys(TIER_NAMES).map((tier) =>
    createElement("div", { class: tier, style: { width: `${(100 * tierBytes[tier]) / Math.max(1, scaleBytes)}%` } })));
}

function listSessions(node) {
  return node.largestSessions.map((session) => ({ ...session, totalBytes: sumTiers(session.storedBytes) }));
}

function createRow(session, scaleBytes) {
  const { storedBytes } = session;
  return createElement("tr", { "data-key": session.node + session.id },
    createElement("td", {}, createTaskName(session.taskName), createTierBar(storedBytes, scaleBytes)),
    createElement("td", {}, session.stalled ? createElement("b", { class: "stalled" }, "stalled ") : "", createNodeLink(session.node)),
    createElement("td", { class: "number" }, createElement("b", {}, formatSize(session.totalBytes))),
    ...Object.keys(TIER_NAMES).map((tier) =>
      createElement("td", { class: "number" }, formatSize(storedBytes[tier]))));
}

export function createSessionDetails(node) {
  const sessions = listSessions(node);
  return sessions.map((session) => {
    const details = createElement("div", { class: "session", "data-key": session.id }, createTaskName(session.taskName));
    details.append(createTierBar(session.storedBytes, sessions[0].totalBytes));
    details.append(createElement("small", {}, formatSize(session.totalBytes),
      `; tenant ${formatTenant(session.tenant)}; user ${session.userId}; process ${session.processId}; session ${session.id.slice(0, 12)}`),
    ...createActivityDetails(session.activity));
    return details;
  });
}

export function renderSessions(cluster) {
  const stalledSessions = cluster.downNodes.flatMap(listSessions).map((session) => ({ ...session, stalled: true }));
  const sessions = [...stalledSessions, ...cluster.nodes.flatMap(listSessions)]
    .sort((left, right) => right.totalBytes - left.totalBytes)
    .slice(0, ROW_COUNT);
  if (sessions.length === 0) {
    updateContent("sessions", createElement("p", { class: "note" }, "No task is spilling."));
    return;
  }
  const omittedCount = cluster.sessionCount + stalledSessions.length - sessions.length;
  updateContent("sessions",
    createElement("table", {},
      createElement("thead", {}, createElement("tr", {},
        createElement("th", {}, "Task"),
        createElement("th", { class: "node" }, "Node"),
        createElement("th", { class: "number total" }, "Stored"),
        ...Object.entries(TIER_NAMES).map(([tier, name]) =>
          createElement("th", { class: "number" }, createElement("i", { class: tier }), name)))),
      createElement("tbody", {}, ...sessions.map((session) => createRow(session, sessions[0].totalBytes)))),
    createElement("p", { class: "note" },
      ...(omittedCount > 0 ? [`${omittedCount} more; 'spongepool sessions --all' lists them.`] : [])));
}
