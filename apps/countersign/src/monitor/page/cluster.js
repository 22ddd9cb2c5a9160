// The panels that describe the cluster. Each function turns part of the view into one panel's contents.

/** @import { Log, Point, Rates, State, StorageNode } from "./view.js" */

import { bar, element, facts, keyed, keySpan, link, links, prose, quiet, span } from "./elements.js";
import { sparkline, table, tag } from "./elements.js";
import { about, bytes, count, counted, duration, inOrder, sum } from "./format.js";
import { accusedIn } from "./incident.js";

/** With more nodes than this, each is a small square without its name. */
const MAX_NAMED_NODES = 48;

/** Every condition has a sign as well as a colour. */
const SIGNS = {
  live: "",
  suspect: "?",
  held: "H",
  dead: "×",
  accused: "!",
  unreachable: "ø",
  full: "F",
  slow: "S",
  drifting: "↑",
  draining: "↓",
  drained: "0",
};

/** @param {Rates} rates */
const commitMs = (rates) => (rates.writes > 0 ? rates.commit_ms / rates.writes : 0);

/** @param {State} state @param {boolean} isCurrent */
export function trends({ history, time_ms }, isCurrent) {
  // Nodes count what they log. A client's write is one step within a tag, and several across tags.
  /** @type {[string, (value: number) => string, (point: Point) => number][]} */
  const figures = [
    ["Reads", (value) => `${about(value)}/s`, (point) => point.reads],
    ["Logged steps", (value) => `${about(value)}/s`, (point) => point.writes],
    ["Mean commit time", (value) => `${about(value)} ms`, commitMs],
    ["Requests shed", (value) => `${about(value)}/s`, (point) => point.refused],
    ["Copying", (value) => `${bytes(value)}/s`, (point) => point.copied_bytes],
    ["Short of copies", count, (point) => point.under_replicated],
  ];
  const latest = history.findLast((point) => isCurrent && point.time_ms === time_ms);
  const seconds = ((history.at(-1)?.time_ms ?? 0) - (history.at(0)?.time_ms ?? 0)) / 1000;
  return figures.map(([name, spell, figure]) =>
    element(
      "div",
      "",
      element("h3", "", name),
      element("p", "figure", latest ? spell(figure(latest)) : "–"),
      sparkline(history.map((point) => [point.time_ms, figure(point)])),
      quiet(
        history.length > 0 &&
          span(
            `peak ${spell(Math.max(...history.map(figure)))} `,
            element("span", "whole", `in ${duration(seconds)}`),
          ),
      ),
    ),
  );
}

/** The worst that is true of a node. @param {StorageNode} node @param {string[]} accused @returns {keyof typeof SIGNS} */
export function condition({ name, state, drifting, held, drained, heard }, accused) {
  if (!heard) return drained ? "drained" : held ? "held" : state;
  if (accused.includes(name)) return "accused";
  if (heard.unreachable_from.length > 0) return "unreachable";
  if (heard.disk_full) return "full";
  if (heard.slow) return "slow";
  return drained ? "drained" : drifting ? "drifting" : state;
}

/** @param {State} state */
export function census({ nodes, alerts }) {
  const accused = accusedIn(alerts);
  const groups = Map.groupBy(nodes, (node) => /** @type {string} */ (condition(node, accused)));
  return Object.entries(SIGNS)
    .filter(([name]) => groups.has(name))
    .map(([name, sign]) =>
      span(element("span", `node ${name}`, sign), `${count(groups.get(name)?.length ?? 0)} ${name}`),
    );
}

