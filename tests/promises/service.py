"""Spans of time in which the probes must be served, or must not be, and their judge."""

import contextlib
import os
import time
from collections import Counter
from collections.abc import Iterator

from .record import Event, Exchange, Record, error_of
from .rising import PROBE_KINDS
from .testbed import Testbed

SERVED_WITHIN_S = 2.0


@contextlib.contextmanager
def expecting(bed: Testbed, kind: str, name: str) -> Iterator[None]:
    """`kind` is `unbroken`, `resumed` if requests from before may fail, or `refused`."""
    since = time.monotonic()
    yield
    bed.events.add("window", expect=kind, name=name, since=since, load=os.getloadavg()[0])


def _probes(record: Record, window: Event) -> list[Exchange]:
    probes = (each for each in record.exchanges if each.client.startswith("probe"))
    return [each for each in probes if window["since"] < each.done and each.sent < window["at"]]


def _wait_s(each: Exchange, window: Event) -> float:
    return each.done - max(each.sent, float(window["since"]))


def no_request_fails_or_waits_2_s(record: Record) -> Iterator[str]:
    for window in record.of("window"):
        if window["expect"] == "refused":
            continue
        probes = _probes(record, window)
        bad = [
            each
            for each in probes
            if _wait_s(each, window) >= SERVED_WITHIN_S
            or (error_of(each.reply) and (window["expect"] == "unbroken" or each.sent > window["since"]))
        ]
        if bad:
            first = min(bad, key=lambda each: (not error_of(each.reply), each.sent))
            yield f"{window['name']}, from {window['since']:.2f}: {len(bad)} requests, such as {first}"
        if missing := set(PROBE_KINDS) - {each.command[0] for each in probes if not error_of(each.reply)}:
            yield f"{window['name']}: no {missing} was answered"


def an_unproved_disk_is_not_believed(record: Record) -> Iterator[str]:
    for window in record.of("window"):
        if window["expect"] == "refused":
            within = [
                it for it in _probes(record, window) if window["since"] < it.sent < it.done < window["at"]
            ]
            if served := [each for each in within if not error_of(each.reply)]:
                yield f"{window['name']}: {len(served)} were served, such as {served[0]}"
            if not within:
                yield f"{window['name']}: nothing was tried"


def a_repair_takes_one_transfer(record: Record) -> Iterator[str]:
    for repair in record.of("repair"):
        images = (it for it in record.of("image") if repair["since_ms"] < it["begun_ms"] < repair["unix_ms"])
        counts = Counter((it["node"], it["range"]) for it in images)
        yield from (f"{copy} began {count} images" for copy, count in counts.items() if count > 1)
        if not counts:
            yield f"no image was logged in {repair}"


def waits(record: Record) -> Iterator[str]:
    for window in record.of("window"):
        probes = _probes(record, window)
        longest = ", ".join(
            f"{kind} {max((_wait_s(it, window) for it in probes if it.command[0] == kind), default=0):.2f} s"
            for kind in PROBE_KINDS
        )
        failed = sum(bool(error_of(each.reply)) for each in probes)
        name, load = window["name"], window["load"]
        yield f"{name}: {failed} of {len(probes)} failed; longest {longest}; load {load:.0f}"
