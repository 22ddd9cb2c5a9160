"""Certificates, a router with TLS, and a TLS client."""

import os
import signal
import ssl
import subprocess
from pathlib import Path

from kit import Cluster, Conn, until

CONTROL = bool(os.environ.get("CONTROL"))
KINDS = {
    "ec": ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"],
    "ed25519": ["-newkey", "ed25519"],
    "rsa2048": ["-newkey", "rsa:2048"],
    "rsa4096": ["-newkey", "rsa:4096"],
}


def certify(
    folder: Path, name: str, issuer: str | None = None, kind: str = "ec", authority: bool = False
) -> tuple[str, str]:
    """Makes NAME.crt and NAME.key, and returns their texts."""
    more = ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
    more += (
        ["-addext", "keyUsage=keyCertSign"]
        if authority
        else ["-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1"]
    )
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            *KINDS[kind],
            "-nodes",
            "-subj",
            f"/CN={name}",
            "-days",
            "90",
            *more,
            "-keyout",
            f"{name}.key",
            "-out",
            f"{name}.crt",
        ],
        cwd=folder,
        check=True,
        capture_output=True,
    )
    return (folder / f"{name}.crt").read_text(), (folder / f"{name}.key").read_text()


def install(c: Cluster, certificate: str, key: str) -> None:
    for name, text in (("tls.crt", certificate), ("tls.key", key)):
        (c.scratch / name).write_text(text)
        (c.scratch / name).chmod(0o600)


def tls_flags(c: Cluster) -> list[object]:
    return ["--tls-certificate", c.scratch / "tls.crt", "--tls-key", c.scratch / "tls.key"]


def tls_conn(c: Cluster, *login: object, router: int = 0, timeout: float = 10) -> Conn:
    conn = Conn(c.routers[router], timeout=timeout)
    conn.input.close()
    conn.socket = ssl.create_default_context(cafile=c.scratch / "root.crt").wrap_socket(
        conn.socket, server_hostname="127.0.0.1"
    )
    conn.input = conn.socket.makefile("rb")
    if (reply := conn("AUTH", *(login or [c.password]))) != b"OK":
        raise ConnectionError(reply)
    return conn


def serves_tls(c: Cluster) -> bool:
    try:
        return bool(tls_conn(c)("SET", "probe", 1) == b"OK")
    except OSError:
        return False


def restart_with_tls(c: Cluster, *more: object) -> None:
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", *tls_flags(c), *more)
    until(lambda: serves_tls(c), 20, "the router with TLS")
