"""A rebuild takes a half-installed image for a whole copy, so clients see half of one MSET.

Promise: MSET, ADJUST and transactions are atomic within a tag. A rebuild may lose "writes that had reached
only the two lost copies". It may not make a state that never was.
Trigger: a node returns from maintenance so far behind that it takes an image. While it does, the range's
other two nodes are lost. Operators rebuild as the guide says.
Expected: each tag shows one MSET whole, be it an old one. Or the draft refuses or warns, as the survivor has
no usable copy.
What happens: the new range has the image's rows up to some key, and the old copy's rows beyond it. The tag at
that key mixes two MSETs. The proposal gives only its usual warning, and `wait` and `status` call the range
whole.
CONTROL=1: the image has ended before the loss.
"""

import os
import signal
import time
from pathlib import Path
from typing import Any

from kit import Cluster, isolate, until, verdict
from kit_operators import must, patiently, waits

isolate()

with Cluster(
    nodes=6,
    racks=6,
    ranges=1,
    dead_after="3s",
    range_bytes="8MiB",
    balance_moves_per_minute=0,
    memory="128MiB",
) as c:
    conn, tags = c.conn(), [[f"{{acct:{tag}}}{row:03}" for row in range(251)] for tag in range(3)]

    def set_all(letter: Any) -> None:
        for keys in tags:
            assert patiently(c, 20, "MSET", *(word for key in keys for word in (key, letter * 4000))) == b"OK"

    set_all("a")
    held, *lost = c.ask("locate", "x")["voters"]
    c.enact("hold", held, "--for", "1h")
    c.enact(
        "limits",
        "--repair-bytes-per-s",
        "200KiB",
        allow=["repair_bytes_per_s", "repair-bytes-per-s", "limits"],
    )  # As slow as a large range.
    c.stop([held], signal.SIGTERM)
    for letter in "bcdefghijklmnopqrstuvwxyz":
        set_all(letter)
    c.start(held)
    event = "image taken" if os.environ.get("CONTROL") else "image begun"
    until(lambda: event in Path(c.processes[held]["log"]).read_text(), 60, event)
    time.sleep(2)
    c.stop(lost)
    must(waits(c, 30, "--dead", *lost))
    c.enact("limits", "--repair-bytes-per-s", "200MiB")
    if (tried := c.cli("draft", "rebuild", *lost)).returncode:
        verdict(not os.environ.get("CONTROL"), f"the draft refuses: {tried.stderr}")
    c.enact("rebuild", *lost)
    must(waits(c, 60))
    seen = [[chr(value[0]) if value else None for value in patiently(c, 10, "MGET", *keys)] for keys in tags]
    counts = [{letter: rows.count(letter) for letter in set(rows)} for rows in seen]
    verdict(
        all(len(count) == 1 for count in counts),
        f"each MSET gave one letter to all 251 keys of a tag; the tags now hold {counts}",
    )
