"""A cluster's feed, and a standby that is made from it."""

import json
from pathlib import Path

from kit import Cluster, Conn, until


def feed_address(c: Cluster) -> str:
    return str(json.loads((c.dir / "cluster.json").read_text())["feed"])


def archive_all(c: Cluster) -> None:
    """Waits until the archive has every write so far."""
    count = c.conn()("INCR", "archived")
    reader = Conn(feed_address(c), c.password)
    records = lambda: sum(b"op1" in fields for _, fields in reader("XRANGE", "feed:archived", "-", "+"))
    until(lambda: records() == count, 60, "the archive")


def objects(c: Cluster, kind: str) -> list[Path]:
    """The archive's `beats` or `pieces`, oldest first."""
    return sorted(path for path in (c.dir / "feed" / kind).rglob("*") if path.is_file())


def make_standby(source: Cluster, standby: Cluster) -> tuple[object, ...]:
    """Returns the options for `countersign standby`."""
    archive_all(source)
    place = source.scratch / "monday"
    digest = source.ask("backup", "create", "--to", place)["digest"]
    archive_all(source)
    signer = source.cli("key", "show", source.dir / "keys/feeder1.key", check=True).stdout.strip()
    options = ("--dir", standby.dir, "--feed", source.dir / "feed", "--feed-signed-by", signer)
    standby.ask("restore", *options, "--from", place, "--digest", digest, "--until", "end", "--standby")
    return options
