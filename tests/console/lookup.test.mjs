// Whatever the page prints can be searched for, and ordinary events are shown as what they are.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Rig, assertLegible, find, shows } from "./rig.mjs";

/** @param {number} count */
const splitKeys = (count) => Array.from({ length: count }, (_, at) => `key:${1000 + at}`);

test("a hold is no failure, a shared rack is listed, and every name and list leads on", async (context) => {
  const rig = await Rig.start(context, ["--nodes=6", "--racks=3", "--dead-after=3s"], splitKeys(150));
  const page = await rig.page();
  await page.goto(rig.url);
  await shows(page, "census", "6 live");

  await find(page, "n1");
  const ranges = page.locator("#results dd[data-key=Ranges]");
  await ranges.getByText(/^\d+ more$/).click();
  assert.ok((await ranges.locator("a:visible").count()) > 50);
  await assertLegible(page, "more");
  await find(page, "block 1,350");
  await shows(page, "results", "Block 1350 is not among");

  rig.enact("hold", "--rack=r3", "--for=1h");
  await find(page, "operator1");
  await shows(page, "results", /Operator operator1.*Proposed by operator:operator1/);
  rig.kill(({ rack }) => rack === "r3");
  await shows(page, "problems", /r3|n3/);
  await shows(page, "racks", "r3 is on hold");
  for (let readings = 0; readings < 10; readings++) {
    await page.waitForResponse("**/view.json");
    assert.match(await page.locator("#repair").innerText(), /On hold/);
    assert.doesNotMatch(await page.locator("#problems").innerText(), /is down|blocked/);
  }
  await find(page, "r3");
  await shows(page, "results", /Rack r3.*n3 held.*n6 held/);
  await assertLegible(page, "hold");

  rig.enact("hold", "--rack=r3", "--for=0s");
  await shows(page, "repair", "Nothing to do");
  await shows(page, "data", "Safe, with no margin");
  await shows(page, "at-risk", /ranges with two copies in one rack.*key:/);
  await find(page, "r1");
  await shows(page, "results", /Holds two copies of\d+/);
  await assertLegible(page, "shared-racks");
});

test("a key's spaces are shown, so that the key can be copied", async (context) => {
  const rig = await Rig.start(context, ["--nodes=3", "--racks=3"], ["a  b", "a b"]);
  const page = await rig.page();
  await page.goto(rig.url);
  await find(page, "key a  c ");
  await shows(page, "results", "This key belongs to range");
  const keys = await page.locator("#results dd code").allInnerTexts();
  assert.deepEqual(keys, ["a  c\\x20", "a  b", "a b"]);
});
