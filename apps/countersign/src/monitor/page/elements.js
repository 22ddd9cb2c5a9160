// Building blocks. Every string reaches the page through `element`, which makes it a text node.

/** @typedef {Node | string | false | null} Child */

const MAX_TEXT_LENGTH = 600;
const LAST_DATE_MS = 8.64e15;
const LIST_LENGTH = 12;

/**
 * Spells out characters that are invisible or that reorder their neighbours, and cuts long text short.
 * @param {string} text
 */
function harmless(text) {
  const short = text.length > MAX_TEXT_LENGTH ? `${text.slice(0, MAX_TEXT_LENGTH)}…` : text;
  return short.replaceAll(/[\p{Cc}\p{Cf}]/gu, (unseen) => `\\u{${unseen.codePointAt(0)?.toString(16)}}`);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} classes
 * @param {Child[]} children
 */
export function element(tag, classes, ...children) {
  const made = document.createElement(tag);
  if (classes) made.className = classes;
  for (const child of children) {
    if (child) made.append(typeof child === "string" ? harmless(child) : child);
  }
  return made;
}

/** @param {Child[]} children */
export const quiet = (...children) => element("p", "quiet", ...children);

/** @param {string} tone @param {string} text */
export const tag = (tone, text) => element("span", `tag ${tone}`, text);

/** @param {string[]} headings @param {Child[][]} rows */
export function table(headings, rows) {
  const head = element("tr", "", ...headings.map((heading) => element("th", "", heading)));
  const body = rows.map((cells) => element("tr", "", ...cells.map((cell) => element("td", "", cell))));
  return element("table", "", element("thead", "", head), element("tbody", "", ...body));
}

/** @param {[string, Child][]} pairs Those without a value are left out. */
export function facts(pairs) {
  const known = pairs.filter(([, value]) => value);
  return element(
    "dl",
    "",
    ...known.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]),
  );
}

/**
 * A line that opens to show more. Its key lets it stay open when the panel is drawn again.
 * @param {string} key @param {Child[]} summary @param {Child[]} contents
 */
export function disclosure(key, summary, ...contents) {
  const line = element("summary", "", ...summary);
  line.dataset.key = key;
  return element("details", "", line, ...contents);
}

/** @param {number} share From 0 to 1. */
export function bar(share) {
  const made = element("progress", "");
  made.value = Number.isFinite(share) ? share : 0;
  return made;
}

/** @param {[time: number, value: number][]} points In order of time. The scale starts at zero. */
export function sparkline(points) {
  const [chart, area] = ["svg", "polygon"].map((name) =>
    document.createElementNS("http://www.w3.org/2000/svg", name),
  );
  const [first, last] = [points.at(0)?.[0] ?? 0, points.at(-1)?.[0] ?? 0];
  const top = Math.max(...points.map(([, value]) => value)) || 1;
  const places = points.map(([time, value]) => [
    (100 * (time - first)) / (last - first || 1),
    1 - value / top,
  ]);
  // The polygon closes outside the view, so only its upper edge is stroked.
  const [left, right] = [places.at(0)?.[1] ?? 1, places.at(-1)?.[1] ?? 1];
  area.setAttribute("points", `-5,2 -5,${left} ${places.join(" ")} 105,${right} 105,2`);
  chart.setAttribute("viewBox", "0 -0.08 100 1.14");
  chart.setAttribute("preserveAspectRatio", "none");
  chart.setAttribute("aria-hidden", "true");
  chart.append(area);
  return chart;
}

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const rounded = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} value */
export const count = (value) => whole.format(value);

/** Billions are written G, since B means bytes here. @param {number} value */
export const about = (value) => rounded.format(value).replace("B", "G");

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 100) return `${count(seconds)} s`;
  return seconds < 6000 ? `${count(seconds / 60)} min` : `${about(seconds / 3600)} h`;
}

/** @param {number} unixMs */
export const date = (unixMs) =>
  new Date(Math.min(unixMs, LAST_DATE_MS)).toISOString().replace(/T(.{8}).*/, " $1 UTC");

/** @param {number} unixMs */
export const timeOfDay = (unixMs) => date(unixMs).split(" ")[1];

/** @param {(string | number)[]} names */
export function list(names) {
  const more = names.length - LIST_LENGTH;
  return names.slice(0, LIST_LENGTH).join(" ") + (more > 0 ? ` and ${more} more` : "");
}
