// Fetches the view each second and draws it, and stops calling it current the moment that it is not.

/** @import { Problem, Results, View } from "./view.js" */
/** @import { Child } from "./elements.js" */

import * as cluster from "./cluster.js";
import { element, quiet, searchUrl, tag } from "./elements.js";
import { counted, date } from "./format.js";
import * as incident from "./incident.js";
import { keepingPlace } from "./keyboard.js";
import { patch } from "./patch.js";
import * as records from "./records.js";
import { results } from "./search.js";

const FETCH_EVERY_MS = 1000;
const ANSWER_WITHIN_MS = 5000;
/** A button that is held for longer is not making a click, and its release may never be seen. */
const LONGEST_CLICK_MS = 2000;

/** @type {View} */
let latest = {
  cluster: "",
  health: "unknown",
  current: false,
  problems: [],
  state: null,
  log: { height: 0, violation: null, blocks: [], crowded: [] },
};
/** When `latest` was asked for, by the steady clock and by the one that also runs while this machine sleeps. */
let asked = { steadyMs: 0, wallMs: 0, goodForMs: 0 };
/** @type {Error | undefined} Why the last fetch failed. */
let failure;
/** @type {View | undefined} What the detailed panels show while they are paused. */
let paused;
/** The log as it is drawn, which stays still while the reader is in it. */
let shownLog = latest.log;
/** @type {{ query: string, found: Results | Error } | undefined} */
let search;
/** @type {string | undefined} */
let pointedNode;
let pressedUntilMs = 0;
let expiry = 0;

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const [searchBox, pauseBox] = /** @type {HTMLInputElement[]} */ ([byId("query"), byId("pause")]);

/** @param {string} id @param {Child[]} contents */
function draw(id, contents) {
  const panel = byId(id);
  const redraw = () => patch(panel, [...element("div", "", ...contents).childNodes]);
  keepingPlace(panel.closest("section") ?? panel, redraw);
}

class WrongPassword extends Error {}

/** @param {string} path */
async function get(path) {
  // A URL that holds the password, as a bookmark may, cannot be fetched from.
  const response = await fetch(new URL(path, location.origin + location.pathname), {
    headers: { "x-requested-with": "fetch" },
    signal: AbortSignal.timeout(ANSWER_WITHIN_MS),
  });
  if (response.status === 401) throw new WrongPassword("The console's password has changed.");
  if (!response.ok) throw new Error(`status ${response.status} ${await response.text()}`);
  return response;
}

/** @param {unknown} thrown */
const asError = (thrown) => (thrown instanceof Error ? thrown : new Error(String(thrown)));

const msLeft = () =>
  asked.goodForMs - Math.max(performance.now() - asked.steadyMs, Date.now() - asked.wallMs);

/** The latest view, with nothing in it confirmed once the console has stopped vouching for it. @returns {View} */
function present() {
  if (!failure && msLeft() > 0) return latest;
  const isLockedOut = failure instanceof WrongPassword;
  /** @type {Problem} */
  const silence = {
    severity: "unknown",
    code: "no-console",
    confirmed: true,
    summary: isLockedOut ? String(failure?.message) : "This page has no current reading from the console.",
    effect: "The cluster may well be serving.",
    safety: "unknown",
    data: "Nothing can be told from here.",
    next: isLockedOut
      ? "Reload the page, and log in again."
      : "Check the console and your network. `countersign health` works without it.",
    detail: failure && !isLockedOut ? failure.message : "",
  };
  const earlier = latest.problems.filter(({ severity }) => severity !== "unknown");
  const problems = [silence, ...earlier.map((problem) => ({ ...problem, confirmed: false }))];
  return { ...latest, health: "unknown", current: false, problems };
}

/** These are never paused, so that no one is reassured by an old answer. @param {View} view */
function showIncident({ cluster: id, health, current, problems, state }) {
  const word = health === "ok" ? "healthy" : health;
  const size = state ? ` · ${counted(state.nodes.length, "node")} · ${counted(state.ranges, "range")}` : "";
  document.title = `${word} · Countersign`;
  draw("health", [tag(health, word)]);
  draw("identity", [id && `cluster ${id.slice(0, 8)}${size}`]);
  draw("age", [state && `${current ? "" : "last known "}${date(state.time_ms)}`]);
  draw("answers", incident.answers(problems, current ? state : null));
  draw("problems", incident.failures(problems));
  draw("alerts", incident.alerts(state, current));
}

