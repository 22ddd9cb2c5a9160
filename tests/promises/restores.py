"""Purges, and restores that are killed, of one span in a cluster that goes on serving."""

import itertools
import re
import subprocess
import time
from collections.abc import Iterator
from random import Random
from typing import Any

from tests.dev import PATIENCE_S, ClusterError

from .clients import Crew
from .record import Command, Record, Reply, error_of, is_unanswered
from .service import expecting
from .session import Session
from .testbed import Testbed

START, END = "{v", "{w"
TAGS = [f"{{v{number:04}}}" for number in range(4000)]
SPLIT_KEYS = [tag[:-1] for tag in TAGS[::125]]
SAMPLE = TAGS[::40]
VALUE = "x" * 4000
BATCH = 200


def _posting(tag: str) -> Command:
    return ["ONCE", "first", "ADJUST", tag + "balance", "7", "SET", tag + "record", VALUE]


def archive_reader(session: Session) -> Iterator[float]:
    while True:
        tags = session.random.sample(SAMPLE, 8)
        session.send(*(["EXISTS", tag + "balance", tag + "record"] for tag in tags))
        yield 0.01


CREW: Crew = [(archive_reader, number) for number in range(3)]


def _send(session: Session, commands: list[Command]) -> list[Reply]:
    batches = (commands[start : start + BATCH] for start in range(0, len(commands), BATCH))
    return list(itertools.chain.from_iterable(session.send(*batch) for batch in batches))


def _expect(bed: Testbed, session: Session, what: str, commands: list[Command], wanted: Reply) -> None:
    replies = _send(session, commands)
    if wrong := [it for it in zip(commands, replies, strict=True) if (error_of(it[1]) or it[1]) != wanted]:
        bed.events.add(
            "trouble", what=f"{what}: {len(wrong)} replies, such as {wrong[0][1]} to {wrong[0][0][:4]}"
        )


def _purge_while_a_node_fails(bed: Testbed, session: Session, node: str) -> None:
    start, deadline = START, time.monotonic() + PATIENCE_S
    with bed.killed(node):
        while (reply := session.send(["DELRANGE", start, END])[0]) != "OK":
            if not (is_unanswered(reply) or error_of(reply) == "PARTIAL") or time.monotonic() > deadline:
                raise ClusterError(f"DELRANGE got {reply}")
            if go_on := re.search('go on from "(.*)"', str(reply)):
                start = go_on[1]
    bed.wait_until_healthy()


def _kill_a_restore(bed: Testbed, session: Session, restore: list[str], after_s: float) -> None:
    argv = [str(bed.bin / "countersign"), *restore, "--parallel=1", f"--dir={bed.dir}"]
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        while error_of(session.send(["GET", TAGS[-1] + "balance"])[0]) != "TRYAGAINLATER":
            if process.poll() is not None:
                raise ClusterError(f"the restore ended with {process.returncode}, and no key was refused")
        time.sleep(after_s)
        process.kill()
    if process.returncode >= 0:
        raise ClusterError("the restore ended before it was killed")


def purge_and_restore(bed: Testbed, random: Random) -> None:
    session = Session("archive", bed.routers, bed.password, bed.dir.parent, 0)
    balances = [["GET", tag + "balance"] for tag in TAGS]
    postings = list(map(_posting, TAGS))

    def later(name: str) -> list[Command]:
        return [["ONCE", name, "DEL", tag + "nothing"] for tag in SAMPLE]

    def reuse(name: str) -> list[Command]:
        return [["ONCE", name, "DEL", tag + "other"] for tag in SAMPLE]

    def any_node() -> str:
        return str(random.choice(bed.ask("locate", random.choice(TAGS))["voters"]))

    def stays_closed(what: str) -> None:
        _expect(bed, session, what, [["GET", tag + "balance"] for tag in SAMPLE], "TRYAGAINLATER")
        _expect(bed, session, what, [["SET", tag + "balance", "1"] for tag in SAMPLE], "TRYAGAINLATER")
        if "restore-unfinished" not in str(bed.ask("health")):
            bed.events.add("trouble", what=f"{what}: health did not say restore-unfinished")

    _expect(bed, session, "loading", postings, 7)
    digest = bed.back_up()
    restore = ["restore", f"--from={bed.backup}", f"--digest={digest}", f"--prefix={START}"]
    for ending in ("give up", "resume"):
        print(f"{time.strftime('%X')} purge, kill a restore, and {ending}", flush=True)
        bed.events.add("fault", name=ending)
        _expect(bed, session, "writing after the backup", later(ending), 0)
        _purge_while_a_node_fails(bed, session, any_node())
        since = time.monotonic()
        _expect(bed, session, "after a purge", balances, None)
        _expect(bed, session, "a purge keeps ids", reuse("first"), "IDREUSED")
        bed.events.add("phase", name="empty", since=since)
        since = time.monotonic()
        with expecting(bed, "unbroken", "other keys, while a restore is killed"):
            _kill_a_restore(bed, session, restore, random.uniform(0.05, 0.25))
            time.sleep(2)
            stays_closed("after a restore was killed")
        with bed.killed(node := any_node()):
            bed.wipe_disk(node)
        bed.wait_until_healthy()
        with bed.killed(*bed.named(role="node")):
            pass
        bed.wait_until_healthy()
        stays_closed("after a lost disk and a crash of every node")
        bed.events.add("phase", name="empty", since=since)
        if ending == "give up":
            bed.run("restore", "--give-up")
            _expect(bed, session, "after giving up", balances, None)
            bed.events.add("phase", name="empty", since=since)
            _expect(bed, session, "giving up leaves no id", postings, 7)
        else:
            bed.run(*restore, "--resume")
            bed.events.add("phase", name="filling", since=since)
            _expect(bed, session, "the backup's ids are back", postings, 7)
        _expect(bed, session, f"later ids are gone, after {ending}", reuse(ending), 0)
        _expect(bed, session, f"balances after {ending}", balances, "7")
        _expect(
            bed, session, f"records after {ending}", [["STRLEN", it + "record"] for it in TAGS], len(VALUE)
        )
    session.close()
    records: Any = bed.ask("audit", "--list")["records"]
    if not any("purge" in it["action"] for it in records):
        bed.events.add("trouble", what="audit shows no purge")


def a_restore_shows_whole_or_not_at_all(record: Record) -> Iterator[str]:
    """No one sees half a tag, a key of an unfinished restore, or a gap once any restored key has shown."""
    reads = [each for each in record.exchanges if each.client.startswith(archive_reader.__name__)]
    yield from (f"half a tag: {each}" for each in reads if each.reply == 1)
    for phase in record.of("phase"):
        within = [each for each in reads if phase["since"] < each.sent and each.done < phase["at"]]
        shown = min((each.done for each in within if each.reply == 2), default=None)
        if shown and phase["name"] == "empty":
            yield f"a purged or unfinished key showed at {shown:.3f}"
        elif shown:
            yield from (f"a gap: {each}" for each in within if each.reply == 0 and each.sent > shown)
