// The page and the metrics of real clusters.

import assert from "node:assert/strict";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { ROOT, Rig, assertLegible, eventually, find, photograph, shows } from "./rig.mjs";

/** Keys that divide those of `countersign bench` evenly. @param {number} ranges */
const splitKeys = (ranges) =>
  Array.from(
    { length: ranges - 1 },
    (_, at) =>
      `key:${Math.floor(((at + 1) * 2 ** 32) / ranges)
        .toString(16)
        .padStart(8, "0")}`,
  );

test("the page follows the repair of a rack under load", async (context) => {
  const options = [
    "--nodes=12",
    "--racks=6",
    "--dead-after=3s",
    "--repair-bytes-per-s=256KiB",
    "--memory=256MiB",
  ];
  const rig = await Rig.start(context, options, splitKeys(240));
  rig.run("bench", "--preload", "--keys=200000", "--rate=5000", "--duration=1h");
  const page = await rig.page();
  await page.goto(rig.url);
  await shows(page, "census", "12 live");
  await shows(page, "trends", /Reads[1-9].*Logged steps[1-9]/);
  await shows(page, "trends", /in (1\d|[2-9]\d) s/);
  await shows(page, "hot", /Range \d+ on n/);
  await shows(page, "locks", /Waiting\d.*Oldest/);
  await shows(
    page,
    "capacity",
    /Stored[\d.]+ MiB.*Least free.*Slow nodes.*Versions\d+\.\d+\.\d+ on 19 members/,
  );
  await shows(page, "answers", /DataSafe.*ClientsServed.*AccusedNo one/);

  rig.kill(({ rack }) => rack === "r3");
  await shows(page, "problems", "Rack r3 is down, with all its nodes (n3, n9)");
  await shows(page, "problems", /r3: silent for at least \d/);
  await shows(page, "repair", /Up to \d+ (s|min) leftUp to [\d.]+ .iB left at/);
  await shows(page, "data", "Safe, with no margin");
  await shows(page, "at-risk", "key:");
  await assertLegible(page, "repair");
  await page.getByRole("link", { name: "n3: dead" }).click();
  await shows(page, "results", /Node n3.*dead.*silent for/);

  await shows(page, "repair", "Nothing to do");
  await find(page, "key:1234");
  await shows(page, "results", /This key belongs to range \d+/);
  await find(page, "n3");
  await page
    .locator("#results article", { hasText: /^.*UTCmoved/ })
    .first()
    .getByRole("link")
    .first()
    .click();
  await shows(
    page,
    "results",
    /Range \d+.*moved.*Proposed by c\d\. Approved by at least a\d, a\d, a\d(, a\d)? in block \d+\. Its result/,
  );
  await assertLegible(page, "search");
  await page.locator("#results .signatures a").first().click();
  await shows(page, "results", /Block \d+.*Signed by.*move approved/);

  rig.kill(({ rack }) => rack === "r1" || rack === "r2");
  await shows(page, "repair", "Blocked");
  await shows(page, "answers", /DataAt risk.*ClientsSome requests fail/);
  assert.doesNotMatch(await page.locator("#repair").innerText(), /left/);
  await page.keyboard.press("Escape");
  await assertLegible(page, "blocked");
});

test("after an attack the page says who, whether it worked and what to do, under any live failure", async (context) => {
  const rig = await Rig.start(context, ["--dead-after=3s"], splitKeys(64));
  const page = await rig.page();
  await page.goto(rig.url);
  await rig.drill("hidden-moves");
  await shows(page, "accused", /Accused(c\d).*Refused.*c\d (coordinates now|has the turn)/);
  await shows(page, "data", /^DataSafe/);
  await shows(page, "others a.critical", /c\d accused/);
  await shows(page, "log", /move illegal, refused/);
  const next = /Next: Treat c\d's key as stolen.*illegal-command/;
  await page.locator("#alerts summary", { hasText: next }).first().click();
  await shows(page, "alerts details[open]", /breaks the safety rules.*Refused.*DataSafe/);

  await rig.drill("unsigned-amendment");
  rig.kill(({ name, role }) => name === "n1" || role === "router");
  await shows(page, "problems", /^criticalNo router is running.*Rack r1 is down/);
  await shows(page, "clients", "None is served");
  assert.equal(await page.locator("#problems details").count(), 0);
  await assertLegible(page, "attack");
});

test("with every coordinator down, the page and Prometheus still tell the truth", async (context) => {
  const markup = "<img src=x onerror=alert(1)>";
  const rig = await Rig.start(context, ["--nodes=3", "--racks=3"], [markup]);
  rig.kill(({ role, rack }) => role === "coordinator" || rack === "r1" || rack === "r2");
  const page = await rig.page();
  await page.goto(rig.url);
  await shows(page, "health", "critical");
  await shows(page, "problems", "no coordinator is heard");
  await shows(page, "others", /c1 down.*c2 down/);
  await shows(page, "at-risk", "no majority");
  await shows(page, "at-risk", markup);
  assert.equal(await page.locator("main img").count(), 0);

  const [config, rules] = ["prometheus.yml", "rules.yml"].map((name) =>
    readFileSync(join(ROOT, "deploy/prometheus", name), "utf8"),
  );
  writeFileSync(join(rig.folder, "prometheus.yml"), config.replace("127.0.0.1:6390", new URL(rig.url).host));
  writeFileSync(join(rig.folder, "rules.yml"), rules);
  copyFileSync(join(rig.dir, "console-password"), join(rig.folder, "console-password"));
  const address = `127.0.0.1:${rig.sparePort}`;
  rig.spawn("prometheus", [`--web.listen-address=${address}`, "--log.level=error"]);
  /** @param {string} path */
  const ask = (path) => fetch(`http://${address}/api/v1/${path}`).then((response) => response.text(), String);
  const firing = 'ALERTS{alertname="CountersignCritical", code="no-majority", alertstate="firing"}';
  await eventually("the rule fires", async () =>
    (await ask(`query?query=${encodeURIComponent(firing)}`)).includes("firing"),
  );
  assert.doesNotMatch(await ask("rules"), /"health":"err"/);

  rig.kill(({ role }) => role === "approver");
  await shows(page, "problems", "The approvers do not answer");
  await eventually("silence leaves the rule firing", async () =>
    (
      await ask(
        `query?query=${encodeURIComponent(`${firing} and on () countersign_problem_unconfirmed offset 12s`)}`,
      )
    ).includes("firing"),
  );
  const names = JSON.parse(await ask("label/__name__/values")).data;
  assert.deepEqual(
    rules.match(/countersign_\w+/g)?.filter((name) => !names.includes(name)),
    [],
  );
  await shows(page, "at-risk", "no majority");
  await rig.stopConsole();
  await shows(page, "problems", /no current reading.*unconfirmed.*lost their majority/);
  await photograph(page, "silent");
});
