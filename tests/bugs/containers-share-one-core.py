"""Busy nodes in containers on one host all pin themselves to the same core, while other cores are free.

Promise: "A busy loop that has had to wait for a core pins itself to a free one" (docs/internals/processes.md).
Trigger: each node has a network namespace of its own, as in any container. A claim on a core is an abstract socket's name,
which other namespaces cannot see. It needs four cores or more.
Expected: no loop is pinned, since none can know which cores are free.
CONTROL=1: the same addresses, in one namespace.
"""

import collections
import os
import subprocess
import time

from kit import isolate, until, verdict
from kit_inventory import Founded

isolate()
cores = sorted(os.sched_getaffinity(0))[:5]
assert len(cores) >= 4, "set-up: too few cores"
os.sched_setaffinity(0, cores)
sh = lambda line: subprocess.run(line, shell=True, check=True)
sh(
    "ip link add hub type bridge && ip link set hub up && for i in 1 2 3 4; do ip addr add 10.99.0.$i/24 dev hub; done"
)
nodes, wrappers, holders = {f"n{i}": (f"r{i}", f"10.99.0.{10 + i}:7000") for i in (1, 2, 3)}, {}, []
for i, name in enumerate(nodes, 1):
    if os.environ.get("CONTROL"):
        sh(f"ip addr add 10.99.0.{10 + i}/24 dev hub")
        continue
    holders.append(
        subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
    )  # It ends with this script.
    pid = holders[-1].pid
    until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, "a namespace")
    sh(f"ip link add v{i} type veth peer name eth0 netns {pid} && ip link set v{i} master hub up")
    sh(
        f"nsenter -t {pid} -n sh -c 'ip addr add 10.99.0.{10 + i}/24 dev eth0 && ip link set eth0 up && ip link set lo up'"
    )
    wrappers[name] = ["nsenter", "-t", pid, "-n"]

with Founded(nodes, control="10.99.0.", wrappers=wrappers) as c:
    (c.scratch / "password").write_text(c.password)
    (c.scratch / "password").chmod(0o600)
    load = c.spawn(
        [
            c.bin / "countersign",
            "bench",
            "--address",
            c.routers[0],
            "--password-file",
            c.scratch / "password",
            "--workload",
            "postings",
            "--reads",
            20,
            "--keys",
            50000,
            "--duration",
            "20s",
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    looks = pinned = shared = 0
    while load.poll() is None:
        masks = [os.sched_getaffinity(c.processes[name]["pid"]) for name in nodes]
        on_core = collections.Counter(min(mask) for mask in masks if len(mask) == 1)
        looks, pinned, shared = (
            looks + 1,
            pinned + bool(on_core),
            shared + (max(on_core.values(), default=0) > 1),
        )
        time.sleep(0.02)
    print(load.communicate()[0])
    assert load.returncode == 0, "set-up: the load failed"
    verdict(
        not pinned,
        f"two or more nodes were pinned to one core in {shared} of {looks} looks, and some node was pinned in {pinned}",
    )
