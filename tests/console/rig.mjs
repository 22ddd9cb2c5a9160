// Starts real clusters, consoles and browsers, and ends them with the test.

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

export const ROOT = join(import.meta.dirname, "../..");
const PROGRAM = join(process.env.COUNTERSIGN_PROGRAMS ?? join(ROOT, "target/release"), "countersign");
/** Marks a hang, and is no speed target. */
const PATIENCE_MS = 120_000;
/** Blocks of ports below those of the client tests, and those that the system gives to outgoing connections. */
const PORTS = { first: 15_000, last: 16_000, block: 50 };

/** @param {string} what @param {() => Promise<boolean>} holds */
export async function eventually(what, holds) {
  for (const deadline = Date.now() + PATIENCE_MS; !(await holds()); await sleep(100)) {
    assert.ok(Date.now() < deadline, `gave up waiting until ${what}`);
  }
}

/** @param {number} port */
async function isFree(port) {
  const server = createServer().listen(port, "127.0.0.1");
  return once(server, "listening").then(
    () => once(server.close(), "close").then(() => true),
    () => false,
  );
}

async function freePorts() {
  for (let first = PORTS.first; first < PORTS.last; first += PORTS.block) {
    const block = Array.from({ length: PORTS.block }, (_, offset) => isFree(first + offset));
    if ((await Promise.all(block)).every(Boolean)) return first;
  }
  throw new Error("no block of ports is free");
}

export class Rig {
  folder = mkdtempSync(join(tmpdir(), "countersign-console-"));
  dir = join(this.folder, "cluster");
  url = "";
  sparePort = 0;
  /** @type {(() => unknown)[]} */
  #cleanups = [() => rmSync(this.folder, { recursive: true })];
  /** @type {string[]} Errors, broken policies and requests to other sites, of which there must be none. */
  #complaints = [];

  /**
   * A cluster with a console.
   * @param {TestContext} test @param {string[]} options For `dev`. @param {string[]} splitKeys
   */
  static async start(test, options, splitKeys) {
    const rig = new Rig();
    test.after(async () => {
      for (const cleanup of rig.#cleanups.toReversed()) await cleanup();
      assert.deepEqual(rig.#complaints, []);
    });
    const [port, splits] = [await freePorts(), join(rig.folder, "splits")];
    writeFileSync(splits, splitKeys.join("\n"));
    await rig.#ready(
      rig.run("dev", `--port=${port}`, `--base-port=${port + 2}`, `--split-keys=${splits}`, ...options),
    );
    rig.console = rig.run("console", "--listen=127.0.0.1:0");
    rig.url = (await rig.#ready(rig.console)).split(" ")[2];
    rig.sparePort = port + 1;
    return rig;
  }

  /** @type {ReturnType<Rig["run"]> | undefined} */
  console;

  /** @param {string} program @param {string[]} options */
  spawn(program, options) {
    const child = spawn(program, options, { cwd: this.folder, stdio: ["ignore", "pipe", "inherit"] });
    const ended = once(child, "exit");
    this.#cleanups.push(() => child.kill() && ended);
    return child;
  }

  /** @param {string} command @param {string[]} options */
  run(command, ...options) {
    return this.spawn(PROGRAM, [command, `--dir=${this.dir}`, ...options]);
  }

  /** @param {ReturnType<Rig["run"]>} child */
  async #ready(child) {
    for await (const line of createInterface(child.stdout)) if (line.startsWith("ready")) return line;
    throw new Error(`${child.spawnargs[1]} ended before it was ready`);
  }

  /** @param {(member: { role: string, rack: string }) => boolean} wanted */
  kill(wanted) {
    const { processes } = JSON.parse(readFileSync(join(this.dir, "cluster.json"), "utf8"));
    for (const { pid } of processes.filter(wanted)) process.kill(pid, "SIGKILL");
  }

  /** A page that is logged in, and has yet to load. */
  async page() {
    const browser = await chromium.launch({
      executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
      // The browser's own background requests go nowhere.
      args: ["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
    });
    this.#cleanups.push(() => browser.close());
    const password = readFileSync(join(this.dir, "console-password"), "utf8");
    const page = await browser.newPage({
      httpCredentials: { username: "console", password },
      viewport: { width: 1440, height: 900 },
    });
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.#complaints.push(error.message));
    page.on(
      "request",
      (request) => request.url().startsWith(this.url) || this.#complaints.push(request.url()),
    );
    page.on(
      "console",
      (message) => message.text().includes("Content Security") && this.#complaints.push(message.text()),
    );
    return page;
  }
}

/** Waits until a panel shows some text. @param {Page} page @param {string} id @param {string | RegExp} hasText */
export const shows = (page, id, hasText) => page.locator(`#${id}`, { hasText }).waitFor();

/** @param {Page} page @param {string} name */
export async function photograph(page, name) {
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
}
