#!/usr/bin/env python3
"""Runs steps of a full-size run. Every machine runs the same command, but for --machine.

A step is NAME:ARGUMENT:... Rates are in thousands a second. LABEL must be new in each command.
"""

import argparse
import contextlib
import json
import lzma
import math
import os
import re
import resource
import shutil
import signal
import socket
import sys
import tarfile
import time
import traceback
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

from duties import Duties
from machine import in_thread, output, sleep_until
from record import read

SKELETON_PORT = 6600


class Steps(Duties):
    def begin(self) -> None:
        """Starts the recorders, and times a fixed piece of work."""
        recorder = (sys.executable, self.kit / "record.py")
        if self.is_last:
            self.spawn("barrier", *recorder, "barrier")
        self.spawn("recorder.machine", *recorder, "machine", self.work)
        self.spawn("recorder.network", *recorder, "network", self.work, self.kit, self.me)
        began = time.perf_counter()
        sum(n * n for n in range(5_000_000))
        self.note("speed", seconds=time.perf_counter() - began, cores=os.cpu_count())
        self.meet(60)

    def skeleton(self, seconds: str, *phases: str) -> None:
        """SECONDS:PHASE... The product's messages with no logic. Its source describes the phases."""
        it, length = self.it, int(seconds)
        # Cell by cell, with each one's nodes in different racks.
        nodes = [place % it.racks * it.per_rack + place // it.racks for place in it.node_machines]
        hosts = [*nodes * it.per_machine, *it.router_machines]
        peers = ",".join(f"{it.name(at)}:{SKELETON_PORT + hosts[:n].count(at)}" for n, at in enumerate(hosts))
        words = (peers, len(hosts) - it.routers, length, *phases)
        self.meet()
        own = (n for n, host in enumerate(hosts) if host == self.me)
        children = [self.spawn(f"skeleton.{n}", self.kit / "skeleton", n, *words, piped=True) for n in own]
        pipes = [child.stdout for child in children if child.stdout]
        linking = in_thread(lambda: [pipe.readline() for pipe in pipes])
        linking.join(40)
        at, sums = self.meet(40, {"unlinked": int(linking.is_alive())})
        if sums["unlinked"]:
            self.say(sums["unlinked"], "machines could not link")
            return self.end("skeleton")
        for child in children:
            print(math.ceil(at + 0.5), file=child.stdin, flush=True)
        names = [f"{self.label}.{number} skeleton {phase}" for number, phase in enumerate(phases)]
        for number, name in enumerate(names):
            start = math.ceil(at + 0.5) + number * (length + 2) + 1
            self.note("window", name=name, start=start, seconds=length)
            self.count_links(name, start - 0.5, start + length - 0.1)
        results = list(map(json.loads, pipes[0])) if self.is_router else []
        for number, name in enumerate(names):
            counts = Counter[str]()
            for result in results[number : number + 1]:
                times = {"errors": 0, "reads": result["reads"], "writes": result["writes"]}
                self.note(
                    "load", name=name, served=result["served"], errors=result["lost"], intervals={0: times}
                )
                both = Counter(result["reads"]) + Counter(result["writes"])
                counts.update({f"load.{step}": count for step, count in both.items()})
                counts.update(served=result["served"], errors=result["lost"])
            self.report(name, length, counts)
        return self.end("skeleton")

    def streams(self, seconds: str) -> None:
        """SECONDS. The limit for repair: each of the nodes' machines sends to the next four."""
        machines, taken = self.it.node_machines, list[int]()

        def take(link: socket.socket) -> None:
            room = bytearray(1 << 20)
            with link:
                taken.append(sum(iter(lambda: link.recv_into(room), 0)))

        def send(to: int, until: float) -> None:
            with socket.create_connection((self.it.name(to % len(machines)), SKELETON_PORT)) as link:
                while time.time() < until:
                    link.sendall(bytes(1 << 18))

        with socket.create_server((self.local if self.it.is_rehearsal else "", SKELETON_PORT)) as server:
            began = self.meet()[0]
            if self.me in machines:
                threads = [in_thread(send, self.me + step, began + int(seconds)) for step in range(1, 5)]
                for thread in [in_thread(take, server.accept()[0]) for _ in threads]:
                    thread.join()
        rate = round(sum(taken) / 1e6 / (time.time() - began)) if taken else 0
        rates = self.meet(30, {str(rate): 1} if taken else {})[1]
        self.say("MB/s into each machine:", *sorted(map(int, rates.elements())))

    def up(self, build: str) -> None:
        """BUILD. Starts it on empty disks, and waits until it serves."""
        self.end("product")
        shutil.rmtree(self.data, ignore_errors=True)
        with tarfile.open(self.kit / build / "bed.tgz") as pack:
            pack.extractall(self.data, filter="tar")
        self.state |= {"build": build, "threads": 0}
        began = self.meet(30)[0]
        self.start_product("node", "router")
        # Approvers that start first would declare the slowest nodes dead.
        sleep_until(began + float(os.environ.get("CONTROL_LATE", 10)))
        self.start_product("approver", "coordinator")
        if self.is_last:
            output(self.program, "status", "--dir", self.bed, "--wait", "100s", timeout=105)
        self.meet(110)
        self.await_router()
        self.say(build, f"up in {self.meet(40)[0] - began:.0f} s")

    def threads(self, count: str) -> None:
        """COUNT. Starts the routers again with so many threads, or with their default for 0."""
        self.meet()
        self.end("product.router", signal.SIGTERM)
        self.state["threads"] = int(count)
        self.start_product("router")
        self.await_router()
        self.meet(30)

    def env(self, *settings: str) -> None:
        """NAME=VALUE... Sets the environment of what this command starts later. No value unsets one."""
        for name, _, value in (setting.partition("=") for setting in settings):
            os.environ.pop(name, None)
            os.environ.update({name: value} if value else {})
        self.say(*settings)

    def fill(self, seconds: str = "150") -> None:
        """[SECONDS]. Writes every key, within that time."""
        began, errors = self.meet()[0], "preloaded"
        if self.is_router:
            share = ("--part", self.it.router_machines.index(self.me) + 1, "--parts", self.it.routers)
            flags = ("--keys", self.it.keys, "--preload", "--duration=0s", "--connections=128")
            errors = self.bench(*flags, *share, timeout=int(seconds))[1]
            self.note("fill", errors=errors)
        at, sums = self.meet(int(seconds), {"unfilled": int("preloaded" not in errors)})
        self.say(f"filled in {at - began:.0f} s, but for {sums['unfilled']} parts")

    def trial(self, rate: str, seconds: str = "8", workload: str = "") -> None:
        """RATE[:SECONDS[:WORKLOAD]]. The rate `peak` is a closed loop, and `1400+100` adds transfers."""
        name, start, length = self._open_window(f"{rate} {workload}".strip(), seconds)
        threads = [
            in_thread(self.count_links, name, start - 0.5, start + length - 0.3),
            in_thread(self.profile, name, start, min(4, length)),
        ]
        counts = self.load(name, rate, start, length, workload)
        sleep_until(start + length)
        if self.is_last:
            self.status()
        for thread in threads:
            thread.join(6)
        self.report(name, length, counts, 25)

    def loss(self, rate: str, seconds: str, rack: str) -> None:
        """RATE:SECONDS:RACK. Cut that rack off once this prints RUNNING. It reads recorded writes back."""
        lost = range(int(rack) * self.it.per_rack, (int(rack) + 1) * self.it.per_rack)
        name, start, length = self._open_window(f"loss {rate}", seconds, lost=list(lost))
        self.absent |= set(lost)
        if self.me in lost:
            return sleep_until(start + length + 2)

        def confirm() -> None:
            sleep_until(start + 1)
            before = self.router_counts()
            sleep_until(start + 5)
            sums = self.meet(2, self.router_counts() - before)[1]
            rate, failed = sums["commands_routed"] // 4000, sums["total_error_replies"]
            self.say(f"RUNNING since {start}: {rate}k a second, {failed} failed")

        def watch() -> None:
            while (asked := time.time()) < start + length + 25:
                if not self.status().get("under_replicated", 1) and asked > start + length:
                    break
                sleep_until(asked + 2)

        def read_back(verb: str, *flags: object) -> list[str]:
            words = (
                self.kit / "read_back.py",
                verb,
                self.data / f"acknowledged{rack}",
                "--dir",
                self.data,
                *flags,
            )
            return output(sys.executable, *words, timeout=length + 30)[0].splitlines()[-5:]

        threads = [in_thread(confirm), in_thread(self.count_links, name, start, start + 5)]
        if self.is_last:
            threads.append(in_thread(watch))
        if self.is_router:
            write = ("write", "--rate", 100, "--seconds", length)
            threads.append(in_thread(lambda: self.note("written", name=name, lines=read_back(*write))))
        counts = self.load(name, rate, start, length)
        sleep_until(start + length)
        for thread in threads:
            thread.join(60)
        self.report(name, length, counts, 60)
        lines = read_back("read") if self.is_router else ["{}"]
        self.note("read", name=name, lines=lines)
        if self.is_last:
            self._audit(name, start)
        return self.say(
            "read back", dict(self.meet(60, json.loads(lines[-1]) if lines else {"unread": 1})[1])
        )

    def down(self) -> None:
        """Ends the product, and keeps the gist of its logs and profiles."""
        self.end("product")
        for path in self.data.glob("*.log"):
            events, examples = defaultdict(list), {}
            for line in read(path).splitlines():
                with contextlib.suppress(ValueError, KeyError):
                    if (event := json.loads(line))["target"] != "access":
                        at = round(datetime.fromisoformat(event["timestamp"]).timestamp(), 2)
                        message = re.sub(r"\d+", "#", event["message"])[:70]
                        events[message].append([at, event.get("peer", event.get("range", event.get("node")))])
                        examples[message] = line[40:340]
                        if "pause_ms" in event:
                            self.note("attempt", event=event)
            latest = {message: times[-3000:] for message, times in events.items()}
            self.note("log", process=path.stem, events=latest, examples=examples)
            path.unlink()
        for path in self.work.glob("perf.*"):
            report = output("perf", "report", "-q", "-i", path, "--stdio", "--sort", "comm,sym")[0]
            rows = [" ".join(row.split())[:140] for row in report.splitlines()[:150]]
            self.note("profile", name=path.name.removeprefix("perf."), rows=rows)
            path.unlink()
        self.note("output", lines=read(self.work / "output").splitlines()[-10:])
        (self.work / "output").write_text("")

    def pack(self, folder: str) -> None:
        """FOLDER. Leaves the new records there, and moves earlier packs out of it, so fetch after each."""
        Path(folder).mkdir(parents=True, exist_ok=True)
        for old in Path(folder).glob("*.xz"):
            shutil.move(old, self.work / old.name)
        path = (self.work / "records").rename(self.work / f"records.{self.label}")
        Path(folder, f"{path.name}.xz").write_bytes(lzma.compress(path.read_bytes()))

    def stop(self) -> None:
        """Ends all that the steps have started."""
        self.end("")

    def _open_window(self, what: str, seconds: str, **more: object) -> tuple[str, int, int]:
        name = f"{self.label}.{self.step} {self.state['build']} x{self.state['threads']} {what}"
        start = math.ceil(self.meet()[0] + 3)
        if self.is_last:
            self.note("window", name=name, start=start, seconds=int(seconds), away=list(self.absent), **more)
        return name, start, int(seconds)

    def _audit(self, name: str, start: int) -> None:
        listed = output(self.program, "audit", "--dir", self.bed, "--list", "--json", timeout=40)[0]
        with contextlib.suppress(ValueError):
            audit = json.loads(listed)
            records = [each for each in audit["records"] if each["time_ms"] > start * 1000]
            events = Counter((each["time_ms"], each["action"], each["outcome"]) for each in records)
            last = [each["nodes"] for each in records if each["action"] == "moved"][-30:]
            self.note(
                "audit", name=name, violations=audit["violations"], events=list(events.items()), last=last
            )
        self.note("health", text=output(self.program, "health", "--dir", self.bed)[0][:3000])


def main() -> None:
    steps = {name: it for name, it in (vars(Steps) | vars(Duties)).items() if not name.startswith("_")}
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name}: {method.__doc__}" for name, method in steps.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--work", type=Path, required=True, help="a folder for data and records")
    parser.add_argument("--machine", type=int, required=True)
    parser.add_argument("label")
    parser.add_argument("steps", nargs="+")
    options = parser.parse_args()
    asked = [step.split(":") for step in options.steps]
    if unknown := [name for name, *_ in asked if name not in steps]:
        parser.error(f"there is no step called {unknown[0]}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    machine = Steps(Path(__file__).resolve().parent, options.work, options.machine, options.label)
    for number, (name, *arguments) in enumerate(asked):
        # A machine on which a step fails meets the others again at the next.
        machine.step, machine.meetings = number, 0
        try:
            steps[name](machine, *arguments)
        except Exception:
            machine.note("crash", step=name, text=traceback.format_exc())
            traceback.print_exc()
        machine.save()


if __name__ == "__main__":
    main()
