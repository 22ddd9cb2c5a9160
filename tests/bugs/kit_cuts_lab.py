"""Asks every range of a `dev` cluster at once."""

from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, Err

RANGES = 12


def failing(c: Cluster, command: str, *more: object, router: int = 0) -> int:
    """In how many ranges the command gets an error. Each has a connection of its own."""
    keys = [key + "x" for key in (c.scratch / "splits").read_text().split()]
    with ThreadPoolExecutor(len(keys)) as pool:
        return sum(pool.map(lambda key: isinstance(c.conn(router)(command, key, *more), Err), keys))


class CutCluster(Cluster):
    def __init__(self, **flags: object) -> None:
        super().__init__(**{"nodes": 3, "racks": 3, "dead_after": "10m", "memory": "128MiB", **flags})  # type: ignore[arg-type]
        (self.scratch / "splits").write_text("".join(f"k{at:02}\n" for at in range(RANGES)))
        self.flags += ["--split-keys", self.scratch / "splits"]
