#!/usr/bin/env python3
"""Makes the folder that every machine of a full-size run gets: these scripts, the builds, and a bed for each.

Machines are named PREFIX and a number from 0. The nodes' come first, rack by rack, then one for each router,
then those for control.
"""

import argparse
import json
import shutil
import subprocess
import tarfile
import tempfile
from dataclasses import asdict
from pathlib import Path

from record import Layout

HERE = Path(__file__).resolve().parent


def make_feed_keys(bed: Path, program: Path, it: Layout) -> None:
    """The feeders' keys and entries, the key of what is archived, and the store's certificate."""
    for name in it.feeders.values():
        entry = subprocess.check_output([program, "enrol", "reader", name, f"--key={bed}/keys/{name}.key"])
        (bed / f"{name}.toml").write_bytes(entry)
    subprocess.check_output([program, "key", "identity", bed / "identity"])
    store = f"{'IP' if it.is_rehearsal else 'DNS'}:{it.name(it.control_machines[-2])}"
    request = "openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=store -keyout store.key -out store.pem"
    extensions = f"-addext basicConstraints=CA:FALSE -addext subjectAltName={store}"
    subprocess.run(f"{request} {extensions}".split(), cwd=bed, check=True, capture_output=True)


def make_bed(folder: Path, it: Layout, more: list[str]) -> None:
    """With the `testbed` of the build in that folder, so that each build gets its own defaults."""
    # Nodes are dealt to hosts and to racks in turn, so this order gives each machine nodes of one rack.
    hosts = [place % it.racks * it.per_rack + place // it.racks for place in it.node_machines]
    # A sixth of the ranges hold the accounts of transfers.
    accounts, plain = it.ranges // 6, it.ranges - it.ranges // 6
    splits = [f"key:{(n << 32) // plain:08x}" for n in range(1, plain)]
    splits += [f"{{id:{(n << 32) // accounts:08x}" for n in range(accounts)]
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "splits").write_text("\n".join(splits) + "\n")
        flags = {
            "dir": Path(scratch, "bed"),
            "split-keys": Path(scratch, "splits"),
            "nodes": len(hosts) * it.per_machine,
            "racks": it.racks,
            "routers": it.routers,
            "dead-after": "10s",
            "hosts": ",".join(map(it.name, hosts)),
            "router-hosts": ",".join(map(it.name, it.router_machines)),
            "control-hosts": ",".join(map(it.name, it.control_machines)),
        }
        words = [f"--{flag}={value}" for flag, value in flags.items()] + more
        subprocess.run([folder / "countersign", "testbed", *words], check=True, stdout=subprocess.DEVNULL)
        bed = Path(scratch, "bed")
        make_feed_keys(bed, folder / "countersign", it)
        with tarfile.open(folder / "bed.tgz", "w:gz") as pack:
            pack.add(bed, "bed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kit", type=Path)
    parser.add_argument("prefix")
    parser.add_argument("builds", nargs="+", metavar="NAME=PROGRAM", help="the first also makes every load")
    parser.add_argument("--skeleton", type=Path, help="the program of that name, built")
    parser.add_argument("--drill", type=Path, help="the program countersign-drill")
    parser.add_argument("--rclone", type=Path, help="the program of that name, for the feed's archive")
    parser.add_argument("--testbed", action="append", default=[], metavar="FLAG", help="for that command")
    sizes = {name: value for name, value in asdict(Layout("")).items() if name != "prefix"}
    for name, value in sizes.items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=value, help=f"default: {value}")
    options = parser.parse_args()
    kit: Path = options.kit
    layout = Layout(options.prefix, **{name: getattr(options, name) for name in sizes})
    kit.mkdir(parents=True)
    (kit / "layout.json").write_text(json.dumps(asdict(layout)))
    for script in (*HERE.glob("*.py"), HERE.parent / "read_back.py", HERE.parent / "snapshot_pause.py"):
        shutil.copy(script, kit)
    for name in ("skeleton", "drill", "rclone"):
        if program := getattr(options, name):
            shutil.copy(program, kit / name)
    for name, program in (build.split("=", 1) for build in options.builds):
        (kit / name).mkdir()
        shutil.copy(program, kit / name / "countersign")
        make_bed(kit / name, layout, options.testbed)
    (kit / "generator").symlink_to(Path(options.builds[0].partition("=")[0], "countersign"))


if __name__ == "__main__":
    main()
