"""One machine of a full-size run: its processes, its share of the load, and what it can measure."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from record import BARRIER_PORT, STEP, Json, Layout, append, read, step_of

ROLES = {"n": "node", "a": "approver", "c": "coordinator", "router": "router"}
ROUTER_PORT = 6380
KINDS = ("load", "single", "transfers")
INFO = re.compile(
    r"^(commands_routed|attempts|reads_asked_again|reads_through_log|redirects|timeouts|failed_\w+|nodes_lost"
    r"|total_error_replies|messages_forwarded|forwarders_left|direct_pings|errorstat_\w+):(?:count=)?(\d+)",
    re.MULTILINE,
)
WAITS, FIELD = re.compile(r"^(waits_ms_\w+):(.*)", re.MULTILINE), re.compile(r"(\w+)=([\d.]+)")
STATUS = ("ranges", "under_replicated", "without_majority", "moves_open", "moves_done", "feed_lag_ms")


def sleep_until(when: float) -> None:
    time.sleep(max(0, when - time.time()))


def in_thread(work: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def output(*argv: object, timeout: float = 30) -> tuple[str, str]:
    try:
        done = subprocess.run(
            list(map(str, argv)), capture_output=True, text=True, timeout=timeout, errors="replace"
        )
    except subprocess.TimeoutExpired:
        return "", "timed out"
    return done.stdout, done.stderr[-300:]


def quantiles(counts: Mapping[Any, int], shares: tuple[float, ...] = (0.5, 0.99)) -> str:
    """In milliseconds, from counts of times by their steps."""
    steps, total = sorted((int(step), count) for step, count in counts.items()), sum(counts.values())
    found: dict[float, float] = {}
    passed = 0
    for step, count in steps:
        passed += count
        found = {share: STEP**step / 1000 for share in shares if passed >= share * total} | found
    return "/".join(f"{ms:.1f}" if ms < 10 else f"{ms:.0f}" for _, ms in sorted(found.items()))


class Machine:
    def __init__(self, kit: Path, work: Path, me: int, label: str) -> None:
        self.kit, self.work, self.me, self.label, self.it = kit, work, me, label, Layout.of(kit)
        self.absent: set[int] = set()
        self.step, self.meetings = 0, 0
        self.is_router, self.is_last = me in self.it.router_machines, me == self.it.machines[-1]
        self.data, self.bed = work / "live", work / "live/bed"
        self.local = self.it.name(me) if self.it.is_rehearsal else "127.0.0.1"
        work.mkdir(parents=True, exist_ok=True)
        self.state: Json = json.loads(read(work / "state") or '{"pids": {}, "build": "", "threads": 0}')

    @property
    def program(self) -> Path:
        return self.kit / str(self.state["build"]) / "countersign"

    def save(self) -> None:
        (self.work / "state").write_text(json.dumps(self.state))

    def note(self, kind: str, **record: object) -> None:
        append(self.work, kind, {"label": self.label, "build": self.state["build"], **record})

    def say(self, *words: object) -> None:
        if self.is_last:
            print(*words, flush=True)

    def meet(self, patience: float = 15, counts: Mapping[str, int] = {}) -> tuple[float, Counter[str]]:
        """Returns one time for all machines, and the sums of their counts."""
        if self.me in self.absent:
            return time.time(), Counter()
        self.meetings += 1
        ask = {
            "name": f"{self.label}/{self.step}/{self.meetings}",
            "machine": self.me,
            "counts": counts,
            "patience": patience,
            "expected": len(self.it.machines) - len(self.absent),
        }
        for _ in range(100):
            with contextlib.suppress(ConnectionError):
                with socket.create_connection(
                    (self.it.name(self.it.machines[-1]), BARRIER_PORT), 200 + patience
                ) as link:
                    link.sendall(json.dumps(ask).encode() + b"\n")
                    answer = json.loads(link.makefile().readline())
                if answer["missing"]:
                    self.say(answer["missing"], "machines were late")
                return answer["t"], Counter(answer["sums"])
            time.sleep(0.3)
        raise SystemExit("the barrier does not answer")

    def spawn(self, name: str, *argv: object, piped: bool = False) -> "subprocess.Popen[str]":
        with (self.work / "output").open("ab") as log:
            stdin, stdout = (
                (subprocess.PIPE, subprocess.PIPE) if piped else (subprocess.DEVNULL, log.fileno())
            )
            child = subprocess.Popen(list(map(str, argv)), text=True, stdin=stdin, stdout=stdout, stderr=log)
        self.state["pids"][name] = child.pid
        self.save()
        return child

    def end(self, prefix: str, how: int = signal.SIGKILL) -> None:
        """Ends the processes that `spawn` has started under such names."""
        pids = [self.state["pids"].pop(name) for name in list(self.state["pids"]) if name.startswith(prefix)]
        self.save()
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, how)
        give_up, runs = time.time() + 15, re.compile(r"State:\t[^Z]|Threads:\t(?!1\n)")
        while any(runs.search(read(f"/proc/{pid}/status")) for pid in pids) and time.time() < give_up:
            time.sleep(0.02)

    def start_product(self, *roles: str) -> None:
        for process in tomllib.loads((self.bed / "hosts.toml").read_text())["process"]:
            name, role = process["name"], ROLES.get(process["name"].rstrip("0123456789"))
            if process["host"] != self.it.name(self.me) or role not in roles:
                continue
            own = self.data / name
            flags = {"key": self.bed / f"keys/{name}.key", "charter": self.bed / "charter", "data-dir": own}
            words = [f"--{flag}={value}" for flag, value in flags.items()] + [f"--log-file={own}.log"]
            if role == "router":
                words += [f"--users={self.bed / 'users.toml'}"]
                words += [f"--threads={self.state['threads']}"] if self.state["threads"] else []
                words += [f"--listen={self.local}:{ROUTER_PORT}"]
                if "forward_listen" in process:
                    words += [f"--forward-listen={process['forward_listen']}"]
            elif "listen" in process:
                words += [f"--listen={process['listen']}"]
            if role == "node":
                words += [f"--run-dir={own}.run", f"--memory={os.environ.get('MEMORY', '2GiB')}"]
            self.spawn(f"product.{role}.{name}", self.program, role, *words)
        if self.is_router:
            listing = {"routers": [f"{self.local}:{ROUTER_PORT}"], "password": self.password}
            (self.data / "cluster.json").write_text(json.dumps(listing))

    @property
    def password(self) -> str:
        return read(self.bed / "password").strip()

    def ask_router(self, command: str) -> str:
        """The reply, or nothing if this machine has no router that answers."""
        with (
            contextlib.suppress(OSError),
            socket.create_connection((self.local, ROUTER_PORT), timeout=5) as link,
            link.makefile("rb") as replies,
        ):
            link.sendall(f"AUTH {self.password}\r\n{command}\r\n".encode())
            replies.readline()
            line = replies.readline()
            return (replies.read(int(line[1:])) if re.match(rb"\$\d", line) else line).decode()
        return ""

    def await_router(self) -> None:
        give_up = time.time() + 30
        while (
            self.is_router and time.time() < give_up and self.ask_router(f"SET probe:{self.me} 1")[:1] != "+"
        ):
            time.sleep(0.2)

    def router_counts(self) -> Counter[str]:
        counts = Counter({name: int(count) for name, count in INFO.findall(self.ask_router("INFO"))})
        for line, fields in WAITS.findall(self.ask_router("INFO waitstats")):
            counts.update({f"{line}.{name}": round(float(ms)) for name, ms in FIELD.findall(fields)})
        return counts

    def status(self) -> Json:
        with contextlib.suppress(ValueError):
            answer = json.loads(output(self.program, "status", "--dir", self.bed, "--json", timeout=10)[0])
            nodes = answer["nodes"]
            found = {field: answer[field] for field in STATUS} | Counter(node["state"] for node in nodes)
            found["elections"] = sum(node["stats"]["elections"] for node in nodes if node["stats"])
            self.note("status", slow=[node["name"] for node in nodes if node["slow"]], **found)
            return found
        return {}

    def count_links(self, name: str, start: float, end: float) -> None:
        """The TCP segments that this machine sends, all and those with data, by the role that they go to."""

        def segments() -> dict[tuple[str, ...], list[int]]:
            found = {}
            for line in output("ss", "-tinHO", "state", "established")[0].splitlines():
                counts = (re.search(rf" {field}:(\d+)", line) for field in ("segs_out", "data_segs_out"))
                found[tuple(line.split(None, 4)[2:4])] = [int(count[1]) if count else 0 for count in counts]
            return found

        others = (machine for machine in self.it.machines if machine != self.me)
        roles = {socket.gethostbyname(self.it.name(machine)): self.it.role(machine) for machine in others}
        sleep_until(start)
        start, before = time.time(), segments()
        sleep_until(end)
        end, sums = time.time(), defaultdict[str, list[int]](lambda: [0, 0])
        for key, counts in segments().items():
            if role := roles.get(key[1].rpartition(":")[0]):
                for place, (count, old) in enumerate(zip(counts, before.get(key, (0, 0)), strict=True)):
                    sums[role][place] += count - old
        self.note("links", name=name, seconds=round(end - start, 2), to=sums)

    def bench(self, *flags: object, timeout: float) -> tuple[str, str]:
        target = ("--address", f"{self.local}:{ROUTER_PORT}", "--password-file", self.bed / "password")
        return output(self.kit / "generator", "bench", *target, "--skew", "0.775", *flags, timeout=timeout)

    def load(self, name: str, rate: str, start: int, seconds: int, workload: str = "") -> Counter[str]:
        """The load, and beside it a probe whose requests go one at a time. Returns counts for `report`.

        What follows a plus sign in the rate is that of transfers.
        """
        counts, routed = Counter[str](), self.router_counts()
        plain = ("--loaded", "--keys", self.it.keys)

        def generate(kind: str, *flags: object) -> None:
            timing = ("--start-at", start, "--warm-up=2s", f"--duration={seconds}s", "--interval=500ms")
            text, errors = self.bench("--json", *timing, *flags, timeout=seconds + 20)
            if not text:
                counts["broken"] += 1
                return self.note("broken", name=name, errors=errors)
            result, intervals = json.loads(text), dict[str, Json]()
            for at, each in result["histograms"].items():
                intervals[at] = {"errors": each["errors"], "reads": Counter(), "writes": Counter()}
                for way in ("reads", "writes"):
                    for micros, count in each[way].items():
                        intervals[at][way][step_of(int(micros))] += count
                        counts[f"{kind}.{step_of(int(micros))}"] += count
            counts.update({field: result[field] for field in ("served", "wrong", "errors")})
            kept = ("served", "unsent", "wrong", "errors", "last_error", "examples")
            return self.note(kind, name=name, intervals=intervals, **{field: result[field] for field in kept})

        def pace(rate: str) -> tuple[object, ...]:
            return () if rate == "peak" else ("--rate", int(float(rate) * 1000) // self.it.routers)

        if self.is_router:
            probe = ("--rate=200", "--one-by-one", "--threads=1", "--connections=400")
            beside = [in_thread(generate, "single", *plain, *probe)]
            rate, _, transfers = rate.partition("+")
            accounts = ("--keys", self.it.accounts)
            if transfers:
                # Each waits for its answer, and there are enough for answers that take a second.
                payers = max(1000, int(float(transfers) * 1000) // self.it.routers)
                flags = ("--workload=transfers", "--reads=0", "--one-by-one", f"--connections={payers}")
                beside.append(in_thread(generate, "transfers", *flags, *accounts, *pace(transfers)))
            keys = ("--workload", workload, *accounts) if workload else plain
            generate("load", *keys, *pace(rate), "--connections", os.environ.get("CONNECTIONS", 1000))
            for thread in beside:
                thread.join()
            self.note("routed", name=name, counts=self.router_counts() - routed)
        return counts

    def report(self, name: str, seconds: int, counts: Counter[str], patience: float = 15) -> None:
        sums = self.meet(patience, counts)[1]
        steps = [(*key.partition(".")[::2], count) for key, count in sums.items()]
        times = (
            f"{kind} {quantiles({step: count for own, step, count in steps if own == kind})}"
            for kind in KINDS
        )
        trouble = {field: sums[field] for field in ("errors", "wrong", "broken") if sums[field]}
        self.say(name, f"{sums['served'] / seconds / 1000:.0f}k", *times, trouble or "")

    def profile(self, name: str, start: float, seconds: int) -> None:
        """On one machine of each role, if it has `perf`."""
        it = self.it
        perf = shutil.which("perf")
        if perf and self.me in (it.node_machines[-1], it.router_machines[0], it.control_machines[0]):
            sleep_until(start)
            file = self.work / f"perf.{name}"
            output(perf, "record", "-q", "-a", "-e", "cpu-clock", "-F", 499, "-o", file, "sleep", seconds)
