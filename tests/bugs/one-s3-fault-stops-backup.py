"""One failed request stops a backup to S3, though the store is well before and after it.

Promise: Under two minutes of errors from S3 do not stop a backup. "A request that fails is repeated for two
minutes."
Trigger: each of three backups meets one broken connection: the reply that completes a multipart upload is
lost (any part over 8 MiB is such an upload, so nearly every full range); the reply that begins one breaks
off; the reply to a listing breaks off.
Expected: the request is repeated, and each backup exits 0 and verifies. Happens: each exits 1 at once. The
first is repeated, but takes NoSuchUpload for a failure although the object is stored. rclone's S3 server
answers as the small one here does, and gives the same results.
CONTROL=1: no connection breaks.
"""

import os

import kit_s3 as s3
from kit import Cluster, isolate, verdict

isolate()

CASES = {
    "complete": (lambda method, path: method == "POST" and "uploadId=" in path, "lose the reply"),
    "begin": (lambda method, path: method == "POST" and "?uploads" in path, "break the reply"),
    "list": (lambda method, path: "list-type" in path and "receipts" in path, "break the reply"),
}
armed = []
endpoint = s3.serve(
    9000, lambda method, path: armed.pop()[1] if armed and armed[0][0](method, path) else None
)
with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB") as c:
    client, stopped = c.conn(), []
    assert all(client("SET", f"k{number}", os.urandom(500_000)) == b"OK" for number in range(20))
    for name, case in CASES.items():
        armed[:] = [] if os.environ.get("CONTROL") else [case]
        for words in [("create", "--to"), ("verify",)]:
            done = c.cli(
                "backup", *words, f"s3://bucket/{name}", "--endpoint", endpoint, env=s3.KEYS, timeout=50
            )
            if done.returncode:
                stopped.append(name)
                print(name, "->", done.stderr[:400].strip())
                break
    verdict(not stopped, f"backups that one broken connection stopped: {stopped}")
