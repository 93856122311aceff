/**
 * Creates an element. Strings become text nodes, so task names are never parsed as markup. The attribute `style` is an
 * object of CSS properties, and `data-key` identifies an element among its siblings across updates.
 */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  const { style = {}, ...others } = attributes;
  for (const [name, value] of Object.entries(others)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children);
  return element;
}

/** Changes only what differs in the element with `id`, which keeps the focus, selected text and open details. */
export function updateContent(id, ...children) {
  updateChildren(document.getElementById(id), createElement("div", {}, ...children));
}

export function groupBy(items, getKey) {
  const groups = new Map();
  for (const item of items) {
    const key = getKey(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return groups;
}

function getIdentity(node) {
  return `${node.nodeName} ${node.dataset ? node.dataset.key : ""}`;
}

function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(node, true);
}

function updateChildren(parent, template) {
  const candidates = groupBy(parent.childNodes, getIdentity);
  const children = [...template.childNodes].map((expected) => {
    const existing = (candidates.get(getIdentity(expected)) || []).shift();
    if (existing) updateNode(existing, expected);
    return existing || expected;
  });
  [...candidates.values()].flat().forEach((unused) => unused.remove());
  let next = parent.firstChild;
  for (const child of children) {
    // Moving a node would clear its selection or focus, so the nodes before it are removed and inserted again later.
    if (child.parentNode === parent && child !== next && (isSelected(child) || child.contains(document.activeElement))) {
      while (child.previousSibling !== next) child.previousSibling.remove();
      next.remove();
      next = child;
    }
    if (child === next) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

function updateNode(node, expected) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== expected.data && !isSelected(node)) node.data = expected.data;
    return;
  }
  // The content security policy forbids setting the attribute style, and the user sets the attribute open.
  if (node.style.cssText !== expected.style.cssText) node.style.cssText = expected.style.cssText;
  for (const name of new Set([...node.getAttributeNames(), ...expected.getAttributeNames()])) {
    const value = expected.getAttribute(name);
    if (name === "style" || name === "open" || node.getAttribute(name) === value) continue;
    if (value === null) node.removeAttribute(name);
    else node.setAttribute(name, value);
  }
  updateChildren(node, expected);
}
