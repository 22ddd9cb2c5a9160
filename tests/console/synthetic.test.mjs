// The real server's page, given views that are made up: a full-size cluster, and one whose processes lie.

/** @import { Alert, Problem, Results, StorageNode, View } from "../../apps/countersign/src/monitor/page/view.js" */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Rig, assertLegible, photograph, shows } from "./rig.mjs";

const NOW_MS = Date.UTC(2027, 0, 5, 12);
const ADVICE = {
  effect: "Refused: no illegal command took effect.",
  safety: /** @type {const} */ ("safe"),
  data: "No copy was moved, removed or changed by it.",
  next: "Replace its key with `countersign draft rotate coordinator-east-1`.",
};

/** @template T @param {number} length @param {(index: number) => T} make */
const times = (length, make) => Array.from({ length }, (_, index) => make(index));

/** @param {number} index @param {number} tick @returns {StorageNode} */
function node(index, tick) {
  const rack = Math.floor(index / 15) + 1;
  const state =
    rack === 8 || rack === 21 ? "dead" : index === 77 ? "suspect" : rack === 30 ? "draining" : "live";
  const rates = { reads: 2667, writes: 667, refused: 0, copied_bytes: 1e8, commit_ms: 1400 };
  const heard = {
    leaders: 400,
    unready: 0,
    disk_full: index === 200,
    stored_bytes: 2.7e11,
    free_bytes: 7e11 - index,
    slow: index === 40,
    sync_ms: 2,
    paused_percent: 0,
    unreachable_from: index === 50 ? ["router3"] : [],
    version: index % 100 === 0 ? "0.3.1" : "0.3.0",
  };
  const isHeard = state === "live" || state === "draining";
  return {
    name: `n${index + 1}`,
    rack: `r${rack}`,
    state,
    copies: 1180 + ((index * 7) % 40) + tick,
    drifting: index === 12,
    held: false,
    drained: false,
    silent_ms: 200,
    heard: isHeard ? heard : null,
    rates: isHeard ? rates : null,
  };
}

/** @param {Problem["severity"]} severity @param {string} code @param {string} summary @returns {Problem} */
const problem = (severity, code, summary) => ({
  ...ADVICE,
  severity,
  code,
  summary,
  confirmed: true,
  detail: "a report",
});

/** @param {number} index @returns {Alert} */
function alert(index) {
  const [kind, culprit] =
    index === 0 ? ["illegal-command", "coordinator-east-1"] : ["learner-stalled", `n${index}`];
  const seen = { first_seen_ms: NOW_MS - 90_000, last_seen_ms: NOW_MS - index * 1000 };
  const evidence = index === 0 ? "signed" : "attested";
  return {
    kind,
    culprit,
    evidence,
    ...seen,
    recent: index < 4,
    ended: false,
    accusation: index === 0,
    count: 12,
    range: 7,
    detail: "the destination is outside the range's window",
    reporters: ["a1", "a2", "a3"],
    witness: "a1",
    signers: [],
    advice: { ...ADVICE, summary: `${culprit} proposed a command that breaks the safety rules.` },
  };
}

/** Two racks of 450 nodes are lost, and every list is as long as the server allows. @param {number} tick @returns {View} */
function fullSize(tick) {
  const others = [
    ["a", "approver", 4],
    ["c", "coordinator", 2],
    ["router", "router", 12],
  ];
  return {
    cluster: "5f3a9c1e".repeat(8),
    health: "critical",
    current: true,
    problems: [
      problem("critical", "no-majority", "1240 of 180000 ranges have lost their majority."),
      problem("warning", "nodes-down", "Rack r8 is down, with all its nodes."),
      problem("warning", "nodes-down", "Rack r21 is down, with all its nodes."),
    ],
    log: {
      height: 9000 + tick,
      violation: null,
      crowded: [],
      blocks: times(30, (index) => ({
        height: 8971 + tick + index,
        time_ms: NOW_MS,
        hash: "ab".repeat(32),
        signed_by: ["a1", "a2", "a4"],
        tally: { "move approved": 96, "declare-dead illegal": 1, "move refused": 12, moved: 104 },
      })),
    },
    state: {
      time_ms: NOW_MS + tick * 1000,
      feed_lag_ms: 1200,
      ranges: 180_000,
      under_replicated: 21_000 - tick,
      short_of_racks: 0,
      log_height: 9000 + tick,
      coordinator: "c2",
      repair: {
        stage: "copying",
        ranges_left: 21_000 - tick,
        moves_done: 13_760,
        bytes_done: 3e12,
        bytes_left: 4e12,
        bytes_per_s: 2e10,
        seconds_left: 206,
        seconds_to_death: null,
      },
      history: times(300, (index) => {
        const [isAfter, wobble] = [index > 150, 1 + Math.sin(index + tick) / 50];
        const rates = {
          reads: 1.2e6 * wobble,
          writes: 3e5 * wobble,
          refused: 0,
          commit_ms: isAfter ? 7e5 : 5e5,
          copied_bytes: isAfter ? 2e10 : 0,
        };
        return {
          time_ms: NOW_MS + (tick + index - 299) * 1000,
          under_replicated: isAfter ? 48_500 - 92 * index : 0,
          ...rates,
        };
      }),
      nodes: times(450, (index) => node(index, tick)),
      others: others.flatMap(([prefix, role, count]) =>
        times(Number(count), (index) => ({
          name: `${prefix}${index + 1}`,
          role: String(role),
          live: true,
          version: "0.3.0",
        })),
      ),
      at_risk: times(100, (index) => ({
        range: 145 * (index + tick),
        span: { start: `{account:0000${index}00}`, end: `{account:0000${index}50}` },
        has_majority: false,
        healthy: ["n9"],
        unhealthy: ["n106", "n301"],
        behind: [],
      })),
      locks: { waiting: 1200, oldest_ms: 12_300, oldest_range: 179_001, deciding_range: 911 },
      hot: times(8, (index) => ({
        range: 911 * index,
        leader: `n${index + 1}`,
        per_second: 9000 / (index + 1),
      })),
      alert_count: 130,
      alerts: times(100, alert),
    },
  };
}

