import { createElement } from "./dom.js";

export const TIER_NAMES = {
  localMemory: "Local memory",
  remoteMemory: "Remote memory",
  localDisk: "Local disk",
  remoteDisk: "Remote disk",
};

export function formatSize(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const value = bytes / 1024 ** exponent;
  return `${Number(value.toFixed(value < 100 ? 1 : 0))} ${units[exponent]}`;
}

export function formatCount(count, noun) {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatTenant(name) {
  return name || "unknown";
}

export function sumTiers(tierBytes) {
  return Object.values(tierBytes).reduce((sum, bytes) => sum + bytes, 0);
}

/** Returns the page's state, which is in the URL's fragment: the selected `node` and the `search` text. */
export function getParameter(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name) || "";
}

export function createFragment(name, value) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (value) parameters.set(name, value);
  else parameters.delete(name);
  return `#${parameters}`;
}

export function createNodeLink(address) {
  return createElement("a", { href: createFragment("node", address), title: address, "data-key": address }, address);
}

/** Covers "_0042_r_000007_0": the job's number, the task and the attempt. */
const NAME_SUFFIX_LENGTH = 16;

/** Clips a long name in the middle, because the attempts of one job differ only at the end. */
export function createTaskName(name) {
  const characters = [...name];
  const suffix = characters.length > NAME_SUFFIX_LENGTH ? characters.splice(-NAME_SUFFIX_LENGTH) : [];
  return createElement("div", { class: "task", title: name },
    createElement("span", {}, characters.join("")), createElement("span", {}, suffix.join("")));
}
