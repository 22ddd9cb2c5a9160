// What an operator asks first: is data safe, are clients served, who did it, when will it end, and what to do.

/** @import { Advice, Alert, Problem, Repair, Safety, State } from "./view.js" */
/** @import { Child } from "./elements.js" */

import { bar, disclosure, element, facts, keyed, link, links, prose, quiet, span, tag } from "./elements.js";
import { bytes, count, counted, date, duration, time } from "./format.js";

const ACCUSED_NAMED = 3;
const REPORTS_SHOWN = 4;

/** @type {Record<Safety, [tone: string, verdict: string]>} From best to worst. */
const SAFETY = {
  safe: ["ok", "Safe"],
  "no-margin": ["warning", "Safe, with no margin"],
  unknown: ["unknown", "Not known"],
  "at-risk": ["critical", "At risk"],
  "may-be-lost": ["critical", "Some may be lost"],
};

/** @type {[code: string, tone: string, verdict: string][]} The problems that clients feel, worst first. */
const SERVICE = [
  ["no-router", "critical", "None is served"],
  ["no-majority", "critical", "Some requests fail"],
  ["requests-failing", "critical", "Some requests fail"],
  ["restore-unfinished", "critical", "Some requests fail"],
  ["restart-unproved", "critical", "Some requests fail"],
  ["writes-missing", "critical", "Some requests fail"],
  ["one-source-left", "critical", "Some requests fail"],
  ["keys-locked", "critical", "Some requests fail"],
  ["nodes-full", "critical", "Some writes fail"],
  ["log-failing", "critical", "Some writes may fail"],
  ["certificate-expired", "critical", "Some cannot connect"],
  ["no-users", "critical", "Some cannot log in"],
  ["router-full", "warning", "Some cannot connect"],
  ["no-leader", "warning", "Some requests wait"],
  ["clients-waiting", "warning", "Some requests wait"],
  ["nodes-slow", "warning", "Served, perhaps slowly"],
];

const EVIDENCE = {
  proven: "Proven: the attached signatures contradict each other.",
  signed: "Signed: the accused signed what is attached. An audit shows whether it broke the rules.",
  attested: "Attested: it rests on the witness's signed word.",
  false: "False: the evidence does not hold.",
};

/** @typedef {[tone: string, verdict: string, ...reasons: Child[]]} Answer */

/** @param {Problem[]} problems @param {State} state @returns {Answer} */
function data(problems, state) {
  const recent = state.alerts.filter((alert) => alert.recent).map(({ advice }) => advice);
  /** @type {Advice[]} */
  const open = problems.map((problem) =>
    problem.confirmed
      ? problem
      : { ...problem, safety: "unknown", summary: `Unconfirmed: ${problem.summary}` },
  );
  /** @param {Advice} advice */
  const rank = ({ safety }) => Object.keys(SAFETY).indexOf(safety);
  const [worst] = [...open, ...recent].toSorted((a, b) => rank(b) - rank(a));
  if (!worst || worst.safety === "safe") return [...SAFETY.safe, quiet("Every range has all its copies.")];
  return [...SAFETY[worst.safety], quiet(prose(`${worst.summary} ${worst.data}`))];
}

/** @param {Problem[]} problems @returns {Answer} */
function clients(problems) {
  for (const [code, tone, verdict] of SERVICE) {
    const problem = problems.find((open) => open.code === code && open.confirmed);
    if (problem) return [tone, verdict, quiet(problem.summary)];
  }
  return ["ok", "Served", quiet("Every range has a leader, and no router reports failures.")];
}

/** The names that recent accusations with sound evidence blame. @param {Alert[]} all */
export function accusedIn(all) {
  const accusations = all.filter((alert) => alert.recent && alert.accusation && alert.evidence);
  return [...new Set(accusations.flatMap((alert) => (alert.culprit ? [alert.culprit] : alert.signers)))];
}

/** Turns go round, so an accused coordinator can be active again. @param {State} state @param {string[]} names */
function whoCoordinates({ coordinator, others }, names) {
  const all = others.filter(({ role }) => role === "coordinator").map(({ name }) => name);
  if (coordinator === null || !all.some((name) => names.includes(name))) return false;
  if (!names.includes(coordinator)) return `${coordinator} coordinates now, and is not accused.`;
  const scope = all.every((name) => names.includes(name)) ? "Every coordinator is accused. " : "";
  return `${scope}${coordinator} has the turn, and each of its commands is still checked.`;
}

