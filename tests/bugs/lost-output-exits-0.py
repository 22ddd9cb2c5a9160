"""A failed command exits 1.

Trigger: `countersign user password NAME >file`, as in the guide, where the file's disk is full. The new
password is printed only this once.
Expected: exit 1, so that a script joined with && stops. What happens: exit 0 and an empty file. The old
password is void, and no one has the new.
CONTROL=1 leaves room on the disk.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from kit import BIN, isolate, verdict

isolate()

with tempfile.TemporaryDirectory() as folder:
    users, disk = Path(folder, "users.toml"), Path(folder, "disk")
    user = lambda *words, **options: subprocess.run(
        [BIN / "countersign", "user", "--users", users, *words], stderr=subprocess.DEVNULL, **options
    )
    user("add", "payments", stdout=subprocess.DEVNULL, check=True)
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "none", disk], check=True)
    if not os.environ.get("CONTROL"):
        (disk / "other").write_bytes(bytes(64 << 10))
    with (disk / "password").open("w") as out:
        status = user("password", "payments", stdout=out).returncode
    saved = (disk / "password").stat().st_size
    subprocess.run(["umount", disk], check=True)
verdict(status != 0 or saved > 0, f"exit {status}, with {saved} bytes of the password saved")
