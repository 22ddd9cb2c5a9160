"""A feeder with another --to makes the real archive lose records with no gap: its mark lies, and it verifies.

Promise: every write that was acknowledged before a mark's time comes before that mark. Missing records give FEEDGONE
and fail `feed verify` (docs/operate/feed.md). That is what happens if another archive takes the records between beats.
Trigger: the feeder works through a backlog. A new spare runs for a few seconds on a host where the archive is not
mounted, or with another --to, and so begins an archive of its own.
Expected: the real archive has every write, or a gap. Or the spare is refused.
Happens: it lacks the rest of the beat, with no gap, no error and no alert. Nodes drop their rows on the spare's word,
and go on answering the feeder's next pages under the same tenure, as if there were no more.
CONTROL=1: the spare is not started.
"""

import os
import time

import kit_feed_lab as lab
from kit import Cluster, isolate, until, verdict

isolate()

WRITES = 1_500
with Cluster(nodes=3, racks=3, ranges=4) as c:
    client, place = c.conn(), lab.s3(c, 7200)
    link = lab.link(7201, 7200, bytes_per_s=5e6)
    lab.enrol(c, "f1", "spare")
    feeder = lab.run(c, "f1", *lab.listen(c, 7100), *link, to=place)
    follower = lab.Follower(c, 7100)

    feeder.terminate()
    feeder.wait()
    keys = [f"payment:{number}" for number in range(WRITES)]
    for key in keys:
        assert client("SET", key, os.urandom(150_000)) == b"OK"
    lab.run(c, "f1", *lab.listen(c, 7100), *link, to=place)
    until((c.scratch / "s3/bucket/feed/pieces").exists, 60, "the backlog's first piece")
    if not os.environ.get("CONTROL"):
        spare = lab.run(c, "spare", to=c.scratch / "not-mounted")
        time.sleep(4)
        spare.terminate()
        spare.wait()

    marks = len(follower.marks)
    until(
        lambda: follower.poll() and (follower.records or follower.gone) and len(follower.marks) > marks,
        100,
        "the beat",
    )
    time.sleep(5)
    assert client("SET", "after", 1) == b"OK"
    until(lambda: follower.has("after"), 60, "the feed goes on")
    missing = sum(key.encode() not in follower.keys for key in keys)
    done = c.cli("feed", "verify", place, *link)
    print(done.stdout, "alerts:", c.cli("alerts").stdout)
    verdict(
        not missing or (follower.gone and done.returncode),
        f"the feed lacks {missing} of {WRITES} acknowledged writes; FEEDGONE came {len(follower.gone)} times; "
        f"`feed verify` exits {done.returncode}",
    )
