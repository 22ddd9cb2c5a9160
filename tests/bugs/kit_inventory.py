"""A cluster made by a ceremony, as in docs/operate/operating.md, so that a script can choose its addresses and racks."""

from typing import Any

from kit import Cluster


class Founded(Cluster):
    """`nodes` maps each node's name to its rack and address. `wrappers` maps a name to the words that go before its command."""

    def __init__(
        self,
        nodes: dict[str, tuple[str, str]],
        ranges: int = 64,
        control: str = "127.0.0.",
        wrappers: dict[str, Any] | None = None,
    ) -> None:
        if wrappers is None:
            wrappers = {}
        super().__init__()
        self.nodes, self.ranges, self.control, self.wrappers, self.routers = (
            nodes,
            ranges,
            control,
            wrappers,
            ["127.0.0.1:6380"],
        )

    def must(self, *words: object) -> str:
        if (done := self.cli(*words)).returncode:
            raise RuntimeError(f"{words[0]}: {done.stderr}")
        return done.stdout

    def enrol(self, role: str, name: str, rack: str | None = None, address: str | None = None) -> str:
        """Makes a key, and returns its entry for the inventory."""
        key = self.dir / f"keys/{name}.key"
        more = {
            "node": ["--run-dir", self.dir / f"run/{name}", "--memory", "256MiB"],
            "router": ["--users", self.dir / "users.toml"],
            "approver": [],
            "coordinator": [],
        }.get(role)
        if more is not None:
            argv = [
                "countersign",
                role,
                "--key",
                key,
                "--charter",
                self.dir / "charter",
                "--data-dir",
                self.dir / f"data/{name}",
                *more,
            ]
            self.processes[name] = {
                "name": name,
                "role": role,
                "rack": rack,
                "address": address,
                "pid": 2**22 + 1,
                "argv": argv,
            }
        return self.must(
            "enrol", role, name, "--key", key, *(["--rack", rack, "--address", address] if rack else [])
        )

    def dev(self, *_: object) -> None:
        self.dir.mkdir()
        (self.dir / "splits").write_text(
            "".join(f"key:{(i << 32) // self.ranges:08x}\n" for i in range(1, self.ranges))
        )
        entries = [self.enrol("operator", f"op{i}") for i in range(3)] + [
            self.enrol("node", name, *place) for name, place in self.nodes.items()
        ]
        entries += [
            self.enrol("approver", f"a{i}", f"control{i}", f"{self.control}{i}:{7100 + i}")
            for i in range(1, 5)
        ]
        entries += [
            self.enrol("coordinator", "c1"),
            self.enrol("router", "router1"),
            self.enrol("observer", "observer"),
        ]
        inventory, shares = self.dir / "inventory.toml", [self.dir / f"{i}.share" for i in range(3)]
        inventory.write_text(
            'name = "test"\noperators_needed = 2\nsplit_keys = "splits"\n[limits]\ndead_after = "5s"\n\n'
            + "".join(entries)
        )
        for i, share in enumerate(shares):
            self.must("ceremony", "endorse", inventory, "--key", self.dir / f"keys/op{i}.key", "--out", share)
        self.must("ceremony", "finish", inventory, *shares, "--out", self.dir / "charter")
        self.password = self.must("user", "--users", self.dir / "users.toml", "add", "default").strip()
        for name, process in self.processes.items():
            argv = [*self.wrappers.get(name, []), self.bin / "countersign", *process["argv"][1:]]
            process["pid"] = self.spawn(argv, stderr=(self.scratch / f"{name}.stderr").open("a")).pid
        self.must("status", "--wait", "60s")
