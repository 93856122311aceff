import { createElement, groupBy, updateContent } from "./dom.js";
import { createNodeLink, formatCount } from "./format.js";

const VISIBLE_ROW_COUNT = 4;

export function createNotice(problems, heading, ...rows) {
  const severity = problems.some((problem) => problem.critical) ? "critical" : "warning";
  return createElement("div", { class: `notice ${severity}`, "data-key": problems[0].title },
    createElement("h3", {}, heading), ...rows);
}

function createGroup([title, problems]) {
  const rows = problems.map((problem) =>
    createElement("p", { "data-key": problem.node }, createNodeLink(problem.node), " ", problem.message));
  const hiddenRows = rows.splice(VISIBLE_ROW_COUNT);
  if (hiddenRows.length > 0) {
    rows.push(createElement("details", {}, createElement("summary", {}, `${hiddenRows.length} more`), ...hiddenRows));
  }
  const nodeCount = new Set(problems.map((problem) => problem.node)).size;
  return createNotice(problems, nodeCount > 1 ? `${title}: ${formatCount(nodeCount, "node")}` : title, ...rows);
}

export function renderProblems({ problems, cluster }) {
  const groups = [...groupBy(problems, (problem) => problem.title)].map(createGroup);
  if (groups.length === 0 && cluster !== null) {
    groups.push(createElement("div", { class: "notice" }, createElement("h3", {}, "No problems")));
  }
  updateContent("problems", ...groups);
}
