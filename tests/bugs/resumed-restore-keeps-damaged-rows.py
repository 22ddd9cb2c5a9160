"""A resumed restore keeps the rows that it loaded from a damaged download, and exits 0.

Promise: A restore with --digest gives exactly that backup, also when it is resumed, and refuses one that was
edited.
Trigger: the store gives one wrong byte, once, in the second reading of a part (the first is the restore's
check, the second its load). The restore stops, and says to go on with --resume. The store is sound again, and
the operator does so.
Expected: a restore that exits 0 leaves exactly the backup's keys. Happens: rows are loaded before their
part's hash is compared, and --resume does not erase them. It exits 0 with the right digest, and the cluster
serves a key that the backup never held. Whoever can write to the store can add any keys or ONCE ids so.
CONTROL=1: the second reading fails with no wrong byte (403), and the restore is resumed in the same way.
"""

import http.server
import os
import threading
from typing import Any

from kit import Cluster, isolate, verdict

isolate()

CONTROL = os.environ.get("CONTROL")
# One bit apart. The key repeats no other text, so compression leaves it as it is.
SOUND, DAMAGED = b"{VQXZ}", b"{WQXZ}"
with (
    Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as source,
    Cluster(nodes=3, racks=3, ranges=1, memory="128MiB", port=6500, base_port=7500) as target,
):
    wanted = {SOUND: b"1"} | {b"{acct:%04d}balance" % (2 * i): b"%d" % (1000 + i) for i in range(500)}
    # The first batch is then written before the part's end is read.
    wanted |= {b"{filler}%d" % i: b"x" * 600_000 for i in range(4)}
    assert set(source.conn().pipe([("SET", *pair) for pair in wanted.items()])) == {b"OK"}
    digest = source.ask("backup", "create", "--to", source.scratch / "monday", "--plain")["digest"]
    readings = []

    class Store(http.server.BaseHTTPRequestHandler):
        """Serves the backup's folder as s3://bucket/monday."""

        def log_message(self, *_: Any) -> None:
            pass

        def do_GET(self) -> None:
            body, status = (source.scratch / self.path.removeprefix("/bucket/")).read_bytes(), 200
            if "/parts/" in self.path:
                readings.append(self.path)
                if len(readings) == 2:
                    body, status = (b"", 403) if CONTROL else (body.replace(SOUND, DAMAGED), 200)
            self.send_response(status)
            for header in [
                ("Content-Length", str(len(body))),
                ("ETag", '"1"'),
                ("Last-Modified", "Mon, 04 Jan 2027 00:00:00 GMT"),
            ]:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", 9000), Store).serve_forever, daemon=True
    ).start()

    def restore(*more: object) -> Any:
        done = target.cli(
            "restore",
            "--from",
            "s3://bucket/monday",
            "--endpoint",
            "http://127.0.0.1:9000",
            "--digest",
            digest,
            *more,
            env={"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"},
            timeout=60,
        )
        print("restore", *more, "->", done.returncode, (done.stdout + done.stderr).strip().splitlines()[0])
        return done.returncode

    assert restore(), "the first restore met no damage"
    if restore("--resume"):  # Refusing to resume would be fine too.
        target.cli("restore", "--give-up")
        assert restore() == 0
    rows = target.conn()("RANGE", "", "", "LIMIT", 2000)
    got = dict(zip(rows[::2], rows[1::2]))
    wrong = sorted(set(got.items()) ^ set(wanted.items()))
    verdict(
        not wrong,
        f"the restore exited 0; the backup has {len(wanted)} keys and the cluster {len(got)}; they differ in {wrong}",
    )
