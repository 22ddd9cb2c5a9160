#!/usr/bin/env python3
"""The records that `step` keeps on each machine. Each is a line of JSON in a file under WORK/new."""

import argparse
import contextlib
import json
import math
import os
import random
import select
import signal
import socket
import struct
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]

ROUTER_FIELDS = (
    "commands_routed attempts reads_asked_again reads_through_log redirects timeouts "
    "failed_overloaded failed_unavailable failed_unknown nodes_lost"
)
STATUS_FIELDS = "under_replicated without_majority ranges_failing moves_open moves_done"
PROBE_PORT, PROBES_A_SECOND = 10_000, 200
# Whether it is an echo, and when it was first sent.
PROBE = struct.Struct("?d")
# Latencies are counted in steps of this ratio, which keeps the records small.
STEP = 1.05


def step_of(micros: float) -> int:
    return math.ceil(math.log(max(1, micros), STEP))


def append(work: Path, name: str, record: Json) -> None:
    # The folder is missing for a moment during `step pack`.
    with contextlib.suppress(FileNotFoundError), (work / "new" / name).open("a") as file:
        file.write(json.dumps({"t": round(time.time(), 2)} | record, separators=(",", ":")) + "\n")


def listing(work: Path) -> Json:
    found: Json = json.loads((work / "state/cluster.json").read_text())
    return found


def process_usage(pid: int) -> Json:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return {"cpu_s": cpu_s, "mb": int(fields[21]) * os.sysconf("SC_PAGE_SIZE") // 1_000_000}


def router_counts(cluster: Json) -> Json:
    host, _, port = cluster["routers"][0].rpartition(":")
    with socket.create_connection((host, int(port)), timeout=0.8) as link, link.makefile("rb") as replies:
        link.sendall(f"AUTH {cluster['password']}\r\nINFO\r\n".encode())
        replies.readline()
        lines = replies.read(int(replies.readline()[1:])).decode().splitlines()
    info = dict(line.split(":", 1) for line in lines if ":" in line)
    return {field: int(info[field]) for field in ROUTER_FIELDS.split()}


def machine(work: Path) -> None:
    """Each second: processor time, the packets that each device has sent, and a router's counts."""
    while True:
        time.sleep(1 - time.time() % 1)
        devices = [
            line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]
        ]
        tcp = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
        record: Json = {
            "resent": int(dict(zip(*tcp, strict=True))["RetransSegs"]),
            "cpu": [int(ticks) for ticks in Path("/proc/stat").read_text().split()[1:9]],
            "packets": {row[0]: int(row[10]) for row in devices},
        }
        with contextlib.suppress(OSError, ValueError):
            cluster = listing(work)
            record["processes"] = [process_usage(each["pid"]) for each in cluster["processes"]]
            record["role"] = cluster["processes"][0]["role"]
            record["router"] = router_counts(cluster) if cluster["routers"] else {}
        append(work, "machine", record)


def network(work: Path, prefix: str, own: str, machines: str) -> None:
    """Each second: the round trips of bare UDP packets to machines drawn at random."""
    peers = [(socket.gethostbyname(f"{prefix}{number}"), PROBE_PORT) for number in range(int(machines))]
    link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    address = peers.pop(int(own))
    # Only the machines of a rehearsal share a host, and their names are loopback addresses.
    link.bind(address if prefix.startswith("127.") else ("", PROBE_PORT))

    def send(packet: bytes, peer: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):
            link.sendto(packet, peer)

    while True:
        trips = Counter[int]()
        for _ in range(PROBES_A_SECOND):
            send(PROBE.pack(False, time.monotonic()), random.choice(peers))
            until = time.monotonic() + 1 / PROBES_A_SECOND
            while select.select([link], [], [], max(0, until - time.monotonic()))[0]:
                packet, peer = link.recvfrom(PROBE.size)
                is_echo, sent = PROBE.unpack(packet)
                if is_echo:
                    trips[step_of((time.monotonic() - sent) * 1e6)] += 1
                else:
                    send(PROBE.pack(True, sent), peer)
        append(work, "network", {"trips": trips})


def status(work: Path, program: str, bed: str) -> None:
    """Each second: the progress of repair, the nodes' states, and their elections."""
    while True:
        asked, record = time.time(), Json(failed=True)
        with contextlib.suppress(ValueError, subprocess.SubprocessError):
            answer = json.loads(
                subprocess.check_output([program, "status", "--dir", bed, "--json"], timeout=20)
            )
            nodes = answer["nodes"]
            record = {field: answer[field] for field in STATUS_FIELDS.split()}
            record |= Counter(node["state"] for node in nodes)
            record["slow_nodes"] = {node["name"]: node["slow"] for node in nodes if node["slow"]}
            record["slow"] = len(record["slow_nodes"])
            record["elections"] = {
                node["name"]: node["stats"]["elections"] for node in nodes if node["stats"]
            }
        append(work, "status", {"took_s": round(time.time() - asked, 2)} | record)
        time.sleep(max(0, asked + 1 - time.time()))


def trial(work: Path, name: str) -> None:
    """The output of `countersign bench --json`, from standard input."""
    result = json.load(sys.stdin)
    for interval in result["histograms"].values():
        for kind in ("reads", "writes"):
            counts = Counter[int]()
            for micros, count in interval[kind].items():
                counts[step_of(int(micros))] += count
            interval[kind] = counts
    append(work, "trial", result | {"name": name, "timeline": None})


def logs(work: Path) -> None:
    """How often each message is in the logs since the last time, with one example, and who was left out."""
    for path in (work / "state/logs").glob("*.log"):
        lines, mark = path.read_text().splitlines(), path.with_suffix(".seen")
        counts, examples, outs = Counter[str](), {}, []
        for line in lines[int(mark.read_text()) if mark.exists() else 0 :]:
            message = line[:60]
            with contextlib.suppress(ValueError, KeyError, TypeError):
                event = json.loads(line)
                message = "{level} {message:.60}".format(**event)
                if event["message"] == "it goes on without a peer":
                    outs.append((int(datetime.fromisoformat(event["timestamp"]).timestamp()), event["peer"]))
            counts[message] += 1
            examples[message] = line[:400]
        for message, count in counts.items():
            append(work, "logs", {"message": message, "count": count, "example": examples[message]})
        append(work, "outs", {"node": path.stem, "outs": outs})
        mark.write_text(str(len(lines)))


def restart(work: Path) -> None:
    """Starts this machine's processes again, and prints their ids."""
    cluster = listing(work)
    for process in cluster["processes"]:
        os.kill(process["pid"], signal.SIGTERM)
        while Path(f"/proc/{process['pid']}/fd/0").exists():
            time.sleep(0.05)
        with open(process["log"], "ab") as log:
            process["pid"] = subprocess.Popen(
                process["argv"], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            ).pid
        print(process["pid"])
    (work / "state/cluster.json").write_text(json.dumps(cluster))


def main() -> None:
    functions: list[Callable[..., None]] = [machine, network, status, trial, logs, restart]
    commands = {function.__name__: function for function in functions}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=commands)
    parser.add_argument("work", type=Path)
    parser.add_argument("arguments", nargs="*")
    options = parser.parse_args()
    commands[options.command](options.work, *options.arguments)


if __name__ == "__main__":
    main()