/** @param {State} state */
export function racks({ nodes, alerts }) {
  const [isNamed, accused] = [nodes.length <= MAX_NAMED_NODES, accusedIn(alerts)];
  /** @param {StorageNode} node */
  const cell = (node) => {
    const worst = condition(node, accused);
    const detail = element("small", "", worst === "live" ? `${count(node.copies)} copies` : worst);
    const made = link(`node ${node.name}`, ...(isNamed ? [node.name, detail] : [SIGNS[worst]]));
    made.className = `node ${worst}${isNamed ? " named" : ""}`;
    made.ariaLabel = made.title = `${node.name}: ${worst}`;
    return made;
  };
  return [...Map.groupBy(nodes, (node) => node.rack)]
    .toSorted(([one], [other]) => inOrder(one, other))
    .map(([rack, members]) => {
      const isHeld = members.every((node) => node.held);
      const isDown = !isHeld && members.every((node) => !node.heard) && members.some((node) => !node.drained);
      const news = isHeld ? " is on hold" : isDown && " is down";
      const heading = element("h3", isDown ? "down" : "", rack, news);
      return keyed(rack, element("div", "rack", heading, element("div", "", ...members.map(cell))));
    });
}

/** A node's figures, as phrases. @param {StorageNode} node */
export function nodeFigures({ copies, silent_ms, heard, rates }) {
  const held = `${count(copies)} copies`;
  if (!heard) return [held, `silent for ${duration(silent_ms / 1000)}`];
  const phrases = [
    held,
    `leads ${count(heard.leaders)}`,
    heard.unready > 0 && `${count(heard.unready)} recovering`,
    `${bytes(heard.stored_bytes)} stored`,
    `${bytes(heard.free_bytes)} free`,
    rates && `${count(rates.reads)} reads/s`,
    rates && `${count(rates.writes)} logged steps/s`,
    `syncs in ${count(heard.sync_ms)} ms`,
    heard.paused_percent > 0 && `held up ${count(heard.paused_percent)}% of the time`,
    heard.unreachable_from.length > 0 && `unreachable from ${heard.unreachable_from.join(", ")}`,
    heard.version && `version ${heard.version}`,
  ];
  return phrases.filter(Boolean);
}

/** @param {State} state @param {string | undefined} name */
export function nodeCaption({ nodes, alerts }, name) {
  const node = nodes.find((each) => each.name === name);
  if (!node) return [quiet("Point at a node for its figures, or select it for its history.")];
  const title = element("b", "", `${node.name} in ${node.rack}, ${condition(node, accusedIn(alerts))}: `);
  return [element("p", "", title, nodeFigures(node).join(" · "))];
}

/** @param {State} state @param {Log} log */
export function atRisk({ at_risk, under_replicated, short_of_racks }, { crowded }) {
  if (under_replicated + short_of_racks === 0) return [quiet("Every range has all its healthy copies.")];
  /** @typedef {Parameters<typeof table>[1]} Rows */
  /** @type {Rows} */
  const short = at_risk.map(({ range, span: keys, has_majority, healthy, unhealthy, behind }) => [
    range,
    [
      links("range", [range]),
      has_majority ? tag("warning", "has a majority") : tag("critical", "no majority"),
      // Without a majority there is no leader, so every copy that is left counts as behind, though it may lack nothing.
      has_majority
        ? links(
            "node",
            healthy.filter((name) => !behind.includes(name)),
          )
        : span(links("node", healthy), healthy.length === 1 && " (the last copy)"),
      span(
        links("node", unhealthy),
        has_majority && behind.length > 0 && span(" ", links("node", behind), " behind"),
      ),
      keySpan(keys),
    ],
  ]);
  /** @type {Rows} */
  const sharing = crowded.map(([range, { span: keys, voters }]) => [
    range,
    [links("range", [range]), links("node", voters), keySpan(keys)],
  ]);
  return [
    quiet(
      under_replicated > short.length &&
        prose(
          `The worst ${short.length} of ${count(under_replicated)}. \`countersign status --json\` lists more.`,
        ),
    ),
    under_replicated > 0 && keyed("short", table(["Range", "State", "Healthy", "Unhealthy", "Keys"], short)),
    quiet(
      short_of_racks > 0 &&
        `${counted(short_of_racks, "range")} with two copies in one rack. That is a majority of three.`,
      short_of_racks > sharing.length && " Search for a rack to list all of its own.",
    ),
    short_of_racks > 0 && keyed("sharing", table(["Range", "Copies", "Keys"], sharing)),
  ];
}

