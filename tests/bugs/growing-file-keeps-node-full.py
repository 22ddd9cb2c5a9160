"""Full nodes free nothing after another file has also taken the space that they had kept for merging.

Promise: CHANGELOG.md: "A full node frees its space once keys are deleted".
Trigger: as in full-node-stays-full, but the other file grows on into what the nodes give up.
Expected: each node has 20 MiB free within 30 s of the deletes.
Happens: what is left is kept for logging deletes, so no merge may write a row.
CONTROL=1: no other file. ALL=1 deletes every key.
"""

import os
import runpy
from pathlib import Path

if not os.environ.get("CONTROL"):
    os.environ["GROWS"] = "1"
runpy.run_path(str(Path(__file__).with_name("full-node-stays-full.py")))
