#!/usr/bin/env python3
"""Measurements of a large test cluster that `countersign dev` or `countersign host` is running.

Each command acts only on the processes listed in DIR/cluster.json.

To repeat the runs of docs/operate/performance.md, make a `countersign testbed` with
`--nodes 450 --racks 30 --ranges 180000 --routers 30 --dead-after 10s`. Put at most 15 nodes on a machine,
and start the control machines 10 to 20 s after the others. Then:

    load="countersign bench --dir bed --keys 20000000 --skew 0.775"  # on each routers' machine
    $load --preload --part 1 --parts 10 --duration 0s
    $load --loaded --rate 5000 --connections 500 --pipeline 16 --start-at UNIX --duration 35s --json > r1.json
    scripts/read_back.py write acknowledged --dir bed --rate 640
    scripts/scale.py watch --dir bed --seconds 35 > repair.jsonl  # meanwhile, pause a rack with kill -STOP

    countersign bench --merge r*.json --json > load.json
    scripts/plot_rack_loss.py load.json repair.jsonl LOST_AT_MS rack-loss.svg
    scripts/scale.py repaired --dir bed > status.json
    scripts/read_back.py read acknowledged --dir bed --status status.json
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

Json = dict[str, Any]
PATIENCE_SECONDS = 300
WATCH_EVERY_SECONDS = 0.25
PROGRESS_FIELDS = ("under_replicated", "without_majority", "moves_open", "moves_done", "coordinator")


class Cluster:
    def __init__(self, folder: Path, keys: Path) -> None:
        self.keys = keys
        self.listing: Json = json.loads((folder / "cluster.json").read_text())
        self.processes: list[Json] = self.listing["processes"]

    def with_role(self, role: str) -> list[Json]:
        return [process for process in self.processes if process["role"] == role]

    def status(self) -> Json:
        command = [self.processes[0]["argv"][0], "status", "--dir", str(self.keys), "--json"]
        status: Json = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
        return status


def cpu_and_memory(pid: int) -> tuple[float, float]:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return seconds, int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 1e6


def usage(cluster: Cluster, seconds: float) -> None:
    """Prints each role's CPU and memory over the next SECONDS."""
    before = {process["pid"]: cpu_and_memory(process["pid"])[0] for process in cluster.processes}
    time.sleep(seconds)
    after = {pid: cpu_and_memory(pid) for pid in before}
    for role in sorted({process["role"] for process in cluster.processes}):
        pids = [process["pid"] for process in cluster.with_role(role)]
        cores = [(after[pid][0] - before[pid]) / seconds for pid in pids]
        figures = {"cores": round(sum(cores), 3), "most_cores": round(max(cores), 3)}
        most_mb = round(max(after[pid][1] for pid in pids))
        print(json.dumps({"role": role, "count": len(pids), **figures, "most_mb": most_mb}))


def watch(cluster: Cluster, seconds: float) -> None:
    """Prints the progress of repair about four times a second, for SECONDS."""
    end = time.time() + seconds
    while (asked := time.time()) < end:
        try:
            status = cluster.status()
            progress = {field: status[field] for field in PROGRESS_FIELDS}
            nodes = status["nodes"]
            for state in ("suspect", "dead"):
                progress[state] = sum(node["state"] == state for node in nodes)
            progress["slow"] = sum(bool(node["slow"]) for node in nodes)
            progress["elections"] = sum(node["stats"]["elections"] for node in nodes if node["stats"])
        except subprocess.CalledProcessError:
            progress = {"failed": True}
        times = {"unix_ms": round(time.time() * 1000), "status_ms": round((time.time() - asked) * 1000)}
        print(json.dumps(times | progress), flush=True)
        time.sleep(max(0, asked + WATCH_EVERY_SECONDS - time.time()))


def print_rack_of(cluster: Cluster, index: int) -> None:
    nodes = cluster.with_role("node")
    print("\n".join(str(node["pid"]) for node in nodes if node["rack"] == nodes[index]["rack"]))


def first_rack(cluster: Cluster, _: float) -> None:
    """Prints the process id of each node in the first node's rack."""
    print_rack_of(cluster, 0)


def last_rack(cluster: Cluster, _: float) -> None:
    """Prints the process id of each node in the last node's rack."""
    print_rack_of(cluster, -1)


def serves(address: str, password: str) -> bool:
    host, _, port = address.rpartition(":")
    try:
        with socket.create_connection((host, int(port))) as connection, connection.makefile("rb") as replies:
            connection.sendall(f"AUTH {password}\r\nSET scale:probe 1\r\n".encode())
            return replies.readline() == replies.readline() == b"+OK\r\n"
    except OSError:
        return False


def wait_until(what: str, condition: Callable[[], bool]) -> float:
    """Returns the seconds that it took."""
    started = time.monotonic()
    while not condition():
        if time.monotonic() - started > PATIENCE_SECONDS:
            raise SystemExit(f"gave up waiting until {what}")
        time.sleep(0.02)
    return time.monotonic() - started


def time_restart(process: Json, is_ready: Callable[[], bool]) -> None:
    os.kill(process["pid"], signal.SIGKILL)
    wait_until(f"{process['name']} is missed", lambda: not is_ready())
    if process["role"] == "router":
        os.rename(process["data_dir"], f"{process['data_dir']}.{process['pid']}")
    with open(process["log"], "ab") as log:
        subprocess.Popen(process["argv"], stdout=log, stderr=log)
    seconds = wait_until(f"{process['name']} is back; see {process['log']}", is_ready)
    print(json.dumps({"role": process["role"], "ready_s": round(seconds, 2)}))


def votes_everywhere(cluster: Cluster, name: str) -> bool:
    status = cluster.status()
    own = next(node for node in status["nodes"] if node["name"] == name)
    return bool(own["state"] == "live" and status["under_replicated"] == 0)


def restarts(cluster: Cluster, _: float) -> None:
    """Times a router that starts with nothing, and a node that restarts after SIGKILL, if either is here."""
    for router in cluster.with_role("router")[:1]:
        time_restart(router, partial(serves, router["address"], cluster.listing["password"]))
    for node in cluster.with_role("node")[:1]:
        time_restart(node, partial(votes_everywhere, cluster, node["name"]))


def repaired(cluster: Cluster, _: float) -> None:
    """Waits until only ranges without a majority lack a copy, and prints that status."""
    status: Json = {}

    def is_repaired() -> bool:
        time.sleep(WATCH_EVERY_SECONDS)
        status.update(cluster.status())
        return bool(status["under_replicated"] == status["without_majority"])

    wait_until("every range with a majority is repaired", is_repaired)
    print(json.dumps(status))


def main() -> None:
    functions = (usage, watch, first_rack, last_rack, restarts, repaired)
    commands = {command.__name__: command for command in functions}
    epilog = "\n".join(f"{name}: {command.__doc__}" for name, command in commands.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("command", choices=commands)
    parser.add_argument("--dir", type=Path, required=True, help="the folder with cluster.json")
    parser.add_argument("--keys", type=Path, help="the folder with the charter and keys, if that is another")
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    commands[options.command](Cluster(options.dir, options.keys or options.dir), options.seconds)


if __name__ == "__main__":
    main()
