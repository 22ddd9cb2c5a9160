"""Once a feeder has been retired, the feed can never be turned off.

Promise: nodes keep records only while the charter lists a feeder (docs/operate/feed.md), and `draft retire` takes a
process out for good.
Trigger: operators give up the feed by retiring its only feeder. Retiring or replacing any feeder does the same later.
Expected: the feed goes off, or `draft feeders --remove` turns it off, or the retirement is refused.
Happens: the retired reader stays among the feeders, and `draft feeders --remove` refuses its name. So for ever nodes keep
the records of all writes and raise `feed-stalled`, and `health` warns.
CONTROL=1: it is removed from the feeders first.
"""

import os
import time

import kit_feed_lab as lab
from kit import Cluster, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    lab.enrol(c, "f1")
    feeder = lab.run(c, "f1", *lab.listen(c, 7100))
    lab.Follower(c, 7100)
    feeder.terminate()
    feeder.wait()

    inventory, remove = c.scratch / "inventory.toml", ("feeders", "--remove", "f1")
    for change in [
        *[remove] * bool(os.environ.get("CONTROL")),
        ("retire", "f1"),
        remove,
        ("apply", inventory),
    ]:
        inventory.write_text(c.cli("charter", "--inventory", check=True).stdout)
        try:
            c.enact(*change)
        except RuntimeError as error:
            print(*change[:1], str(error).strip())
    time.sleep(36)
    keeping = [it["name"] for it in c.ask("status")["nodes"] if it["stats"]["feed_lag_ms"] is not None]
    alerts = sorted({it["kind"] for it in c.ask("alerts")})
    verdict(
        not keeping,
        f"the feed is on at {keeping}; alerts {alerts}; `health` exits {c.cli('health').returncode}",
    )
