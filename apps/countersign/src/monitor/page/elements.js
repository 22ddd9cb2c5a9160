// Building blocks. Every string reaches the page through `element`, which makes it a text node.

/** @typedef {Node | string | false | null | undefined} Child */

import { count } from "./format.js";

const MAX_TEXT_LENGTH = 1000;
const LIST_LENGTH = 12;
/** Readings further apart than this have a stretch between them of which nothing is known. */
const GAP_MS = 6000;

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

/**
 * Says what an element stands for, so that a redraw keeps it however its neighbours change.
 * @template {HTMLElement} Made @param {string | number} key @param {Made} made
 */
export function keyed(key, made) {
  made.dataset.key = String(key);
  return made;
}

/** @param {Child[]} children */
export const span = (...children) => element("span", "", ...children);

/** @param {Child[]} children */
export const quiet = (...children) => element("p", "quiet", ...children);

/** @param {string} tone @param {string} text */
export const tag = (tone, text) => element("span", `tag ${tone}`, text);

/** One of the program's own sentences, in which backquotes mark commands. @param {string} text */
export const prose = (text) =>
  span(...text.split("`").map((part, at) => (at % 2 === 1 ? element("code", "whole", part) : part)));

/** @param {string} query @param {number} skip How many records to pass over. */
export const searchUrl = (query, skip = 0) =>
  `#${new URLSearchParams(skip > 0 ? { q: query, skip: String(skip) } : { q: query })}`;

/** A link to a search. @param {string} query @param {Child[]} label */
export function link(query, ...label) {
  const made = keyed(query, element("a", "", ...label));
  made.href = searchUrl(query);
  return made;
}

/** @param {"range" | "node"} kind @param {(string | number)[]} names */
export function links(kind, names, most = LIST_LENGTH) {
  /** @param {typeof names} some */
  const spaced = (some) => some.flatMap((name) => [" ", link(`${kind} ${name}`, String(name))]).slice(1);
  const rest = names.slice(most);
  const more = rest.length > 0 && disclosure("more", [`${count(rest.length)} more`], ...spaced(rest));
  return names.length > 0 && span(...spaced(names.slice(0, most)), more);
}

/** A space at either end could be neither seen nor pasted into the search, so it is escaped. @param {string} key */
export const keyText = (key) => element("code", "whole", key.replace(/^ | $/g, "\\x20"));

/** @param {{ start: string, end: string | null }} keys */
export function keySpan({ start, end }) {
  const [first, last] = [start, end].map((key) => key && keyText(key));
  return span(first || "the start", " to ", last || "the end");
}

/**
 * Where a table is too narrow for its columns, each cell is shown after its heading instead.
 * @param {string[]} headings @param {[key: string | number, cells: Child[]][]} rows
 */
export function table(headings, rows) {
  /** @param {Child} contents @param {number} column */
  const cell = (contents, column) => {
    const made = element("td", "", contents);
    made.dataset.heading = headings[column];
    return made;
  };
  const head = element("tr", "", ...headings.map((heading) => element("th", "", heading)));
  const body = rows.map(([key, cells]) => keyed(key, element("tr", "", ...cells.map(cell))));
  return element("table", "", element("thead", "", head), element("tbody", "", ...body));
}

/** @param {[string, Child][]} pairs Those without a value are left out. */
export function facts(pairs) {
  const items = pairs
    .filter(([, value]) => value)
    .flatMap(([name, value]) => [element("dt", "", name), keyed(name, element("dd", "", value))]);
  return element("dl", "", ...items);
}

/** A line that opens to show more. @param {string} key @param {Child[]} summary @param {Child[]} contents */
export const disclosure = (key, summary, ...contents) =>
  keyed(key, element("details", "", element("summary", "", element("div", "", ...summary)), ...contents));

/** @param {number} share From 0 to 1. */
export function bar(share) {
  const made = element("progress", "");
  made.value = Number.isFinite(share) ? share : 0;
  return made;
}

/** @param {[time: number, value: number][]} points In order of time. The scale starts at zero. */
export function sparkline(points) {
  const [chart, line] = ["svg", "path"].map((name) =>
    document.createElementNS("http://www.w3.org/2000/svg", name),
  );
  const [first, last] = [points.at(0)?.[0] ?? 0, points.at(-1)?.[0] ?? 0];
  const top = Math.max(...points.map(([, value]) => value)) || 1;
  const steps = points.map(([time, value], at) => {
    const pen = at === 0 || time - points[at - 1][0] > GAP_MS ? "M" : "L";
    return `${pen}${((100 * (time - first)) / (last - first || 1)).toFixed(2)},${(1 - value / top).toFixed(3)}`;
  });
  line.setAttribute("d", steps.join(""));
  chart.setAttribute("viewBox", "0 -0.08 100 1.16");
  chart.setAttribute("preserveAspectRatio", "none");
  chart.setAttribute("aria-hidden", "true");
  chart.append(line);
  return chart;
}
