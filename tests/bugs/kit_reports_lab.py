"""A feeder with a date of its own, and a reader of the feed."""

import datetime
import signal
from collections.abc import Callable

import kit
from kit import Cluster, Conn, Err, until
from kit_faults import movable_date
from kit_feed import feed_address


def date(seconds_ago: float = 0) -> str:
    """As the manual's `date -u +%FT%T.%3NZ`."""
    moment = datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=seconds_ago)
    return moment.isoformat(timespec="milliseconds")


def start_feeder(c: Cluster, **options: object) -> None:
    def listens() -> bool:
        try:
            Conn(feed_address(c), c.password).close()
        except OSError:
            return False
        return True

    c.start("feeder1", **options)
    until(listens, 30, "the feeder")


def feeder_with_own_date(c: Cluster) -> Callable[[int], None]:
    """Restarts the feeder. Returns a function that puts its date so many seconds ahead of all others."""
    environment, shift = movable_date(c.scratch / "date-offset")
    c.stop(["feeder1"], signal.SIGTERM)
    start_feeder(c, env=environment)
    return shift


def back_up(c: Cluster) -> tuple[object, ...]:
    """Returns the options for `restore --until`."""
    place = c.scratch / "monday"
    digest = c.ask("backup", "create", "--to", place)["digest"]
    signer = c.cli("key", "show", c.dir / "keys/feeder1.key", check=True).stdout.strip()
    return ("--from", place, "--digest", digest, "--feed", c.dir / "feed", "--feed-signed-by", signer)


def read_through(c: Cluster, key: bytes) -> tuple[set[bytes | None], list[Err], bytes]:
    """Reads the feed until it has that key. Returns records' first keys, each FEEDGONE, and the last id."""
    reader, keys, gaps, last = Conn(feed_address(c), c.password), set(), [], b"0"
    deadline = kit.now() + 90
    while key not in keys:
        assert kit.now() < deadline, "the feed stands still"
        reply = reader("XREAD", "BLOCK", 1000, "STREAMS", "feed:", last)
        if isinstance(reply, Err):
            assert reply.startswith("FEEDGONE"), reply
            gaps.append(reply)
            last = reply.split()[-1].encode()
        elif reply:
            last = reply[0][1][-1][0]
            for _, fields in reply[0][1]:
                keys.add(dict(zip(fields[::2], fields[1::2])).get(b"key1"))
    return keys, gaps, last
