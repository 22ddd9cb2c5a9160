"""What the scripts about restores and standbys share."""

import asyncio
import contextlib
import datetime
import multiprocessing
import signal
import time
from collections.abc import Callable
from typing import Any

from kit import Cluster, Err, now, until
from kit_faults import movable_date


def stamp(unix: float | None = None) -> str:
    """A time as `--after` and `--until` take it."""
    moment = datetime.datetime.fromtimestamp(time.time() if unix is None else unix, datetime.UTC)
    return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def dump(c: Cluster, start: bytes = b"", end: bytes = b"", seconds: float = 60) -> dict[bytes, bytes]:
    """Every key of a span, with its value. Nothing may write meanwhile."""
    conn, found, deadline, limit = c.conn(), {}, now() + seconds, 1000
    while True:
        page = conn("RANGE", start, end, "LIMIT", limit)
        if isinstance(page, Err):
            assert now() < deadline, page
            limit = max(1, limit // 4) if "too large" in page else limit
            time.sleep(0.1)
            continue
        found.update(zip(page[::2], page[1::2]))
        if len(page) < 2 * limit:
            conn.close()
            return found
        start = page[-2] + b"\0"


def differences(one: dict[bytes, bytes], other: dict[bytes, bytes]) -> list[tuple[object, ...]]:
    short = lambda value: value and value[:24]
    keys = sorted(key for key in one.keys() | other.keys() if one.get(key) != other.get(key))
    return [(key[:40], short(one.get(key)), short(other.get(key))) for key in keys]


def feed_options(source: Cluster) -> tuple[object, ...]:
    signer = source.cli("key", "show", source.dir / "keys/feeder1.key", check=True).stdout.strip()
    return ("--feed", source.dir / "feed", "--feed-signed-by", signer)


def delay_links(c: Cluster) -> Any:
    """Puts a proxy before every node. Set the result's `value` to the seconds by which they delay each direction."""
    delay, nodes = multiprocessing.Value("d", 0.0, lock=False), c.named(role="node")
    ports = [int(c.processes[node]["address"].rsplit(":", 1)[1]) for node in nodes]

    async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        loop, due = asyncio.get_running_loop(), 0.0
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                due = max(due + 1e-6, loop.time() + delay.value)
                loop.call_at(due, lambda data: writer.is_closing() or writer.write(data), data)
        loop.call_at(due + 1e-6, writer.close)

    async def link(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            inner = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] + 2000)
        except OSError:
            return writer.close()
        await asyncio.gather(pump(reader, inner[1]), pump(inner[0], writer))

    async def serve(port: int) -> None:
        await (await asyncio.start_server(link, "127.0.0.1", port)).serve_forever()

    for node, port in zip(nodes, ports):
        c.stop([node], signal.SIGTERM)
        multiprocessing.Process(target=lambda port=port: asyncio.run(serve(port)), daemon=True).start()
        argv = c.processes[node]["argv"]
        argv[argv.index("--listen") + 1] = f"127.0.0.1:{port + 2000}"
        c.start(node)
        time.sleep(1.5)
    until(lambda: c.conn()("SET", "linked", 1) == b"OK", 20, "a write through the proxies")
    return delay


def control_date(c: Cluster, name: str) -> Callable[[int], None]:
    """Restarts a process, and returns a function that puts its date so many seconds ahead of the true one."""
    environment, shift = movable_date(c.scratch / "offset")
    c.stop([name])
    c.start(name, env=environment)
    return shift


def await_beat(c: Cluster) -> None:
    """Writes a key, and returns as soon as the archive has another beat."""
    beats = lambda: sum(path.is_file() and path.name.isdigit() for path in (c.dir / "feed/beats").rglob("*"))
    before = beats()
    assert not isinstance(c.conn()("INCR", "beats"), Err)
    until(lambda: beats() > before, 30, "a beat")
