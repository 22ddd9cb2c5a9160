// The command log: its latest blocks, and the records that a search finds.

/** @import { Block, Log, LogRecord } from "./view.js" */

import { element, keyed, link, links, quiet, span, tag } from "./elements.js";
import { count, counted, date, time } from "./format.js";

/** @type {Record<string, string>} */
const TONES = { illegal: "critical", refused: "warning", approved: "ok" };
/** The log's terser words, spelled out. @param {string} words */
const plainly = (words) =>
  ({ turned: "change of coordinator", divided: "split done", merged: "merge done" })[words] ?? words;

/** @param {Block["tally"]} tally */
export function deeds(tally) {
  const tags = Object.entries(tally).map(([headline, times]) => {
    const outcome = headline.split(" ")[1];
    const label = `${count(times)} × ${plainly(headline)}${outcome === "illegal" ? ", refused" : ""}`;
    return tag(outcome === "approved" ? "" : (TONES[outcome] ?? ""), label);
  });
  return element("span", "tags", ...tags);
}

/** @param {Log} log @param {number | undefined} head The approvers' height, if it is known. @param {number} held */
export function logState({ height, violation }, head, held) {
  const checked = `The console has checked every signature and rule through block ${count(height)}`;
  const behind =
    head === undefined ? "; later ones are not known" : head > height + 1 ? ` of ${count(head)}` : "";
  return [
    quiet(
      height === 0 && head !== 0 ? "The log has not been read yet." : `${checked}${behind}.`,
      height > 0 &&
        " Blocks that only record finished moves are listed while they are the latest; search for others by number.",
      held > 0 && element("b", "", ` Held still for you: ${counted(held, "newer block")}.`),
    ),
    element("p", "", violation && tag("critical", "violation"), violation && ` ${violation}`),
  ];
}

/** @param {Log} log @param {number | undefined} head @param {number} nowMs */
export function latestBlocks({ height: checked, blocks }, head, nowMs) {
  if (blocks.length === 0)
    return [quiet(head !== undefined && checked >= head && "No command has been logged yet.")];
  return blocks.toReversed().map(({ height, time_ms, signed_by, tally }) => {
    const row = link(
      `block ${height}`,
      element("b", "", `#${height}`),
      element("span", "quiet", time(time_ms, nowMs)),
      deeds(tally),
      element("span", "quiet signers", `block signed by at least ${signed_by.join(" ")}`),
    );
    row.className = "block";
    return row;
  });
}

/** Says what the signers of a record's block did about it. @param {LogRecord} record */
function signers({ height, outcome, proposed_by, signed_by }) {
  const verb = outcome === "happened" ? "Recorded" : outcome === "approved" ? "Approved" : "Refused";
  return span(
    proposed_by.length > 0 && `Proposed by ${proposed_by.join(", ")}. `,
    `${verb} by at least ${signed_by.join(", ")} in `,
    link(`block ${height}`, `block ${height}`),
    ". ",
  );
}

/** @param {LogRecord} record @param {number} position */
export function recordLine(record, position) {
  const { time_ms, action, ranges, nodes, detail, outcome, reason, approval } = record;
  const verdict =
    outcome !== "happened" && tag(TONES[outcome], outcome === "illegal" ? "illegal, refused" : outcome);
  const isFromTo = nodes.length === 2 && ["moved", "turned"].includes(action);
  const where = isFromTo
    ? span(links("node", [nodes[0]]), " → ", links("node", [nodes[1]]))
    : links("node", nodes);
  const what = element(
    "p",
    "",
    element("b", "", plainly(action)),
    " ",
    verdict,
    ranges.length > 0 && span(" range ", links("range", ranges)),
    nodes.length > 0 && span(ranges.length > 0 ? " · " : " ", where),
  );
  const why = [approval?.detail ?? detail, reason].filter(Boolean).join(" — ");
  const who = element(
    "p",
    "signatures",
    approval && signers(approval),
    approval
      ? element(
          "span",
          "quiet",
          "Its result is in ",
          link(`block ${record.height}`, `block ${record.height}`),
          ".",
        )
      : signers(record),
  );
  const body = element("div", "", what, why && quiet(why), who);
  return keyed(position, element("article", "", element("time", "quiet", date(time_ms)), body));
}
