"""As `crowded-log-gets-nolog`, with a third as many clients and MSETs of 300 keys, which are more than one lot of lines."""

import os
import runpy
from pathlib import Path

os.environ["KEYS"] = "300"
runpy.run_path(str(Path(__file__).with_name("crowded-log-gets-nolog.py")))
