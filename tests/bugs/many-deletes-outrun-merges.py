"""Enough large deletes that free nothing use up the reserve of full disks, and the range stops.

Promise: on a nearly full disk "reads and plain deletes still work" (commands.md).
Trigger: that of idle-deletes-use-up-reserve.py, with 32 clients.
Got: the log and the checkpoints of its entries grow faster than merges drop those. A disk runs out, and its node waits for space.
CONTROL=1 sends `DEL key`.
"""

import os
import runpy
from pathlib import Path

os.environ["CLIENTS"] = "32"
runpy.run_path(str(Path(__file__).with_name("idle-deletes-use-up-reserve.py")))
