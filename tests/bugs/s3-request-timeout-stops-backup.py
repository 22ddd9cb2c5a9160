"""One `400 RequestTimeout` from S3 stops a backup at once.

Promise: "A request that fails is repeated for two minutes" (docs/operate/backup.md).
Trigger: one upload of a part gets Amazon's answer to a body that stalled for some seconds. Its SDKs repeat that.
CONTROL=1: the same upload gets `503 SlowDown`.
"""

import kit_s3
from kit import Cluster, isolate, verdict
from kit_log import CONTROL
from kit_operators import fill

isolate()
answer, faults = kit_s3.answer, [(503, b"SlowDown") if CONTROL else (400, b"RequestTimeout")]


def answer_after_fault(method: str, name: str, query: dict[str, str], body: bytes) -> tuple[int, bytes]:
    if method == "PUT" and "parts/00000001" in name and faults:
        status, code = faults.pop()
        return status, b"<Error><Code>%s</Code></Error>" % code
    return answer(method, name, query, body)


kit_s3.answer = answer_after_fault
endpoint = kit_s3.serve(9900)
with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB") as c:
    fill(c.conn(), [(f"pay:{n}", n) for n in range(100)])
    done = c.cli("backup", "create", "--to", "s3://bucket/monday", "--endpoint", endpoint, env=kit_s3.KEYS)
    assert not faults
    verdict(done.returncode == 0, f"exit {done.returncode}: {(done.stderr or done.stdout).splitlines()[0]}")