/** A liar can make such an accusation against anyone. @param {Alert} alert */
const hearsay = ({ accusation, evidence, witness, reporters }) =>
  accusation &&
  evidence === "attested" &&
  `This is only the word of ${reporters.length > 1 ? counted(reporters.length, "reporter") : witness}, and is not proven.`;

/** @param {State} state @returns {Answer} */
function accused(state) {
  const all = state.alerts;
  const accusations = all.filter((alert) => alert.accusation && alert.evidence);
  const [latest] = accusations;
  if (!latest?.recent) {
    // The list puts the gravest first, which need not be the last.
    const lastMs = Math.max(...accusations.map((alert) => alert.last_seen_ms));
    const earlier = latest && `The last accusation was at ${date(lastMs)}.`;
    return [
      "ok",
      latest ? "No one lately" : "No one",
      quiet(earlier ?? "Nothing illegal has been reported."),
    ];
  }
  const names = accusedIn(all);
  const more = names.length > ACCUSED_NAMED ? ` and ${names.length - ACCUSED_NAMED} more` : "";
  const verdict = names.slice(0, ACCUSED_NAMED).join(", ") + more || "Not named";
  return [
    "critical",
    verdict,
    quiet(prose(`${latest.advice.summary} ${latest.advice.effect}`)),
    quiet(hearsay(latest)),
    quiet(whoCoordinates(state, names)),
    quiet(names.length > ACCUSED_NAMED && links("node", names)),
  ];
}

/** @param {Repair} progress @returns {Answer} */
function repair(progress) {
  const { stage, ranges_left, moves_done, bytes_done, bytes_left, bytes_per_s } = progress;
  const { seconds_left: seconds, seconds_to_death } = progress;
  const tally = `${counted(moves_done, "move")} done, ${counted(ranges_left, "range")} to go`;
  // Nodes know only an upper bound of the bytes, and the time follows from that.
  const copying = [
    bar(bytes_done / (bytes_done + bytes_left)),
    quiet(bytes_left > 0 && `Up to ${bytes(bytes_left)} left at ${bytes(bytes_per_s)}/s`),
    quiet(tally),
  ];
  switch (stage) {
    case "idle":
      return ["ok", "Nothing to do", quiet("No copy is missing, and no move is open.")];
    case "waiting": {
      const death =
        seconds_to_death !== null &&
        `It starts in ${duration(seconds_to_death)}, unless the silent nodes return. `;
      return ["warning", "Not started", quiet(death, `${counted(ranges_left, "range")} waiting.`)];
    }
    case "held":
      return ["busy", "On hold", quiet(`${counted(ranges_left, "range")} waiting for maintenance to end.`)];
    case "blocked": {
      const why = "The problems say what it waits for.";
      if (ranges_left === 0)
        return ["warning", "Blocked", quiet(`No copy is missing, but work is held up. ${why}`)];
      const others = bytes_per_s > 0 && ` Other ranges are being copied at ${bytes(bytes_per_s)}/s.`;
      return [
        "critical",
        "Blocked",
        quiet(`Some ranges cannot be repaired as things stand. ${why}`, others),
        quiet(tally),
      ];
    }
    case "stalled":
      return ["warning", "No progress", quiet(`Nothing has been copied lately · ${tally}`)];
    case "recovering":
      return ["busy", "Catching up", quiet(`No move is open. ${counted(ranges_left, "range")} to go.`)];
    case "balancing":
      return ["ok", "Balancing", quiet(`No copy is missing. ${counted(ranges_left, "move")} open.`)];
    case "copying":
      return ["busy", seconds === null ? "No estimate yet" : `Up to ${duration(seconds)} left`, ...copying];
  }
}

/** @param {Problem[]} problems @param {State | null} state `null` unless it is current. */
export function answers(problems, state) {
  /** @type {Answer} */
  const unknown = ["unknown", "Not known"];
  /** Too few approvers can show that something is wrong, but not that all is well. @param {Answer} answer */
  const doubted = (answer) =>
    answer[0] === "ok" && problems.some(({ severity, confirmed }) => severity === "unknown" || !confirmed)
      ? unknown
      : answer;
  /** @type {[string, string, Answer][]} */
  const all = [
    ["data", "Data", state ? data(problems, state) : unknown],
    ["clients", "Clients", state ? doubted(clients(problems)) : unknown],
    ["accused", "Accused", state ? doubted(accused(state)) : unknown],
    ["repair", "Repair and moves", state ? doubted(repair(state.repair)) : unknown],
  ];
  return all.map(([id, heading, [tone, verdict, ...reasons]]) => {
    const made = element(
      "div",
      tone,
      element("h2", "", heading),
      element("p", "verdict", verdict),
      ...reasons,
    );
    made.id = id;
    return keyed(id, made);
  });
}

