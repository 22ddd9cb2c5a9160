#!/usr/bin/env python3
"""Measurements of a large test cluster that `countersign dev` or `countersign host` is running.

Each command acts only on the processes listed in DIR/cluster.json. docs/scale.md shows how they combine.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]
PATIENCE_SECONDS = 120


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
        status = cluster.status()
        fields = ("under_replicated", "without_majority", "moves_open", "moves_done")
        dead = sum(node["state"] == "dead" for node in status["nodes"])
        times = {"unix_ms": round(time.time() * 1000), "status_ms": round((time.time() - asked) * 1000)}
        print(json.dumps({**times, "dead": dead, **{field: status[field] for field in fields}}), flush=True)
        time.sleep(max(0, asked + 0.25 - time.time()))


def last_rack(cluster: Cluster, _: float) -> None:
    """Prints the process id of each node in the last node's rack."""
    nodes = cluster.with_role("node")
    print("\n".join(str(node["pid"]) for node in nodes if node["rack"] == nodes[-1]["rack"]))


def serves(address: str, password: str) -> bool:
    host, _, port = address.rpartition(":")
    try:
        with socket.create_connection((host, int(port))) as connection, connection.makefile("rb") as replies:
            connection.sendall(f"AUTH {password}\r\nSET scale:probe 1\r\n".encode())
            return replies.readline() == replies.readline() == b"+OK\r\n"
    except OSError:
        return False


def restarts(cluster: Cluster, _: float) -> None:
    """Times a router that starts with nothing, and a node that restarts after SIGKILL."""
    router, node = cluster.with_role("router")[0], cluster.with_role("node")[0]

    def node_is_ready() -> bool:
        status = cluster.status()
        own = next(each for each in status["nodes"] if each["name"] == node["name"])
        return bool(own["state"] == "live" and status["under_replicated"] == 0)

    for process in (router, node):
        os.kill(process["pid"], signal.SIGKILL)
        time.sleep(0.2)
        if process is router:
            os.rename(process["data_dir"], f"{process['data_dir']}.{process['pid']}")
        while process is node and node_is_ready():
            time.sleep(0.05)
        started = time.monotonic()
        with open(process["log"], "ab") as log:
            subprocess.Popen(process["argv"], stdout=log, stderr=log)
        address, password = cluster.listing["routers"][0], cluster.listing["password"]
        while not (serves(address, password) if process is router else node_is_ready()):
            if time.monotonic() - started > PATIENCE_SECONDS:
                raise SystemExit(f"{process['name']} did not come back; see {process['log']}")
            time.sleep(0.02)
        print(json.dumps({"role": process["role"], "ready_s": round(time.monotonic() - started, 2)}))


def main() -> None:
    commands = {command.__name__: command for command in (usage, watch, last_rack, restarts)}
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
