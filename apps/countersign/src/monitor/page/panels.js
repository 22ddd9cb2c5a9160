// Each function turns part of the view into the contents of one panel.

/** @import { Alert, Block, Log, LogRecord, Point, Problem, RangeAtRisk, Rates, State, StorageNode } from "./view.js" */

import { about, bar, count, date, disclosure, duration, element, facts, list } from "./elements.js";
import { quiet, sparkline, table, tag, timeOfDay } from "./elements.js";

/** With more nodes than this, each is a small square without its name. */
const MAX_NAMED_NODES = 48;
const PROBLEMS_IN_VIEW = 6;
const inOrder = new Intl.Collator("en", { numeric: true });

/** Every state has a sign as well as a colour. */
const SIGNS = { live: "", suspect: "?", dead: "×", draining: "↓", full: "!", drifting: "↑" };

const EVIDENCE = {
  proven: "Proven: the attached signatures contradict each other.",
  signed: "Signed: the accused signed what is attached. An audit shows whether it broke the rules.",
  attested: "Attested: it rests on the witness's signed word.",
  false: "False: the evidence does not hold. Distrust the approver that showed it.",
};

/** @param {Rates} rates */
const commitMs = (rates) => (rates.writes > 0 ? rates.commit_ms / rates.writes : 0);

/** @param {Problem[]} all */
export function problems(all) {
  const lines = all.map(({ severity, summary, detail }) =>
    element("p", "", tag(severity, severity), element("b", "", summary), element("span", "quiet", detail)),
  );
  const rest = lines.splice(PROBLEMS_IN_VIEW);
  return rest.length > 0 ? [...lines, disclosure("problems", ["More problems"], ...rest)] : lines;
}

/** @param {Point[]} history */
export function trends(history) {
  /** @type {[string, string, (point: Point) => number][]} */
  const figures = [
    ["Reads", "/s", (point) => point.reads],
    ["Writes", "/s", (point) => point.writes],
    ["Mean commit time", "ms", commitMs],
    ["Refused", "/s", (point) => point.refused],
    ["Copying", "B/s", (point) => point.copied_bytes],
    ["Short of copies", "ranges", (point) => point.under_replicated],
  ];
  const seconds = ((history.at(-1)?.time_ms ?? 0) - (history.at(0)?.time_ms ?? 0)) / 1000;
  return figures.map(([name, unit, figure]) => {
    const values = history.map(figure);
    const latest = values.at(-1);
    return element(
      "section",
      "",
      element("h2", "", name),
      element("p", "figure", latest === undefined ? "…" : about(latest), element("small", "", unit)),
      sparkline(history.map((point, at) => [point.time_ms, values[at]])),
      quiet(`peak ${about(Math.max(0, ...values))} in ${duration(seconds)}`),
    );
  });
}

/** @param {StorageNode} node @returns {keyof typeof SIGNS} */
export function condition(node) {
  if (node.state === "dead" || node.state === "suspect") return node.state;
  if (node.disk_full) return "full";
  return node.drifting ? "drifting" : node.state;
}

/** @param {(keyof typeof SIGNS)[]} conditions */
export function census(conditions) {
  return Object.entries(SIGNS).flatMap(([name, sign]) => {
    const nodes = conditions.filter((other) => other === name).length;
    return nodes > 0
      ? [element("span", "", element("span", `node ${name}`, sign), `${count(nodes)} ${name}`)]
      : [];
  });
}

/** @param {{ name: string, rack: string, condition: keyof typeof SIGNS, copies: number }[]} nodes */
export function racks(nodes) {
  const isNamed = nodes.length <= MAX_NAMED_NODES;
  const names = [...new Set(nodes.map((node) => node.rack))].toSorted(inOrder.compare);
  return names.map((rack) => {
    const cells = nodes
      .filter((node) => node.rack === rack)
      .map((node) => {
        const sign = SIGNS[node.condition];
        const label = isNamed
          ? [`${node.name} ${sign}`, element("small", "", `${count(node.copies)} copies`)]
          : [sign];
        const cell = element("button", `node ${node.condition} ${isNamed ? "named" : ""}`, ...label);
        cell.ariaLabel = cell.title = `${node.name}: ${node.condition}, ${count(node.copies)} copies`;
        cell.dataset.key = node.name;
        return cell;
      });
    return element("div", "rack", element("h3", "", rack), element("div", "", ...cells));
  });
}

