// node-redis and ioredis read the change feed, whose port is the argument.

import assert from "node:assert/strict";
import { Redis } from "ioredis";
import { createClient } from "redis";

const password = process.env.REDISCLI_AUTH;
const router = await createClient({ url: `redis://127.0.0.1:${process.env.PORT}`, password }).connect();
await router.sendCommand(["ONCE", "p1", "INCRBY", "{node}", "5"]);
const expected = { once: "p1", op1: "set", key1: "{node}", value1: "5" };

const feed = await createClient({ url: `redis://127.0.0.1:${process.argv[2]}`, password }).connect();
let id = "0";
let record;
while (!record) {
  /** @type {any} */
  const streams = await feed.xRead({ key: "feed:{node}", id }, { BLOCK: 0, COUNT: 2 });
  for (const entry of streams[0].messages) {
    id = entry.id;
    record ??= entry.message.resolved ? undefined : entry.message;
  }
}
assert.deepEqual({ ...record }, expected);

const other = new Redis({ host: "127.0.0.1", port: Number(process.argv[2]), password });
const read = await other.xread("STREAMS", "feed:{node}", "0");
for (const entries of [read?.[0][1] ?? [], await other.xrange("feed:{node}", "-", "+")]) {
  const records = entries.map(([, fields]) => fields).filter(([name]) => name !== "resolved");
  assert.deepEqual(records, [Object.entries(expected).flat()]);
}

await Promise.all([router.close(), feed.close(), other.quit()]);
console.log("passed");
