// The page and the metrics of real clusters.

import assert from "node:assert/strict";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { ROOT, Rig, eventually, photograph, shows } from "./rig.mjs";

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
  await shows(page, "trends", /Reads[1-9].*Writes[1-9]/);
  await shows(page, "trends", /in (2\d|[3-9]\d) s/);
  await shows(page, "hot", "Requests/s");
  await shows(page, "at-risk", "Every range has all");

  rig.kill(({ rack }) => rack === "r3");
  await shows(page, "census", "2 dead");
  await shows(page, "repair", /About \d+ (s|min) left([4-9]\d|\d{3}) done/);
  await shows(page, "at-risk", "key:");
  await photograph(page, "repair");
  await page.getByRole("button", { name: "n3: dead" }).click();
  await shows(page, "node", "n3r3dead");

  await shows(page, "repair", "Nothing is due");
  await shows(page, "log", /moved\s*signed by a\d a\d a\d/);
  await shows(page, "log", "move approved");
  await page.locator("#log summary", { hasText: "moved" }).first().click();
  await shows(page, "log details[open]", /happened.*[0-9a-f]{64}/);
});

test("with every coordinator down, the page and Prometheus still tell the truth", async (context) => {
  const markup = "<img src=x onerror=alert(1)>";
  const rig = await Rig.start(context, ["--nodes=3", "--racks=3"], [markup]);
  rig.kill(({ role, rack }) => role === "coordinator" || rack === "r1" || rack === "r2");
  const page = await rig.page();
  await page.goto(rig.url);
  await shows(page, "health", "critical");
  await shows(page, "problems", "no coordinator is heard");
  await shows(page, "others", /c1 × down.*c2 × down/);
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
  const names = JSON.parse(await ask("label/__name__/values")).data;
  assert.deepEqual(
    rules.match(/countersign_\w+/g)?.filter((name) => !names.includes(name)),
    [],
  );

  rig.kill(({ role }) => role === "approver");
  await shows(page, "problems", "the approvers cannot be asked");
  await shows(page, "at-risk", "no majority");
  rig.console?.kill();
  await shows(page, "problems", "the console does not answer");
  await photograph(page, "silent");
});