/** @param {StorageNode | undefined} chosen */
export function nodeDetails(chosen) {
  if (!chosen) return [quiet("Select a node to see its figures.")];
  const { name, rack, copies, leaders, unready, rates, silent_ms, log_height } = chosen;
  const headings = [
    "Node",
    "Rack",
    "State",
    "Copies",
    "Recovering",
    "Leads",
    "Reads/s",
    "Writes/s",
    "Commit",
    "Silent",
    "Block",
  ];
  const figures = [copies, unready, leaders, rates.reads, rates.writes].map(count);
  const times = [`${about(commitMs(rates))} ms`, duration(silent_ms / 1000), count(log_height)];
  return [table(headings, [[name, rack, condition(chosen), ...figures, ...times]])];
}

/** @param {{ worst: RangeAtRisk[], all: number }} ranges */
export function atRisk({ worst, all }) {
  if (all === 0) return [quiet("Every range has all its healthy copies.")];
  const rows = worst.map(({ range, span, has_majority, healthy, unhealthy }) => [
    String(range),
    has_majority ? tag("warning", "serving") : tag("critical", "no majority"),
    list(healthy),
    list(unhealthy),
    element(
      "span",
      "keys",
      element("code", "", span.start || "(first)"),
      " to ",
      element("code", "", span.end ?? "(last)"),
    ),
  ]);
  const more =
    all > worst.length &&
    `The worst ${worst.length} of ${count(all)}. "countersign status --json" lists more.`;
  return [table(["Range", "State", "Healthy", "Unhealthy", "Keys"], rows), quiet(more)];
}

/** @param {Pick<State, "repair" | "moves_open" | "moves_per_minute" | "without_majority">} state */
export function repair({
  repair: { done, left, seconds_left },
  moves_open,
  moves_per_minute,
  without_majority,
}) {
  if (left === 0) return [quiet("Nothing is due, and no move is open.")];
  const waiting = moves_open > 0 ? "Copying; no pace yet" : "No move is open yet";
  return [
    element("p", "figure", seconds_left === null ? waiting : `About ${duration(seconds_left)} left`),
    bar(done / (done + left)),
    quiet(
      `${count(done)} done, ${count(left)} to go · ${count(moves_open)} open · ${count(moves_per_minute)} a minute`,
    ),
    quiet(
      without_majority > 0 &&
        `${count(without_majority)} have no majority, and need their nodes back or a rebuild.`,
    ),
  ];
}

/** @param {{ shown: Alert[], all: number }} alerts */
export function alerts({ shown, all }) {
  if (all === 0) return [quiet("Nothing has been refused or reported.")];
  const lines = shown.map((alert) => {
    const tone = alert.accusation ? "critical" : "warning";
    const summary = [
      tag(
        alert.recent && alert.evidence ? tone : "",
        alert.evidence ? (alert.accusation ? "accusation" : "notice") : "false",
      ),
      element("b", "", alert.kind),
      element("span", "", alert.culprit ?? list(alert.signers)),
      element("span", "quiet end", `${count(alert.count)}× · ${timeOfDay(alert.last_seen_ms)}`),
    ];
    const evidence = facts([
      ["Report", alert.detail],
      ["Evidence", EVIDENCE[alert.evidence ?? "false"]],
      ["Witness", alert.witness],
      ["Signed both sides", list(alert.signers)],
      ["Range", alert.range !== null && String(alert.range)],
      ["Reporters", list(alert.reporters)],
      ["First seen", date(alert.first_seen_ms)],
      ["Last seen", date(alert.last_seen_ms)],
    ]);
    return disclosure(`${alert.kind} ${alert.culprit}`, summary, evidence);
  });
  return [
    ...lines,
    quiet(all > shown.length && `${count(all - shown.length)} more: see "countersign alerts".`),
  ];
}

