"""No log line holds a secret. docs/trust/threat-model.md: an observer's key reads only the log, alerts and
status.

Trigger: a renewed TLS key is saved on one line, as `echo $KEY >tls.key` or a paste from a secrets store does,
and the router and the console get SIGHUP. Expected: the file is refused (or read), and the key appears
nowhere.
What happens: the refusal quotes the line, as a list of byte values. The whole private key is in the router's
log and the console's standard error, and the console posts it to its webhook. The router also sends it to the
approvers, so that `health` shows the first 85 or so characters to any observer, which is all of an Ed25519
key.
CONTROL=1 saves the key with its line breaks, but without its last line.
"""

import http.server
import re
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from kit import Cluster, isolate, until, verdict
from kit_tls import CONTROL, certify, install, serves_tls

isolate()

posts = []


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        posts.append(self.rfile.read(int(self.headers["content-length"])).decode())
        self.send_response(200)
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        pass


def readable(text: str) -> Any:
    """The text, with each list of byte values spelled out."""
    return text + "".join(
        bytes(int(it) & 255 for it in run.split(", ")).decode("latin-1")
        for run in re.findall(r"\d{1,3}(?:, \d{1,3}){20,}", text)
    )


with Cluster(nodes=3, racks=3, ranges=2) as c:
    hook = http.server.HTTPServer(("127.0.0.1", 0), Hook)
    threading.Thread(target=hook.serve_forever, daemon=True).start()
    (c.scratch / "hook").write_text(f"http://127.0.0.1:{hook.server_port}/")
    certify(c.scratch, "root", authority=True)
    install(c, *certify(c.scratch, "first", "root"))
    flags = ["--tls-certificate", "tls.crt", "--tls-key", "tls.key"]
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", *flags)
    until(lambda: serves_tls(c), 20, "the router with TLS")
    console = c.spawn(
        [c.bin / "countersign", "console", "--dir", c.dir, "--webhook-file", "hook", *flags],
        stdout=subprocess.DEVNULL,
        stderr=(c.scratch / "console.stderr").open("w"),
    )
    until(lambda: posts, 20, "the console's first call")

    certificate, key = certify(c.scratch, "second", "root", "ed25519")
    secret = key.splitlines()[1]
    install(c, certificate, "".join(key.splitlines(True)[:-1]) if CONTROL else " ".join(key.split()) + "\n")
    c.send(["router1"], signal.SIGHUP)
    console.send_signal(signal.SIGHUP)
    time.sleep(7)
    places = {
        "the router's log": Path(c.processes["router1"]["log"]).read_text(),
        "the console's log": (c.scratch / "console.stderr").read_text(),
        "`health`": c.cli("health").stdout,
        "`status --json`": c.cli("status", "--json").stdout,
        "the webhook": "".join(posts),
    }
    leaks = [place for place, text in places.items() if secret in readable(text)]
    verdict(not leaks, f"the whole private key is in {', '.join(leaks) or 'none of them'}")
