// The real server's page, given views that are made up: a full-size cluster, and one whose processes lie.

/** @import { Alert, StorageNode, View } from "../../apps/countersign/src/monitor/page/view.js" */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Rig, photograph, shows } from "./rig.mjs";

const NOW_MS = Date.UTC(2027, 0, 5, 12);

/** @template T @param {number} length @param {(index: number) => T} make */
const times = (length, make) => Array.from({ length }, (_, index) => make(index));

/** @param {number} index @param {number} tick @returns {StorageNode} */
function node(index, tick) {
  const rack = Math.floor(index / 15) + 1;
  const state =
    rack === 8 || rack === 21 ? "dead" : index === 77 ? "suspect" : rack === 30 ? "draining" : "live";
  const rates = { reads: 2667, writes: 667, refused: 0, copied_bytes: 1e8, commit_ms: 1400 };
  const [copies, disk_full, drifting] = [1180 + ((index * 7) % 40) + tick, index === 200, index === 12];
  return {
    name: `n${index + 1}`,
    rack: `r${rack}`,
    state,
    copies,
    leaders: 400,
    unready: 0,
    disk_full,
    drifting,
    silent_ms: 200,
    log_height: 9000,
    rates,
  };
}

/** @param {number} index @returns {Alert} */
function alert(index) {
  const [kind, culprit] = index === 0 ? ["illegal-command", "c1"] : ["learner-stalled", `n${index}`];
  const seen = { first_seen_ms: NOW_MS - 90_000, last_seen_ms: NOW_MS - index * 1000 };
  const evidence = index === 0 ? "signed" : "attested";
  return {
    kind,
    culprit,
    evidence,
    ...seen,
    recent: index < 4,
    accusation: index === 0,
    count: 12,
    range: 7,
    detail: "the destination is outside the range's window",
    reporters: ["a1", "a2", "a3"],
    witness: "a1",
    signers: [],
  };
}

/** Two racks of 450 nodes are lost, and every list is as long as the server allows. @param {number} tick @returns {View} */
function fullSize(tick) {
  const record = {
    action: "move",
    ranges: [7],
    nodes: ["n106", "n9"],
    detail: "repair",
    outcome: "approved",
    reason: null,
    proposed_by: ["c2"],
  };
  const others = [
    ["a", "approver", 4],
    ["c", "coordinator", 2],
    ["router", "router", 12],
  ];
  return {
    cluster: "5f3a9c1e".repeat(8),
    health: "critical",
    problems: [
      {
        severity: "critical",
        code: "no-majority",
        summary: "ranges that cannot serve: 1240 of 180000",
        detail: "",
      },
      {
        severity: "warning",
        code: "short-of-copies",
        summary: "ranges short of healthy copies: 21000 of 180000",
        detail: "",
      },
    ],
    log: {
      height: 9000 + tick,
      violation: null,
      blocks: times(30, (index) => ({
        height: 8971 + tick + index,
        time_ms: NOW_MS,
        hash: "ab".repeat(32),
        signed_by: ["a1", "a2", "a4"],
        tally: { "move approved": 96, moved: 104 },
        records: times(8, () => record),
      })),
    },
    state: {
      time_ms: NOW_MS + tick * 1000,
      ranges: 180_000,
      under_replicated: 21_000 - tick,
      without_majority: 1240,
      moves_open: 19_760,
      moves_per_minute: 6100,
      log_height: 9000 + tick,
      charter: 14,
      coordinator: "c2",
      repair: { done: 13_760, left: 21_000 - tick, seconds_left: 206 },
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
          time_ms: NOW_MS + index * 1000,
          under_replicated: isAfter ? 48_500 - 92 * index : 0,
          ...rates,
        };
      }),
      nodes: times(450, (index) => node(index, tick)),
      others: others.flatMap(([prefix, role, count]) =>
        times(Number(count), (index) => ({ name: `${prefix}${index + 1}`, role: String(role), live: true })),
      ),
      at_risk: times(100, (index) => ({
        range: 145 * index,
        span: { start: `{acct:${index}00}`, end: `{acct:${index}50}` },
        has_majority: false,
        healthy: ["n9"],
        unhealthy: ["n106", "n301"],
      })),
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