/** @param {{ others: State["others"], coordinator: string | null }} state */
export function others({ others: processes, coordinator }) {
  /** @param {string} role */
  const tags = (role) => {
    const each = processes
      .filter((process) => process.role === role)
      .map(({ name, live }) => {
        if (!live) return tag("critical", `${name} × down`);
        return tag("ok", name === coordinator ? `${name} active` : name);
      });
    return element("span", "tags", ...each);
  };
  return [
    facts([
      ["Approvers", tags("approver")],
      ["Coordinators", tags("coordinator")],
      ["Routers", tags("router")],
    ]),
  ];
}

/** @param {{ toward: string[], copies: number[] }} drift The copies are those of the live nodes. */
export function drift({ toward, copies }) {
  const mean = copies.reduce((sum, each) => sum + each, 0) / copies.length;
  const finding =
    toward.length > 0
      ? element(
          "p",
          "",
          tag("warning", "drift"),
          ` Copies are being steered toward ${list(toward)}. Balancing has stopped.`,
        )
      : element("p", "", "No node or pair of nodes holds more than chance explains.");
  return [
    finding,
    quiet(
      mean > 0 &&
        `Live nodes hold ${count(Math.min(...copies))} to ${count(Math.max(...copies))} copies; the mean is ${count(mean)}.`,
    ),
  ];
}

/** @param {State["hot"]} ranges */
export function hot(ranges) {
  if (ranges.length === 0) return [quiet("No range is busy.")];
  const rows = ranges.map(({ range, leader, per_second }) => [
    String(range),
    leader,
    count(per_second),
    bar(per_second / ranges[0].per_second),
  ]);
  return [table(["Range", "Leader", "Requests/s", "Share of the hottest"], rows)];
}

/** @param {Pick<Log, "height" | "violation"> & { head: number }} log */
export function logState({ height, violation, head }) {
  const behind = head > height + 1 ? ` of ${count(head)}` : "";
  return [
    quiet(`Certificates and rules checked here, through block ${count(height)}${behind}. Times are UTC.`),
    element("p", "", violation && tag("critical", "violation"), violation && ` ${violation}`),
  ];
}

/** @param {LogRecord} record */
function recordRow({ action, ranges, nodes, outcome, proposed_by, detail, reason }) {
  return [
    action,
    list(ranges),
    list(nodes),
    outcome,
    list(proposed_by),
    reason ? `${detail} (${reason})` : detail,
  ];
}

/** @param {Block[]} blocks */
export function log(blocks) {
  if (blocks.length === 0) return [quiet("No command has been logged yet.")];
  return blocks.toReversed().map(({ height, time_ms, hash, signed_by, tally, records }) => {
    const deeds = Object.entries(tally).map(([headline, times]) => {
      const tone = headline.endsWith("illegal") ? "critical" : headline.endsWith("refused") ? "warning" : "";
      return tag(tone, `${count(times)} ${headline}`);
    });
    const summary = [
      element("b", "", `#${height}`),
      element("span", "quiet", timeOfDay(time_ms)),
      element("span", "tags", ...deeds),
      element("span", "quiet end", `signed by ${list(signed_by)}`),
    ];
    const isWhole = Object.values(tally).reduce((sum, times) => sum + times, 0) === records.length;
    const headings = ["Action", "Ranges", "Nodes", "Outcome", "Proposed by", "Detail"];
    const footnote = quiet(
      element("code", "", hash),
      !isWhole && ' A few of each kind; "countersign audit --list" has them all.',
    );
    return disclosure(`block ${height}`, summary, table(headings, records.map(recordRow)), footnote);
  });
}
