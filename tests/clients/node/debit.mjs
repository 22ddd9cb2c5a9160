// Pipelines a read of one key and a debit of another, at a client's default settings, and prints the replies.

import { Redis } from "ioredis";
import { createClient } from "redis";

const [library, read, debited] = process.argv.slice(2);
const [port, password] = [Number(process.env.PORT), process.env.REDISCLI_AUTH];

if (library === "ioredis") {
  const client = new Redis({ host: "127.0.0.1", port, password });
  console.log(String(await client.pipeline().get(read).decrby(debited, 30).exec()));
  await client.quit();
} else {
  const client = await createClient({ url: `redis://127.0.0.1:${port}`, password }).connect();
  const replies = await Promise.allSettled([client.get(read), client.decrBy(debited, 30)]);
  console.log(String(replies.map((reply) => (reply.status === "fulfilled" ? reply.value : reply.reason))));
  await client.close();
}
