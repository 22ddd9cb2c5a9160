"""Plain `DEL`s of long keys use up the reserve of full disks, and the range stops.

Promise: on a nearly full disk "reads and plain deletes still work" (commands.md).
Trigger: that of idle-deletes-use-up-reserve.py, with eight clients that pipeline 500 `DEL`s of 4 KB keys.
Got: a disk runs out, and its node waits for space for good. It shows more often on a busy machine.
CONTROL=1 sends short keys.
"""

import os
import runpy
from pathlib import Path

import kit

os.environ.update(KEYS="1", VALUE="4000", DEPTH="500")
runpy.run_path(str(Path(kit.__file__).with_name("idle-deletes-use-up-reserve.py")))
