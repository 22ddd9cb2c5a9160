// Each section is one stop for the Tab key, however many links it has. The arrow keys move within it.

const ITEMS = "a, summary";

/** Those inside a closed line are left out. @param {Element} section */
const itemsOf = (section) =>
  /** @type {HTMLElement[]} */ ([...section.querySelectorAll(ITEMS)]).filter(
    (item) => !item.closest("details:not([open]) > :not(summary)"),
  );

/** @param {Element} section @param {Element | undefined} stop */
function setStop(section, stop) {
  for (const item of section.querySelectorAll(ITEMS)) {
    const order = item === stop ? "0" : "-1";
    if (item.getAttribute("tabindex") !== order) item.setAttribute("tabindex", order);
  }
}

/**
 * Runs `redraw`. If that removes the item that had the focus, the one now in its place gets it.
 * @param {HTMLElement} section @param {() => void} redraw
 */
export function keepingPlace(section, redraw) {
  const place = itemsOf(section).findIndex((item) => item === document.activeElement);
  redraw();
  const items = itemsOf(section);
  if (place >= 0 && !section.contains(document.activeElement)) {
    if (items.length === 0) section.tabIndex = -1;
    (items[place] ?? items.at(-1) ?? section).focus({ preventScroll: true });
  }
  setStop(section, items.find((item) => item.getAttribute("tabindex") === "0") ?? items[0]);
}

/** The nearest item on another line. @param {HTMLElement[]} items @param {Element} from @param {1 | -1} down */
function nearest(items, from, down) {
  const here = from.getBoundingClientRect();
  const others = items.map((item) => {
    const there = item.getBoundingClientRect();
    return { item, rise: down * (there.top - here.top), run: Math.abs(there.left - here.left) };
  });
  const beyond = others.filter(({ rise }) => rise > Math.min(here.height / 2, 10));
  return beyond.toSorted((a, b) => Math.round((a.rise - b.rise) / 10) || a.run - b.run)[0]?.item;
}

/** @type {Record<string, (items: HTMLElement[], from: HTMLElement) => HTMLElement | undefined>} */
const MOVES = {
  ArrowLeft: (items, from) => items[items.indexOf(from) - 1],
  ArrowRight: (items, from) => items[items.indexOf(from) + 1],
  ArrowUp: (items, from) => nearest(items, from, -1),
  ArrowDown: (items, from) => nearest(items, from, 1),
  Home: (items) => items.at(0),
  End: (items) => items.at(-1),
};

/** @param {Event} event */
function itemAndSection({ target }) {
  const item = target instanceof HTMLElement && target.matches(ITEMS) ? target : undefined;
  return { item, section: item?.closest("section") };
}

document.addEventListener("focusin", (event) => {
  const { item, section } = itemAndSection(event);
  if (section) setStop(section, item);
});

document.addEventListener("keydown", (event) => {
  const { item, section } = itemAndSection(event);
  if (!item || !section || event.altKey || event.ctrlKey || event.metaKey) return;
  const next = MOVES[event.key]?.(itemsOf(section), item);
  if (next) {
    event.preventDefault();
    next.focus();
  }
});