/** @param {State} state */
export function others({ others: processes, coordinator, alerts }) {
  const accused = accusedIn(alerts);
  /** @param {State["others"][number]} process */
  const badge = ({ name, live }) => {
    const isAccused = accused.includes(name);
    const states = [isAccused && "accused", live ? name === coordinator && "active" : "down"].filter(Boolean);
    const made = link(`node ${name}`, `${name} ${states.join(", ")}`.trim());
    made.className = `tag ${live && !isAccused ? "ok" : "critical"}`;
    return made;
  };
  /** @param {string} wanted */
  const badges = (wanted) =>
    element("span", "tags", ...processes.filter(({ role }) => role === wanted).map(badge));
  return [
    facts([
      ["Approvers", badges("approver")],
      ["Coordinators", badges("coordinator")],
      ["Routers", badges("router")],
      // No other reader is watched.
      ["Feeders", processes.some(({ role }) => role === "reader") && badges("reader")],
    ]),
  ];
}

/** @param {State} state */
export function capacity({ nodes, others: processes, feed_lag_ms }) {
  const heard = nodes.flatMap((node) => (node.heard ? [{ ...node, ...node.heard }] : []));
  if (heard.length === 0) return [quiet("No node is heard.")];
  const [tightest] = heard.toSorted((a, b) => a.free_bytes - b.free_bytes);
  const copies = heard.map((node) => node.copies);
  /** @param {(node: (typeof heard)[number]) => boolean} wanted */
  const named = (wanted) =>
    links(
      "node",
      heard.filter(wanted).map(({ name }) => name),
    );
  const running = [...heard, ...processes.filter(({ live }) => live)].filter(({ version }) => version);
  const versions = [...Map.groupBy(running, ({ version }) => version)]
    .toSorted(([, one], [, other]) => other.length - one.length)
    .map(([version, members], at) => {
      const which =
        at === 0
          ? counted(members.length, "member")
          : links(
              "node",
              members.map(({ name }) => name),
            );
      return element("p", "", `${version} on `, which);
    });
  return [
    facts([
      [
        "Stored",
        `${bytes(sum(heard.map((node) => node.stored_bytes)))} on ${counted(heard.length, "live node")}`,
      ],
      ["Least free", span(`${bytes(tightest.free_bytes)} on `, links("node", [tightest.name]))],
      ["Copies", `${count(Math.min(...copies))} to ${count(Math.max(...copies))} on a node`],
      ["Feed archived", feed_lag_ms !== null && `${about(feed_lag_ms / 1000)} s ago`],
      ["Slow nodes", named((node) => node.slow) || "None"],
      ["Drift toward", named((node) => node.drifting) || "None"],
      ["Versions", versions.length > 0 && element("div", "", ...versions)],
    ]),
  ];
}

/** @param {State} state */
export function hot({ hot: ranges }) {
  if (ranges.length === 0) return [quiet("No range is busy.")];
  return ranges.map(({ range, leader, per_second }) => {
    const name = span("Range ", links("range", [range]), " on ", links("node", [leader]));
    const load = element("span", "quiet", `${count(per_second)}/s`);
    return keyed(range, element("div", "", name, load, bar(per_second / ranges[0].per_second)));
  });
}

/** @param {State} state */
export function locks({ locks: { waiting, oldest_ms, oldest_range, deciding_range } }) {
  /** @param {number | null} number */
  const range = (number) => number !== null && span("Range ", links("range", [number]));
  return [
    facts([
      ["Waiting", counted(waiting, "command")],
      ["Oldest", oldest_ms > 0 ? `${about(oldest_ms / 1000)} s` : "No lock is old"],
      ["Held in", range(oldest_range)],
      ["Decided in", range(deciding_range)],
    ]),
  ];
}