/** @param {import("playwright-core").Page} page */
const fitsWidth = (page) => page.evaluate(() => document.documentElement.scrollWidth <= innerWidth);

test("made-up views", async (context) => {
  const rig = await Rig.start(context, ["--nodes=3", "--racks=3"], ["key"]);
  const page = await rig.page();
  let [tick, makeView] = [0, fullSize];
  await page.route("**/view.json", (route) => route.fulfill({ json: makeView(tick++) }));
  await page.goto(rig.url);

  await context.test(
    "450 nodes fit on the first screen, and redrawing keeps the reader's place",
    async (subtest) => {
      await shows(page, "census", "30 dead");
      assert.equal(await page.locator("#racks button").count(), 450);
      const racks = await page.locator("#racks").boundingBox();
      assert.ok(racks && racks.y + racks.height <= 900);

      await page.locator("#log summary").first().click();
      await page.locator("#alerts summary").first().click();
      await page.getByRole("button", { name: "n78: suspect" }).click();
      const session = await page.context().newCDPSession(page);
      await session.send("Performance.enable", { timeDomain: "threadTicks" });
      const busyMs = async () =>
        1000 *
        Number(
          (await session.send("Performance.getMetrics")).metrics.find(({ name }) => name === "TaskDuration")
            ?.value,
        );
      const [firstTick, before] = [tick, await busyMs()];
      for (let waited = 0; waited < 10; waited++) await page.waitForResponse("**/view.json");
      subtest.diagnostic(
        `${(((await busyMs()) - before) / (tick - firstTick)).toFixed(1)} ms of processor time for each redraw`,
      );
      subtest.diagnostic(`${JSON.stringify(fullSize(0)).length} bytes in each view`);

      assert.equal(await page.locator("details[open]").count(), 2);
      assert.match(String(await page.locator(":focus").getAttribute("title")), /^n78/);
      await shows(page, "alerts details[open]", "the accused signed what is attached");
      await shows(page, "node", "n78r6suspect");
      await photograph(page, "full-size");

      await page.emulateMedia({ colorScheme: "dark" });
      await page.setViewportSize({ width: 420, height: 900 });
      assert.ok(await fitsWidth(page));
      await photograph(page, "narrow");
      await page.setViewportSize({ width: 1440, height: 900 });
    },
  );

  await context.test("pausing holds the view", async () => {
    await page.getByLabel("Pause").check();
    const before = await page.locator("main").innerText();
    for (let waited = 0; waited < 3; waited++) await page.waitForResponse("**/view.json");
    assert.equal(await page.locator("main").innerText(), before);
    await page.getByLabel("Pause").uncheck();
  });

  await context.test("hostile text stays text, and absurd numbers break nothing", async () => {
    const markup = `"'></td><img src=x onerror="document.title='broken'"><script>document.title='broken'</script>`;
    const hostile = `${markup}\u202e\u001b[2J${"W".repeat(5000)}`;
    const texts = ["detail", "reason", "culprit", "witness", "coordinator", "start", "end", "violation"];
    /** @param {string} key @param {unknown} value */
    const spoil = (key, value) => {
      if (texts.includes(key)) return hostile;
      if (["reporters", "healthy", "unhealthy"].includes(key)) return [hostile, hostile];
      return typeof value === "number" ? 2 ** 64 : value;
    };
    const spoiled = JSON.parse(JSON.stringify(fullSize(0)), spoil);
    makeView = () => spoiled;
    for (const panel of ["problems", "alerts", "at-risk", "log", "log-state"])
      await shows(page, panel, `${markup}\\u{202e}\\u{1b}[2J`);
    await photograph(page, "hostile");
    assert.equal(await page.locator("body script, main img, #problems img").count(), 0);
    assert.equal(await page.title(), "critical · Countersign");
    assert.ok(await fitsWidth(page));
    // Were the page ever to build markup from a string, the browser would refuse.
    await assert.rejects(
      page.evaluate(() => (document.body.innerHTML = "<b>")),
      /TrustedHTML/,
    );
  });
});
