"""The times when this machine stood still, measured as in verify/testkit/src/standstills.rs."""

import os
import tempfile
import threading
import time

from kit import now

SLEEP, LAP = 0.02, 0.15


class Standstills:
    def __init__(self) -> None:
        self.due = now() + LAP
        self.late: list[tuple[float, float]] = []
        self.lock = threading.Lock()
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        with tempfile.TemporaryFile() as file:
            while True:
                time.sleep(SLEEP)
                os.pwrite(file.fileno(), b"0", 0)
                os.fdatasync(file.fileno())
                with self.lock:
                    if now() > self.due:
                        self.late.append((self.due, now()))
                    self.due = now() + LAP

    def since(self, start: float) -> float:
        """The seconds for which it has stood still since then."""
        with self.lock:
            return sum(max(0, end - max(due, start)) for due, end in [*self.late, (self.due, now())])
