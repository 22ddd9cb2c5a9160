"""Promise: `status` shows what each process runs, and `roll`, which restarts feeders too, counts the versions at its end.

Neither has any feeder's version, so operators cannot see one that an upgrade has missed.

CONTROL=1 looks for a router's version.
"""

import os
import time
from typing import Any

from kit import Cluster, isolate, verdict
from kit_feed import archive_all

isolate()
NAME = "router1" if os.environ.get("CONTROL") else "feeder1"


def has_version(part: Any) -> bool:
    if isinstance(part, dict):
        return bool(part.get("name") == NAME and part.get("version")) or has_version(list(part.values()))
    return isinstance(part, list) and any(map(has_version, part))


with Cluster(nodes=3, racks=3, feeders=1) as c:
    archive_all(c)
    time.sleep(3)
    is_shown = has_version(c.ask("status"))
    verdict(is_shown, f"status {'shows' if is_shown else 'omits'} what {NAME} runs")
