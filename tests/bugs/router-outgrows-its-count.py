"""As `repeated-gets-outgrow-router`, but the router may take only its 512 MiB of buffers, and 128 MiB for all else."""

import os
import runpy
from pathlib import Path

os.environ["MOST_MIB"] = "640"
runpy.run_path(str(Path(__file__).with_name("repeated-gets-outgrow-router.py")))
