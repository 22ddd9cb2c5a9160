"""A range is not repaired when one voter dies while another has the range's rows on a bad sector.

Promise: a lost node is declared dead after `dead_after`, and repaired with no operator.
Trigger: that of bad-sector-blocks-repair.py, which asks only for the three ranges whose rows are sound.
Expected: all four are repaired.
Got: the fourth is not. A new copy needs two voters that agree on its image, and one of the two exits when it reads its rows.
CONTROL=1: the sector can be read again at the restart.
"""

import os
import runpy
from pathlib import Path

os.environ["RANGES"] = "4"
runpy.run_path(str(Path(__file__).with_name("bad-sector-blocks-repair.py")))