/** @type {Results} */
const FOUND = {
  height: 9000,
  time_ms: NOW_MS,
  subject: {
    kind: "range",
    key: "{account:1}",
    range: 7,
    place: { span: { start: "a", end: null }, voters: ["n9", "n106", "n301"], moving_to: "n4" },
    successor: null,
  },
  also: ["block 7"],
  total: 250,
  skipped: 0,
  page_size: 100,
  failure: null,
  records: times(100, (index) => ({
    height: 9000 - index,
    time_ms: NOW_MS,
    action: "move",
    ranges: [7],
    nodes: ["n106", "n9"],
    detail: "repair: add [n9], remove [n106], at version 12",
    outcome: "illegal",
    reason: "the destination is outside the range's window",
    proposed_by: ["coordinator-east-1"],
    signed_by: ["a1", "a2", "a4"],
    approval: null,
  })),
};

test("made-up views", async (context) => {
  const rig = await Rig.start(context, ["--nodes=3", "--racks=3"], ["key"]);
  const page = await rig.page();
  let [tick, makeView, found] = [0, fullSize, FOUND];
  const headers = { "countersign-good-for-ms": "600000" };
  await page.route("**/view.json", (route) => route.fulfill({ headers, json: makeView(tick++) }));
  await page.route("**/search.json?*", (route) => route.fulfill({ json: found }));
  await page.goto(rig.url);
  await shows(page, "census", "30 dead");
  const redraws = async () => {
    for (let waited = 0; waited < 3; waited++) await page.waitForResponse("**/view.json");
  };
  /** @param {string[]} keys */
  const press = async (...keys) => {
    for (const key of keys) await page.keyboard.press(key);
  };
  const focusedKey = () => page.locator(":focus").getAttribute("data-key");

  await context.test("the log is a few Tabs away, and the arrow keys reach every node", async () => {
    let tabs = 0;
    while ((await page.locator("#log :focus").count()) === 0) {
      await press("Tab");
      assert.ok(++tabs <= 8, "too many Tabs");
    }
    await press("Shift+Tab", "Shift+Tab", "ArrowRight", "ArrowDown");
    assert.equal(await focusedKey(), "node n7");
    await shows(page, "node", /n7 in r1, live: .* stored .* free .* version 0\.3\.0/);
    await press("End");
    await redraws();
    assert.equal(await focusedKey(), "node n450");
    await press("Enter");
    await shows(page, "search:focus", "range 7");
    await press("Escape", "Tab", "/");
    await page.locator("#query:focus").waitFor();
  });

  await context.test("focus, open lines and clicks survive redraws", async () => {
    await page.locator("#alerts summary").first().click();
    await page.locator("#log a").last().focus();
    const oldest = await focusedKey();
    await redraws();
    assert.equal(await focusedKey(), oldest);
    await shows(page, "log-state", "newer block");
    await shows(page, "alerts details[open]", "the accused signed what is attached");

    // The range is repaired, and its row goes.
    await page.locator("#at-risk a").first().focus();
    await redraws();
    assert.equal(await page.locator("#at-risk :focus").count(), 1);

    await page.locator("#log a").first().hover();
    await page.mouse.down();
    const pressed = String(await focusedKey());
    await redraws();
    await page.mouse.up();
    await page.waitForURL(`**/#q=${pressed.replace(" ", "+")}`);
  });

  await context.test("450 nodes and the longest lists are legible at every width", async () => {
    await shows(page, "results", "1 to 100 of 250 records");
    assert.equal(await page.locator("#racks a").count(), 450);
    await shows(page, "accused", "coordinator-east-1");
    await shows(page, "locks", /1,200 commands.*12(\.3)? s.*Range 179001.*Range 911/);
    await assertLegible(page, "full-size");
    await page.emulateMedia({ colorScheme: "dark" });
    await photograph(page, "dark");
  });

  await context.test("pausing holds the details, and says so", async () => {
    await page.getByLabel("Pause").check();
    await shows(page, "staleness", "Paused");
    const before = await page.locator("#details").innerText();
    await redraws();
    assert.equal(await page.locator("#details").innerText(), before);
    await page.getByLabel("Pause").uncheck();
  });

  await context.test("the last accusation is the newest, though a graver one is listed first", async () => {
    const view = fullSize(0);
    const old = { ...alert(0), recent: false };
    const alerts = [{ ...old, kind: "fork", last_seen_ms: NOW_MS - 7_200_000 }, old];
    makeView = () => ({ ...view, state: view.state && { ...view.state, alerts } });
    await shows(page, "accused", "The last accusation was at 2027-01-05 12:00:00");
  });

  await context.test("the cards and tables claim no more than is known", async () => {
    const view = fullSize(0);
    assert.ok(view.state);
    const alerts = [{ ...alert(1), accusation: true, reporters: ["a1"] }];
    const at_risk = [{ ...view.state.at_risk[0], has_majority: false, healthy: ["n1"], behind: ["n1"] }];
    const state = { ...view.state, alerts, at_risk };
    makeView = () => ({ ...view, state, problems: [problem("critical", "no-users", "No user is left.")] });
    await shows(page, "clients", "Some cannot log in");
    for (const panel of ["accused", "alerts"]) await shows(page, panel, "only the word of a1");
    await shows(page, "at-risk", "the last copy");
    assert.doesNotMatch(await page.locator("#at-risk").innerText(), /behind/);

    makeView = () => ({ ...view, current: false, state: null });
    await page.locator("#trends").waitFor({ state: "hidden" });
  });

  await context.test("the panels agree with each other, and name things by what they are", async () => {
    const view = fullSize(0);
    assert.ok(view.state);
    const nodes = [node(0, 0), { ...node(105, 0), copies: 0, drained: true }];
    const others = [...view.state.others, { name: "feeder1", role: "reader", live: false, version: null }];
    const repair = { ...view.state.repair, stage: /** @type {const} */ ("blocked"), ranges_left: 0 };
    const state = { ...view.state, nodes, others, repair };
    const behind = {
      ...problem("warning", "feed-behind", "It is behind."),
      data: "Until `keep_feed` passes.",
    };
    makeView = () => ({ ...view, state, problems: [behind] });
    await shows(page, "census", "1 drained");
    assert.doesNotMatch(await page.locator("#racks").innerText(), /dead|down/);
    await shows(page, "others", "Feedersfeeder1 down");
    await shows(page, "repair", "No copy is missing, but");
    await shows(page, "problems", "Until keep_feed passes.");
  });

  await context.test("hostile text stays text, and absurd numbers break nothing", async () => {
    const markup = `"'></td><img src=x onerror="document.title='broken'"><script>document.title='broken'</script>`;
    const hostile = `${markup}\u202e\u001b[2J${"W".repeat(5000)}`;
    const texts = [
      "detail",
      "reason",
      "culprit",
      "witness",
      "coordinator",
      "start",
      "end",
      "violation",
      "version",
      "key",
    ];
    /** @param {string} key @param {unknown} value */
    const spoil = (key, value) => {
      if (texts.includes(key)) return hostile;
      if (["reporters", "healthy", "unhealthy"].includes(key)) return [hostile, hostile];
      return typeof value === "number" ? 2 ** 64 : value;
    };
    const spoiled = JSON.parse(JSON.stringify(fullSize(0)), spoil);
    [makeView, found] = [() => spoiled, JSON.parse(JSON.stringify(FOUND), spoil)];
    for (const panel of ["problems", "alerts", "at-risk", "capacity", "results", "log-state"])
      await shows(page, panel, `${markup}\\u{202e}\\u{1b}[2J`);
    await photograph(page, "hostile");
    assert.equal(await page.locator("body script, main img").count(), 0);
    assert.equal(await page.title(), "critical · Countersign");
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
    // Were the page ever to build markup from a string, the browser would refuse.
    await assert.rejects(
      page.evaluate(() => (document.body.innerHTML = "<b>")),
      /TrustedHTML/,
    );
  });
});
