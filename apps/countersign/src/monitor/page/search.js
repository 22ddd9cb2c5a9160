// What a search found: where a key, range, member or block is, and its history.

/** @import { Results, State, Subject } from "./view.js" */
/** @import { Child } from "./elements.js" */

import { condition, nodeFigures } from "./cluster.js";
import {
  element,
  facts,
  keyed,
  keySpan,
  keyText,
  link,
  links,
  quiet,
  searchUrl,
  span,
  tag,
} from "./elements.js";
import { count, counted, date } from "./format.js";
import { accusedIn, alertLine } from "./incident.js";
import { deeds, recordLine } from "./records.js";

const RANGES_LINKED = 40;
/** Checking always runs a little behind the approvers, which is worth no warning. */
const USUAL_LAG_MS = 5000;

/** @param {string} name @param {State | null} state `null` unless it is current. */
function stateOf(name, state) {
  const node = state?.nodes.find((each) => each.name === name);
  const process = state?.others.find((each) => each.name === name);
  const accused = accusedIn(state?.alerts ?? []);
  if (node) return tag(condition(node, accused), condition(node, accused));
  if (accused.includes(name)) return tag("critical", "accused");
  return process && (process.live ? tag("ok", "live") : tag("critical", "down"));
}

/** @param {Subject} subject @param {State | null} state @returns {[title: string, body: Child]} */
function describe(subject, state) {
  switch (subject.kind) {
    case "range": {
      const { key, range, place, successor } = subject;
      const fate = successor
        ? span(
            successor.merged ? "Nothing: it was merged into range " : "Nothing: it was rebuilt as range ",
            links("range", [successor.range]),
            ".",
          )
        : "Nothing: no split has made it, an epoch skipped its number, or it ended before this history begins.";
      /** @param {string} name */
      const copy = (name) => {
        const rack = state?.nodes.find((node) => node.name === name)?.rack;
        return keyed(name, span(links("node", [name]), rack && ` in ${rack} `, stateOf(name, state)));
      };
      const where = facts([
        ["Key", key !== null && keyText(key)],
        ["Range holds", place ? keySpan(place.span) : fate],
        ["Copies", place && element("span", "tags wide", ...place.voters.map(copy))],
        ["Moving to", place?.moving_to && copy(place.moving_to)],
      ]);
      return [key === null ? `Range ${range}` : `This key belongs to range ${range}`, where];
    }
    case "member": {
      const { name, role, is_feeder, rack, address, standing, ranges } = subject;
      const node = state?.nodes.find((each) => each.name === name);
      const version = state?.others.find((each) => each.name === name && each.live)?.version;
      const about = facts([
        ["State", standing === "retired" ? tag("", "retired") : (stateOf(name, state) ?? "Not known")],
        ["Rack", rack && link(`rack ${rack}`, rack)],
        ["Address", address],
        ["Version", version],
        ["Figures", node && nodeFigures(node).join(" · ")],
        ["Ranges", links("range", ranges, RANGES_LINKED)],
      ]);
      return [`${is_feeder ? "Feeder" : role[0].toUpperCase() + role.slice(1)} ${name}`, about];
    }
    case "operator":
      return [
        `Operator ${subject.name}`,
        quiet(subject.serving ? "In today's charter." : "No longer in the charter."),
      ];
    case "rack": {
      const { name, nodes, crowded } = subject;
      const members = nodes.map((node) =>
        keyed(node, span(links("node", [node]), " ", stateOf(node, state))),
      );
      const about = facts([
        ["Nodes", element("span", "tags wide", ...members)],
        ["Holds two copies of", links("range", crowded, RANGES_LINKED)],
      ]);
      return [`Rack ${name}`, about];
    }
    case "block": {
      const { height, time_ms, signed_by, hash, tally } = subject;
      const about = facts([
        ["Time", date(time_ms)],
        ["Signed by at least", links("node", signed_by)],
        ["Holds", Object.keys(tally).length > 0 ? deeds(tally) : "No command or event."],
        ["Hash", element("code", "", hash)],
      ]);
      return [`Block ${height}`, about];
    }
    case "nothing":
      return ["Nothing found", element("p", "", subject.reason)];
  }
}

/** @param {Subject} subject @param {State} state */
function alertsAbout(subject, { alerts, time_ms }) {
  const concerning = alerts.filter((alert) =>
    subject.kind === "range"
      ? alert.range === subject.range
      : subject.kind === "member" && alert.culprit === subject.name,
  );
  return concerning.map((alert) => alertLine(alert, time_ms));
}

/** @param {string} label @param {string} query @param {number} skip */
function pageLink(label, query, skip) {
  const made = keyed(label, element("a", "", label));
  made.href = searchUrl(query, skip);
  return made;
}

/** @param {string} query @param {Results} found @param {State | null} state `null` unless it is current. */
export function results(
  query,
  { height, time_ms, subject, also, total, skipped, page_size, records, failure },
  state,
) {
  const [title, body] = describe(subject, state);
  const doubt = !state
    ? `This is as of block ${count(height)}. What has happened since is not known.`
    : state.log_height > height + 1 &&
      state.time_ms > time_ms + USUAL_LAG_MS &&
      `This is as of block ${count(height)}: the console is still checking up to ${count(state.log_height)}.`;
  const isBlock = subject.kind === "block";
  const shown =
    total > records.length ? `${count(skipped + 1)} to ${count(skipped + records.length)} of ` : "";
  const heading = element(
    "p",
    "tags wide",
    element(
      "b",
      "",
      `${shown}${counted(total, "record")}${isBlock ? "" : ` up to block ${count(height)}, newest first`}`,
    ),
    skipped > 0 && pageLink("Previous", query, skipped - page_size),
    skipped + records.length < total && pageLink("Next", query, skipped + records.length),
  );
  // Counting from the oldest gives a record the same key when newer ones arrive.
  const lines = records.map((record, at) =>
    recordLine(record, isBlock ? skipped + at : total - skipped - at),
  );
  const isUnmoved = subject.kind === "range" && subject.place && total === 0 && !failure;
  return [
    element("h3", "", title),
    quiet(
      also.length > 0 &&
        element("span", "tags wide", "Or did you mean", ...also.map((other) => link(other, other))),
    ),
    element("p", "", ...[doubt, failure].map((text) => text && element("span", "caution", text))),
    element("div", "", body),
    element("div", "scroll", ...(state ? alertsAbout(subject, state) : [])),
    quiet(isUnmoved && `No command in the log has concerned it up to block ${count(height)}.`),
    total > 0 && heading,
    keyed(`${query} ${skipped}`, element("div", "records scroll", ...lines)),
  ];
}
