// node-redis at its default settings.

import assert from "node:assert/strict";
import { createClient, WatchError } from "redis";

const client = createClient({
  url: `redis://127.0.0.1:${process.env.PORT}`,
  password: process.env.REDISCLI_AUTH,
});
await client.connect();

assert.equal(await client.set("node:text", "first", { condition: "NX" }), "OK");
assert.deepEqual(await client.mGet(["node:text", "node:missing"]), ["first", null]);

// The client pipelines these on its one connection, and they must keep their order.
const counts = Array.from({ length: 500 }, (_, index) => index + 1);
assert.deepEqual(await Promise.all(counts.map(() => client.incr("node:count"))), counts);

const posting = ["ONCE", "p1", "ADJUST", "{node}:balance", "100", "SET", "{node}:record:1", "opened"];
assert.equal(await client.sendCommand(posting), 100);
assert.equal(await client.sendCommand(posting), 100);
await assert.rejects(client.sendCommand(["ADJUST", "{node}:balance", "-101", "MIN", "0"]), /BELOWFLOOR/);
const records = await client.sendCommand(["RANGE", "{node}:record:", "{node}:record;"]);
assert.deepEqual(records, ["{node}:record:1", "opened"]);

assert.deepEqual(await client.multi().incr("{node}:balance").get("{node}:record:1").exec(), [101, "opened"]);
await client.watch("{node}:balance");
await client.decr("{node}:balance");
await assert.rejects(client.multi().set("{node}:balance", "0").exec(), WatchError);

// All these payments share the bank's tag.
const payments = counts.map((count) => ["ATOMIC", "ADD", `{node${count}}`, "-1", "ADJUST", "{node}:bank", "1"]);
const balances = await Promise.all(payments.map((payment) => client.sendCommand(payment)));
assert.deepEqual(balances.flat(), counts);
assert.deepEqual(await client.multi().incr("{node1}").decr("{node}:bank").exec(), [0, 499]);

/** @type {string[]} */
const scanned = [];
for await (const keys of client.scanIterator({ MATCH: "node:*", COUNT: 1 })) {
  scanned.push(...keys);
}
assert.deepEqual(scanned, ["node:count", "node:text"]);

await client.close();
console.log("passed");
