"""Steps that start what else a clearing day runs beside its load: snapshots, the feed, a backup and a drill.

The last control machine runs the drill, and the one before it the backup and the feed's store.
"""

import json
import os
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from machine import Machine, in_thread, output

STORE_PORT = 9000


class Duties(Machine):
    def __init__(self, kit: Path, work: Path, me: int, label: str) -> None:
        super().__init__(kit, work, me, label)
        self.begun: list[threading.Thread] = []

    def snapshots(self, count: str, rest: str = "4") -> None:
        """COUNT[:REST]. Times so many snapshots beside the next steps, each between two rests."""

        def make() -> None:
            words = (self.kit / "snapshot_pause.py", "make", "--dir", self.data, "--count", count)
            for line in output(sys.executable, *words, "--rest", rest, timeout=180)[0].splitlines():
                self.note("snapshot", **json.loads(line))

        self._begin(self.it.router_machines[0], make)

    def feed(self) -> None:
        """Turns the feed on, with its archive in `rclone serve s3`, and waits for its first beat."""
        began, feeders, store = self.meet()[0], self.it.feeders, self.it.control_machines[-2]
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="not-a-secret")
        os.environ["SSL_CERT_FILE"] = str(self.bed / "store.pem")
        if self.me == store:
            (self.data / "store/feed").mkdir(parents=True)
            address = f"--addr={self.local if self.it.is_rehearsal else ''}:{STORE_PORT}"
            words = ("serve", "s3", "--config=/dev/null", address, "--auth-key=test,not-a-secret")
            tls = (f"--cert={self.bed}/store.pem", f"--key={self.bed}/store.key")
            self.spawn("product.store", self.kit / "rclone", *words, *tls, self.data / "store")
        if self.is_last:
            self._enact("add", *(self.bed / f"{name}.toml" for name in feeders.values()))
            self._enact("feeders", *(f"--add={name}" for name in feeders.values()))
        self.meet(30)
        if name := feeders.get(self.me):
            self._run("charter", "--fetch", f"--dir={self.bed}")
            own, share = self.data / name, f"--share={name.removeprefix('feeder')}/{len(feeders)}"
            files = [f"--key={self.bed}/keys/{name}.key", f"--charter={self.bed}/charter"]
            files += [f"--data-dir={own}", f"--log-file={own}.log"]
            place = ("--to=s3://feed/archive", f"--endpoint=https://{self.it.name(store)}:{STORE_PORT}")
            self.spawn(f"product.{name}", self.program, "feeder", *files, *place, share, self._encryption())
        while self.is_last and self.status().get("feed_lag_ms") is None and time.time() < began + 25:
            time.sleep(0.5)
        self.say(f"the feed began after {self.meet(30)[0] - began:.0f} s")

    def backup(self, delay: str, shares: str) -> None:
        """DELAY:SHARES. Begins a backup after so many seconds, beside the next steps."""
        place = f"--to={self.data}/backup.{self.label}.{self.step}"

        def make(share: str) -> None:
            flags = (place, f"--share={share}", "--parallel=256", self._encryption())
            time.sleep(int(delay))
            self._attend(f"backup {share}", self.program, "backup", "create", *flags)

        for number in range(1, int(shares) + 1):
            self._begin(self.it.control_machines[-2], partial(make, f"{number}/{shares}"))

    def drill(self, name: str) -> None:
        """NAME. That drill attacks once the repair of the next `loss` has begun."""
        words = (self.kit / "drill", name, "--outside", "--no-load", "--during-rack-loss")
        self._begin(self.it.control_machines[-1], lambda: self._attend("drill", *words))

    def finish(self, seconds: str) -> None:
        """SECONDS. Waits so long at most for the snapshots, the backup and the drill."""
        give_up = self.meet()[0] + int(seconds)
        for thread in self.begun:
            thread.join(max(0, give_up - time.time()))
        self.end("duty")
        for thread in self.begun:
            thread.join(1)
        self.meet(int(seconds) + 5)

    def _begin(self, machine: int, work: Callable[[], None]) -> None:
        if self.me == machine:
            self.begun.append(in_thread(work))

    def _attend(self, name: str, *argv: object) -> None:
        began = time.time()
        child = self.spawn(f"duty.{name}", *argv, f"--dir={self.bed}", "--json", piped=True)
        text = child.communicate()[0]
        self.note("duty", name=name, began=began, status=child.returncode, text=text[-3000:])

    def _run(self, *words: object) -> str:
        text, errors = output(self.program, *words)
        self.note("command", words=list(map(str, words[:2])), errors=errors)
        return text

    def _encryption(self) -> str:
        return f"--encrypt-to={self._run('key', 'identity', self.bed / 'identity').strip()}"

    def _enact(self, *change: object) -> None:
        file, bed = self.data / f"change-{change[0]}", self.bed
        self._run("draft", *change, f"--dir={bed}", f"--out={file}")
        for operator in ("operator1", "operator2"):
            self._run("sign", file, f"--charter={bed}/charter", f"--key={bed}/keys/{operator}.key")
        self._run("submit", file, f"--dir={bed}")
