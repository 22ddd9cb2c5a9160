"""Charters as long as the brief's, with members that are never started, and rebuilds of very many ranges."""

import itertools
import os
import re
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import NoReturn

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from kit import Cluster, until, verdict


def public_key() -> str:
    return Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex()


def enact(c: Cluster, *change: object) -> None:
    """Like `Cluster.enact`, and allows whatever slips the draft names."""
    allow: list[str] = []
    while True:
        try:
            return c.enact(*change, allow=allow)
        except RuntimeError as error:
            words = str(error).replace("`", " ").split()
            named = {
                name.strip(",.;") for word, name in itertools.pairwise(words) if word == "--allow"
            } - set(allow)
            if not named or not str(error).startswith("draft"):
                raise
            allow += named


def add_idle_nodes(c: Cluster, count: int, racks: int = 1) -> list[str]:
    """They never run, so they get no copies."""
    names, entries = [f"idle{number}" for number in range(count)], c.scratch / "idle.toml"
    entries.write_text(
        "".join(
            f'[[member]]\nname = "{name}"\nrole = "node"\nrack = "r{100 + number % racks}"\n'
            f'address = "127.0.0.1:{20000 + number}"\nkey = "{public_key()}"\n\n'
            for number, name in enumerate(names)
        )
    )
    enact(c, "add", entries)
    return names


def new_keys(c: Cluster, names: Iterable[str]) -> Path:
    """A file for `draft rotate --keys`."""
    path = c.scratch / f"keys-{os.urandom(4).hex()}.txt"
    path.write_text("".join(f"{name} {public_key()}\n" for name in names))
    return path


def lose_two_sites(c: Cluster) -> list[str]:
    """Kills the nodes of all sites but n1's, signs a waiver, and waits until they are dead. Returns their names."""
    members = tomllib.loads(c.cli("charter", "--fetch", "--inventory", check=True).stdout)["member"]
    sites = {it["name"]: it["site"] for it in members if it["role"] == "node"}
    lost = [name for name, site in sites.items() if site != sites["n1"]]
    c.stop(lost)
    enact(c, "waiver", *lost)
    c.cli("wait", "--dead", *lost, "--within", "2m", check=True)
    return lost


def try_rebuild(c: Cluster, lost: list[str]) -> NoReturn:
    """The promise holds if the rebuild is logged, or is refused before it has retired anyone."""
    try:
        enact(c, "rebuild", *lost)
    except RuntimeError as error:
        names = lambda: c.cli("charter", "--fetch", "--names", "node").stdout.split()
        left: list[str] = []
        until(lambda: left.extend(names()) or left, 120, "an answer from the approvers")
        turns = re.findall(r'"work_ms":(\d+)', Path(c.processes["a1"]["log"]).read_text())
        print(f"an approver's longest turn took {max(map(int, turns), default=0)} ms")
        retired = len(set(lost) - set(left))
        verdict(
            not retired, f"{retired} nodes are retired, and no range is rebuilt: {str(error).strip()[-150:]}"
        )
    verdict(True, "the rebuild is in the log")