/** @param {Safety} safety @param {string} why */
const safetyLine = (safety, why) => span(tag(...SAFETY[safety]), " ", prose(why));

/** Every live problem is in view. Those of one code, such as racks that are down, share their advice.
 * @param {Problem[]} problems */
export function failures(problems) {
  if (problems.length === 0) return [quiet("Nothing is failing.")];
  return [...Map.groupBy(problems, ({ code, confirmed }) => `${code} ${confirmed}`)].map(([key, alike]) => {
    const [{ severity, confirmed, effect, data: why, next }] = alike;
    const reports = alike.flatMap(({ detail }) => (detail ? detail.split("\n") : []));
    const summaries = element("div", "", ...alike.map(({ summary }) => element("h3", "", summary)));
    const lines = reports.map((report) => element("p", "report", report));
    const rest = lines.splice(REPORTS_SHOWN);
    const advice = [
      quiet(prose(`${effect} ${why}`)),
      ...lines,
      rest.length > 0 && disclosure("more", [`${count(rest.length)} more`], ...rest),
      element("p", "", element("b", "", "Next: "), prose(next)),
    ];
    const label = confirmed ? tag(severity, severity) : tag("", "unconfirmed");
    return keyed(key, element("article", "", label, summaries, ...(confirmed ? advice : [])));
  });
}

/** @param {Alert} alert @param {number} nowMs */
export function alertLine(alert, nowMs) {
  const { advice, evidence, accusation } = alert;
  const tone = alert.recent && evidence ? (accusation ? "critical" : "warning") : "";
  const isUrgent = tone === "critical";
  const summary = [
    element(
      "p",
      "",
      tag(tone, evidence ? (accusation ? "accusation" : "notice") : "false"),
      " ",
      element("b", "", advice.summary),
    ),
    quiet(hearsay(alert)),
    isUrgent && element("p", "report", alert.detail),
    element("p", "", prose(advice.effect)),
    isUrgent && element("p", "", element("b", "", "Next: "), prose(advice.next)),
    quiet(`${alert.kind} · ${counted(alert.count, "report")} · last at ${time(alert.last_seen_ms, nowMs)}`),
  ];
  const more = facts([
    ["Data", safetyLine(advice.safety, advice.data)],
    ["Next", !isUrgent && prose(advice.next)],
    ["Report", !isUrgent && element("span", "report", alert.detail)],
    ["History", alert.culprit !== null && link(`node ${alert.culprit}`, alert.culprit)],
    ["Range", alert.range !== null && links("range", [alert.range])],
    ["Evidence", `${EVIDENCE[evidence ?? "false"]} The witness is ${alert.witness}.`],
    ["Signed both", links("node", alert.signers)],
    ["Reporters", links("node", alert.reporters)],
    ["First seen", date(alert.first_seen_ms)],
  ]);
  return disclosure(`${alert.kind} ${alert.culprit}`, summary, more);
}

/** @param {State | null} state @param {boolean} isCurrent */
export function alerts(state, isCurrent) {
  if (!state || state.alert_count === 0) {
    return [quiet(isCurrent ? "Nothing has been refused or reported." : "Not known.")];
  }
  const lines = state.alerts.map((alert) => alertLine(alert, state.time_ms));
  const earlier = lines.splice(state.alerts.filter((alert) => alert.recent && alert.evidence).length);
  const hidden = state.alert_count - state.alerts.length;
  return [
    quiet(isCurrent ? lines.length === 0 && "None lately." : "There may be newer ones than these."),
    ...lines,
    quiet(
      lines.length > 0 &&
        "An alert counts against the cluster's state until it has not been repeated for a time: 15 minutes, by default.",
    ),
    earlier.length > 0 && disclosure("earlier", [counted(earlier.length, "earlier alert")], ...earlier),
    quiet(hidden > 0 && prose(`\`countersign alerts\` lists ${count(hidden)} more.`)),
  ];
}
