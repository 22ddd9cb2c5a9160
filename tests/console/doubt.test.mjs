// What the page shows when the approvers, the console or its webhook fail.

/** @import { Page } from "playwright-core" */
/** @import { Wanted } from "./rig.mjs" */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Rig, assertLegible, shows } from "./rig.mjs";

/** Over the 5 s for which a reading may be shown, with time to draw. */
const READING_EXPIRES_MS = 7000;
const SMALL = ["--nodes=3", "--racks=3"];

/** @type {Wanted} */
const approvers = ({ role }) => role === "approver";
/** @type {Wanted} */
const twoApprovers = ({ name }) => name === "a1" || name === "a2";

/** @param {Page} page */
async function assertNotReassuring(page) {
  assert.doesNotMatch(await page.locator("#health").innerText(), /healthy/);
  assert.doesNotMatch(await page.title(), /healthy/);
  assert.equal(await page.locator("#answers .ok").count(), 0);
}

test("old figures are never shown as current, whoever hangs and even while paused", async (context) => {
  const rig = await Rig.start(context, SMALL, ["key"]);
  await rig.startConsole("--alerts-within=0s");
  const page = await rig.page();
  await page.goto(rig.url);
  await shows(page, "health", "healthy");

  rig.kill(twoApprovers, "SIGSTOP");
  try {
    await sleep(READING_EXPIRES_MS);
    await assertNotReassuring(page);
    await shows(page, "problems", /lack a quorum.*only a3, a4 answered/);
  } finally {
    rig.kill(twoApprovers, "SIGCONT");
  }
  await shows(page, "health", "healthy");

  await page.getByLabel("Pause").check();
  rig.console?.kill("SIGSTOP");
  await sleep(READING_EXPIRES_MS);
  await assertNotReassuring(page);
  await page.getByLabel("Pause").uncheck();
  await shows(page, "staleness", "Not current");
  assert.deepEqual(new Set(await page.locator("#trends .figure").allInnerTexts()), new Set(["–"]));
  await assertLegible(page, "stale");
});

test("a console that starts without approvers claims nothing, and their return is no outage", async (context) => {
  const rig = await Rig.start(context, SMALL, ["key"]);
  rig.kill(approvers);
  await rig.startConsole("--alerts-within=0s");
  const page = await rig.page();
  await page.goto(rig.url);
  await shows(page, "health", "unknown");
  assert.doesNotMatch(await page.locator("main").innerText(), /No command has been logged|Nothing has been/);
  await shows(page, "log-state", "has not been read");
  await assertNotReassuring(page);
  await assertLegible(page, "unknown");

  rig.restart(approvers);
  const verdict = page.locator("#health", { hasText: /healthy|critical/ });
  assert.equal(await verdict.innerText(), "healthy");
});

test("over TLS, the page shows a failing webhook and a changed password", async (context) => {
  const rig = await Rig.start(context, SMALL, ["key"]);
  const request = "req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.crt -subj /CN=console -days 90";
  execFileSync("openssl", request.split(" "), { cwd: rig.folder, stdio: "ignore" });
  let status = 500;
  const receiver = createServer((_, response) => response.writeHead(status).end());
  await once(receiver.listen(rig.sparePort, "127.0.0.1"), "listening");
  context.after(() => receiver.close());
  writeFileSync(join(rig.folder, "hook"), `http://127.0.0.1:${rig.sparePort}/secret-path`);
  const options = [
    "--tls-certificate=tls.crt",
    "--tls-key=tls.key",
    "--webhook-file=hook",
    "--alerts-within=0s",
  ];
  await rig.startConsole(...options);

  const page = await rig.page();
  const response = await page.goto(rig.url);
  assert.equal((await response?.securityDetails())?.protocol, "TLS 1.3");
  await shows(page, "problems", /The webhook is failing.*answered 500/);
  assert.doesNotMatch(await page.content(), /secret-path/);
  status = 204;
  await shows(page, "health", "healthy");

  writeFileSync(join(rig.dir, "console-password"), "a password that is long enough");
  await rig.startConsole(...options);
  await shows(page, "problems", /password has changed.*log in again/);
  await assertNotReassuring(page);
});
