"""As `upgrade-laggard-waits`, but the node that 0.3.0 stopped first starts twice before it has caught up.

Only its first start takes a time from one holder, so its ranges wait for the third voter or for operators.
"""

import os
import runpy
from pathlib import Path

os.environ["TWICE"] = "1"
runpy.run_path(str(Path(__file__).with_name("upgrade-laggard-waits.py")))
