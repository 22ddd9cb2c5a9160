// Redraws by changing the elements that are there, so that focus, selections, scrolling and open lines survive.

/** These record what the reader has done, and no drawing overrules them. */
const READERS_ATTRIBUTES = new Set(["open", "tabindex"]);

/** @param {Node} node */
const identity = (node) => `${node.nodeName} ${node instanceof HTMLElement ? (node.dataset.key ?? "") : ""}`;

/** Makes the children of `parent` look like `wanted`. @param {Element} parent @param {Node[]} wanted */
export function patch(parent, wanted) {
  const spare = Map.groupBy(parent.childNodes, identity);
  const next = wanted.map((node) => update(spare.get(identity(node))?.shift(), node));
  for (const unused of [...spare.values()].flat()) unused.remove();

  // Moving an element takes its focus away, so the others are placed around the one that has it.
  for (const [at, node] of next.entries()) {
    if (node.contains(document.activeElement)) {
      while (parent.childNodes[at] !== node) parent.childNodes[at].remove();
    } else if (parent.childNodes[at] !== node) {
      parent.insertBefore(node, parent.childNodes[at] ?? null);
    }
  }
}

/** @param {Node | undefined} old @param {Node} wanted */
function update(old, wanted) {
  if (old instanceof Element && wanted instanceof Element) {
    for (const name of new Set([...old.getAttributeNames(), ...wanted.getAttributeNames()])) {
      const value = wanted.getAttribute(name);
      if (READERS_ATTRIBUTES.has(name) || value === old.getAttribute(name)) continue;
      if (value === null) old.removeAttribute(name);
      else old.setAttribute(name, value);
    }
    patch(old, [...wanted.childNodes]);
  } else if (old && old.nodeValue !== wanted.nodeValue) {
    old.nodeValue = wanted.nodeValue;
  }
  return old ?? wanted;
}