/** @param {View} view */
function showDetails(view) {
  const { state, log } = paused ?? view;
  const isCurrent = view.current && !paused;
  const why = paused ? "Paused" : "Not current";
  byId("details").classList.toggle("stale", !isCurrent);
  byId("details").classList.toggle("empty", !state);
  draw("staleness", [!isCurrent && state && `${why}: everything below is as of ${date(state.time_ms)}.`]);

  const isInLog = byId("log").matches(
    matchMedia("(hover: hover)").matches ? ":hover, :focus-within" : ":focus-within",
  );
  if (!isInLog || shownLog.blocks.length === 0) shownLog = log;
  const held = log.blocks.filter((block) => block.height > shownLog.height).length;
  const head = isCurrent ? state?.log_height : undefined;
  draw("log-state", records.logState(log, head, held));
  draw("log", records.latestBlocks(shownLog, head, Date.now()));
  if (!state) return;
  draw("trends", cluster.trends(state, isCurrent || paused !== undefined));
  draw("census", cluster.census(state));
  draw("racks", cluster.racks(state));
  draw("node", cluster.nodeCaption(state, pointedNode));
  draw("at-risk", cluster.atRisk(state, log));
  draw("others", cluster.others(state));
  draw("capacity", cluster.capacity(state));
  draw("hot", cluster.hot(state));
  draw("locks", cluster.locks(state));
}

/** @param {View} view */
function showSearch({ current, state }) {
  byId("search").hidden = !search;
  if (!search) return;
  const { query, found } = search;
  draw(
    "results",
    found instanceof Error
      ? [quiet(`The search failed: ${found.message}`)]
      : results(query, found, current ? state : null),
  );
}

function show() {
  // Whatever is under a pressed button must still be there when it is released.
  if (performance.now() < pressedUntilMs) return;
  const view = present();
  showIncident(view);
  showSearch(view);
  showDetails(view);
}

async function fetchSearch() {
  const hash = location.hash.slice(1);
  const query = new URLSearchParams(hash).get("q");
  const found =
    query &&
    (await get(`search.json?${hash}`)
      .then((response) => response.json())
      .catch(asError));
  if (location.hash.slice(1) === hash) search = query ? { query, found } : undefined;
}

async function refresh() {
  const began = { steadyMs: performance.now(), wallMs: Date.now() };
  try {
    const response = await get("view.json");
    latest = await response.json();
    asked = { ...began, goodForMs: Number(response.headers.get("countersign-good-for-ms")) };
    failure = undefined;
  } catch (thrown) {
    failure = asError(thrown);
  }
  setTimeout(refresh, FETCH_EVERY_MS);
  clearTimeout(expiry);
  expiry = window.setTimeout(show, msLeft() + 1);
  show();
  if (search && !paused && (search.found instanceof Error || search.found.height !== latest.log.height)) {
    await fetchSearch();
    show();
  }
}

async function followUrl() {
  searchBox.value = new URLSearchParams(location.hash.slice(1)).get("q") ?? "";
  await fetchSearch();
  pressedUntilMs = 0;
  show();
  if (search) byId("search").focus();
}

function closeSearch() {
  location.hash = "";
  searchBox.focus();
}

addEventListener("hashchange", followUrl);
byId("close").addEventListener("click", closeSearch);
byId("finder").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = searchBox.value.trim() ? searchUrl(searchBox.value) : "";
});
document.addEventListener("keydown", (event) => {
  if (event.key === "Escape" && search) closeSearch();
  if (event.key === "/" && event.target !== searchBox) {
    event.preventDefault();
    searchBox.focus();
    searchBox.select();
  }
});
pauseBox.addEventListener("change", () => {
  paused = pauseBox.checked ? latest : undefined;
  show();
});
for (const kind of ["pointerover", "focusin"]) {
  byId("racks").addEventListener(kind, ({ target }) => {
    pointedNode =
      /** @type {HTMLElement} */ (target).closest("a")?.dataset.key?.replace("node ", "") ?? pointedNode;
    const { state } = paused ?? latest;
    if (state) draw("node", cluster.nodeCaption(state, pointedNode));
  });
}
document.addEventListener("pointerdown", () => (pressedUntilMs = performance.now() + LONGEST_CLICK_MS));
for (const kind of ["pointerup", "pointercancel"])
  document.addEventListener(kind, () => (pressedUntilMs = 0));
// A hidden tab's timers may not have run for a long time.
document.addEventListener("visibilitychange", show);

await refresh();
await followUrl();
