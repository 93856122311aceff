import { createElement, updateContent } from "./dom.js";
import { formatSize, formatTenant, sumTiers } from "./format.js";
import { createTierBar } from "./sessions.js";

const ROW_COUNT = 8;

/** From this part of a limit on, the figure is highlighted. */
const NEAR_LIMIT_RATIO = 0.95;

/** Returns the cells of a figure and of its limit, which may be absent. */
function createUsageCells(bytes, limitBytes) {
  const limited = Number.isFinite(limitBytes);
  const nearLimit = limited && bytes >= NEAR_LIMIT_RATIO * limitBytes;
  return [
    createElement("td", { class: "number" }, createElement("b", { class: nearLimit ? "at-limit" : "" }, formatSize(bytes))),
    createElement("td", { class: "number" }, limited ? formatSize(limitBytes) : "none"),
  ];
}

function createRow(tenant, scaleBytes) {
  const name = formatTenant(tenant.name);
  return createElement("tr", { "data-key": tenant.name },
    createElement("td", { title: name }, name, createTierBar(tenant.storedBytes, scaleBytes)),
    createElement("td", { class: "number" }, String(tenant.sessionCount)),
    createElement("td", { class: "number" }, String(tenant.weight)),
    ...createUsageCells(tenant.memoryBytes, tenant.memoryLimitBytes),
    ...createUsageCells(sumTiers(tenant.storedBytes), tenant.totalLimitBytes));
}

export function renderTenants(cluster) {
  const tenants = cluster.tenants.slice(0, ROW_COUNT);
  if (tenants.length === 0) {
    updateContent("tenants", createElement("p", { class: "note" }, "No tenant has a session."));
    return;
  }
  const omittedCount = cluster.tenants.length - tenants.length;
  updateContent("tenants",
    createElement("table", {},
      createElement("thead", {}, createElement("tr", {},
        createElement("th", {}, "Tenant"),
        ...["Sessions", "Weight", "Memory", "Memory limit", "Stored", "Total limit"].map((heading) =>
          createElement("th", { class: "number" }, heading)))),
      createElement("tbody", {}, ...tenants.map((tenant) => createRow(tenant, sumTiers(tenants[0].storedBytes))))),
    createElement("p", { class: "note" },
      ...(omittedCount > 0 ? [`${omittedCount} more; 'spongepool status --all' lists them.`] : [])));
}
