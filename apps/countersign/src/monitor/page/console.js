// Fetches the view each second, and redraws the panels whose part of it has changed.

/** @import { State, View } from "./view.js" */

import { count, date, tag } from "./elements.js";
import * as panels from "./panels.js";

const FETCH_EVERY_MS = 1000;
const ANSWER_WITHIN_MS = 5000;

/** @type {Map<string, string>} What each panel was last drawn from. */
const drawn = new Map();
/** @type {View | undefined} */
let latest;
/** @type {string | undefined} */
let chosenNode;

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Draws a panel if its input has changed, keeping the focus and the lines that were open.
 * @template Input
 * @param {string} id @param {(input: Input) => (Node | string)[]} render @param {Input} input
 */
function draw(id, render, input) {
  const signature = JSON.stringify([input]);
  if (drawn.get(id) === signature) return;
  drawn.set(id, signature);

  const panel = byId(id);
  /** @param {string} selector */
  const keyed = (selector) =>
    /** @type {HTMLElement[]} */ ([...panel.querySelectorAll(`${selector}[data-key]`)]);
  const [open, focused] = ["[open] > ", ":focus"].map((selector) =>
    keyed(selector).map((item) => item.dataset.key),
  );
  panel.replaceChildren(...render(input));
  for (const item of keyed("")) {
    if (open.includes(item.dataset.key)) item.parentElement?.setAttribute("open", "");
    if (focused.includes(item.dataset.key)) item.focus({ preventScroll: true });
  }
}

/** @param {State} state */
function showState(state) {
  const { nodes, repair, moves_open, moves_per_minute, without_majority, others, coordinator } = state;
  const cells = nodes.map((node) => ({
    name: node.name,
    rack: node.rack,
    copies: node.copies,
    condition: panels.condition(node),
  }));
  draw("trends", panels.trends, state.history);
  draw("census", panels.census, nodes.map(panels.condition));
  draw("racks", panels.racks, cells);
  draw(
    "node",
    panels.nodeDetails,
    nodes.find((node) => node.name === chosenNode),
  );
  draw("at-risk", panels.atRisk, { worst: state.at_risk, all: state.under_replicated });
  draw("repair", panels.repair, { repair, moves_open, moves_per_minute, without_majority });
  draw("alerts", panels.alerts, { shown: state.alerts, all: state.alert_count });
  draw("others", panels.others, { others, coordinator });
  draw("hot", panels.hot, state.hot);
  draw("drift", panels.drift, {
    toward: nodes.filter((node) => node.drifting).map((node) => node.name),
    copies: nodes.filter((node) => node.state === "live").map((node) => node.copies),
  });
}

/** @param {View} view */
function show({ cluster, health, problems, state, log }) {
  const size = state
    ? ` · ${count(state.nodes.length)} nodes · ${count(state.ranges)} ranges · charter ${state.charter}`
    : "";
  document.title = `${health} · Countersign`;
  document.body.classList.toggle("stale", health === "unknown");
  byId("identity").textContent = cluster && `cluster ${cluster.slice(0, 8)}${size}`;
  byId("age").textContent = state && `as of ${date(state.time_ms)}`;
  draw("health", (word) => [tag(word, word === "ok" ? "healthy" : word)], health);
  draw("problems", panels.problems, problems);
  draw("log-state", panels.logState, {
    height: log.height,
    violation: log.violation,
    head: state?.log_height ?? 0,
  });
  draw("log", panels.log, log.blocks);
  if (state) showState(state);
}

/** @returns {Promise<View>} */
async function fetchView() {
  try {
    // A URL that holds the password, as a bookmark may, cannot be fetched from.
    const url = new URL("view.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(ANSWER_WITHIN_MS) });
    if (!response.ok) throw new Error(`it answered ${response.status}`);
    return await response.json();
  } catch (error) {
    const summary = "the console does not answer, so what is below is out of date";
    const last = latest ?? { cluster: "", state: null, log: { height: 0, violation: null, blocks: [] } };
    return {
      ...last,
      health: "unknown",
      problems: [{ severity: "unknown", code: "", summary, detail: String(error) }],
    };
  }
}

async function refresh() {
  const view = await fetchView();
  setTimeout(refresh, FETCH_EVERY_MS);
  if (!byId("pause").matches(":checked")) show((latest = view));
}

for (const event of ["click", "focusin"]) {
  byId("racks").addEventListener(event, ({ target }) => {
    const name = /** @type {HTMLElement} */ (target).closest("button")?.dataset.key;
    if (name === undefined || name === chosenNode) return;
    chosenNode = name;
    if (latest) show(latest);
  });
}
await refresh();
