// Starts real clusters, consoles and browsers, and ends them with the test.

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */
/** @typedef {(member: { name: string, role: string, rack: string }) => boolean} Wanted */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

export const ROOT = join(import.meta.dirname, "../..");
const PROGRAMS = process.env.COUNTERSIGN_PROGRAMS ?? join(ROOT, "target/release");
const PROGRAM = join(PROGRAMS, "countersign");
/** A phone, a small laptop and a common one. */
const WIDTHS = [390, 1024, 1280];
/** Marks a hang, and is no speed target. */
const PATIENCE_MS = 120_000;

/** @param {string} what @param {() => Promise<boolean>} holds */
export async function eventually(what, holds) {
  for (const deadline = Date.now() + PATIENCE_MS; !(await holds()); await sleep(100)) {
    assert.ok(Date.now() < deadline, `gave up waiting until ${what}`);
  }
}

export class Rig {
  folder = mkdtempSync(join(tmpdir(), "countersign-console-"));
  dir = join(this.folder, "cluster");
  url = "";
  sparePort = 0;
  #consolePort = 0;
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
    const splits = join(rig.folder, "splits");
    writeFileSync(splits, splitKeys.join("\n"));
    [rig.#consolePort, rig.sparePort] = await rig.#launch(`--split-keys=${splits}`, ...options);
    await rig.startConsole();
    return rig;
  }

  /**
   * Starts `dev` through the launcher that `verify/testkit` describes.
   * @param {string[]} options @returns {Promise<number[]>} Two spare ports.
   */
  async #launch(...options) {
    const launcher = spawn(join(PROGRAMS, "countersign-launch"), { stdio: ["pipe", "pipe", "inherit"] });
    const ended = once(launcher, "exit");
    this.#cleanups.push(() => launcher.stdin.end() && ended);
    launcher.stdin.write(`${JSON.stringify([PROGRAM, "dev", `--dir=${this.dir}`, ...options])}\n`);
    for await (const line of createInterface(launcher.stdout)) return JSON.parse(line);
    throw new Error("the cluster did not start");
  }

  /** Stops the console if it runs, and starts another at the same address. @param {string[]} options */
  async startConsole(...options) {
    await this.stopConsole();
    this.console = this.run("console", `--listen=127.0.0.1:${this.#consolePort}`, ...options);
    this.url = (await this.#ready(this.console)).split(" ")[2];
  }

  async stopConsole() {
    if (this.console?.kill("SIGKILL")) await once(this.console, "exit");
  }

  /** @param {string} name */
  async drill(name) {
    const drill = this.spawn(join(PROGRAMS, "countersign-drill"), [name, `--dir=${this.dir}`]);
    drill.stdout.resume();
    assert.deepEqual(await once(drill, "exit"), [0, null]);
  }

  /** Has the operators draft, sign and submit a change. @param {string[]} change */
  enact(...change) {
    const proposal = join(this.folder, change.join(""));
    const signings = [1, 2].map((who) => [
      "sign",
      proposal,
      "--charter=charter",
      `--key=keys/operator${who}.key`,
    ]);
    for (const step of [
      ["draft", ...change, "--dir=.", `--out=${proposal}`],
      ...signings,
      ["submit", proposal, "--dir=."],
    ])
      execFileSync(PROGRAM, step, { cwd: this.dir, stdio: "pipe" });
  }

  /** @type {ReturnType<Rig["run"]> | undefined} */
  console;

  /** @param {string} program @param {string[]} options @param {"inherit" | "ignore"} errors */
  spawn(program, options, errors = "inherit") {
    const child = spawn(program, options, { cwd: this.folder, stdio: ["ignore", "pipe", errors] });
    const ended = once(child, "exit");
    this.#cleanups.push(() => child.kill() && child.kill("SIGCONT") && ended);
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

  /** @param {Wanted} wanted @returns {{ pid: number, argv: string[] }[]} */
  #members(wanted) {
    return JSON.parse(readFileSync(join(this.dir, "cluster.json"), "utf8")).processes.filter(wanted);
  }

  /** Signals the processes that `dev` started. @param {Wanted} wanted @param {NodeJS.Signals} signal */
  kill(wanted, signal = "SIGKILL") {
    for (const { pid } of this.#members(wanted)) process.kill(pid, signal);
  }

  /** @param {Wanted} wanted */
  restart(wanted) {
    for (const { argv } of this.#members(wanted))
      this.spawn(argv[0], argv.slice(1), "ignore").stdout.resume();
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
      viewport: { width: 1280, height: 900 },
      ignoreHTTPSErrors: true,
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

/** Text that is off the page, cut short, printed over other text, or broken within a word. Runs in the page. */
function illegibleText() {
  const faults = document.documentElement.scrollWidth > innerWidth ? ["the page scrolls sideways"] : [];
  /** @type {Map<Element | null, { box: DOMRect, word: string }[]>} */
  const placed = new Map();
  const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  for (let text = walker.nextNode(); text; text = walker.nextNode()) {
    const parent = /** @type {HTMLElement} */ (text.parentElement);
    if (!parent.checkVisibility()) continue;
    const frame = parent.closest(".scroll, section, #answers > div");
    const [right, others] = [frame?.getBoundingClientRect().right ?? innerWidth, placed.get(frame) ?? []];
    placed.set(frame, others);
    for (const { 0: word, index } of String(text.nodeValue).matchAll(/[^\s/-]+/g)) {
      const range = new Range();
      range.setStart(text, index);
      range.setEnd(text, index + word.length);
      const [box, ...wrapped] = range.getClientRects();
      if (!box) continue;
      if (box.right > right + 1) faults.push(`"${word}" is cut short`);
      if (wrapped.length > 0 && word.length <= 24) faults.push(`"${word}" is broken`);
      const under = others.find(
        ({ box: other }) =>
          Math.min(box.right, other.right) - Math.max(box.left, other.left) > 2 &&
          Math.min(box.bottom, other.bottom) - Math.max(box.top, other.top) > 5,
      );
      if (under) faults.push(`"${word}" is printed over "${under.word}"`);
      others.push({ box, word });
    }
  }
  return faults;
}

/** Checks the page as it is now at every width. @param {Page} page @param {string} name */
export async function assertLegible(page, name) {
  for (const width of WIDTHS) {
    await page.setViewportSize({ width, height: 900 });
    await photograph(page, `${name}-${width}`);
    assert.deepEqual((await page.evaluate(illegibleText)).slice(0, 5), [], `at ${width} px`);
  }
}

/** @param {Page} page @param {string} query */
export async function find(page, query) {
  await page.getByRole("searchbox").fill(query);
  await page.keyboard.press("Enter");
}
