"""A settlement account that takes thousands of postings a second, for years.

One tag would be full within hours. So the account is a series of books, one for each minute, and each a tag:

    {bank@0029000000}:balance     the sum of the postings that are dated in that minute
    {bank@0029000000}:record:ID   one for each of them
    {bank@0029000000}:state       absent while the book is open, then "closed", then "purged". Never deleted
    {bank}:opened                 the minute of the first book
    {bank}:next                   the minute of the first book that has not been carried forward
    {bank}:carried                the sum of the books before that

A posting's date comes with it, like its id, and never from the clock of whoever sends it. So a repeat goes to
the same book however late it comes. Every call may be repeated. The account has no floor.
"""

import contextlib
from collections.abc import Iterator

import redis

from ledger import IdReusedError, Record, Routers

BOOK_S = 60


class TooLateError(Exception):
    """Its book is closed and lacks it, for good. Store a new date with the posting, and then send that."""


class PurgedError(Exception):
    """Its book has been purged, so only the archive knows whether it was posted. Nothing was written."""


class SettlementAccount:
    """Use one for each thread. Dates are in Unix seconds."""

    def __init__(self, routers: Routers, name: str, opened_s: float) -> None:
        """Opens the account as of `opened_s`, unless it is open already."""
        if "}" in name or "@" in name:
            raise ValueError(f"a settlement account's name cannot hold a closing brace or an @: {name!r}")
        self._routers, self._name, self._tag = routers, name, f"{{{name}}}:"
        routers.call("MSETNX", self._tag + "opened", _minute(opened_s), self._tag + "next", _minute(opened_s))
        self._first = int(routers.call("GET", self._tag + "opened"))

    def post(self, posting_id: str, dated_s: float, record: Record) -> None:
        if _minute(dated_s) < self._first:
            raise ValueError(f"{posting_id!r} is dated before {self._name} was opened")
        book = self._book(_minute(dated_s))
        key, state = f"{book}record:{posting_id}", book + "state"
        changes = ("ADJUST", book + "balance", record.cents, "SET", key, record.encode())
        with _unless_decided():
            self._routers.call("ONCE", posting_id, "ATOMIC", "ABSENT", state, "ABSENT", key, *changes)
            return
        stored, found_state = self._routers.call("MGET", key, state)
        if stored is None and found_state is not None:
            raise (PurgedError if found_state == b"purged" else TooLateError)(posting_id)
        if stored is None or Record.decode(stored) != record:
            raise IdReusedError(f"{self._name} has another posting named {posting_id!r}")

    def balance(self, through_s: float) -> int:
        """The sum of the closed books, and of the open ones up to that of `through_s`."""
        minute, carried = self._carried()
        keys = [self._book(it) + "balance" for it in range(minute, _minute(through_s) + 1)]
        pages = (self._routers.call("MGET", *keys[at : at + 1000]) for at in range(0, len(keys), 1000))
        return carried + sum(int(cents or 0) for page in pages for cents in page)

    def close_books(self, before_s: float) -> None:
        """Closes every book that ends by then, and carries its balance forward, exactly once."""
        while (minute := self._carried()[0]) < _minute(before_s):
            book, next_key = self._book(minute), self._tag + "next"
            self._routers.call("SET", book + "state", "closed", "NX")
            cents = int(self._routers.call("GET", book + "balance") or 0)
            carry = ("ADJUST", self._tag + "carried", cents, "SET", next_key, minute + 1)
            with _unless_decided():
                self._routers.call("ATOMIC", "EQUALS", next_key, minute, *carry)

    def records(self, dated_s: float) -> dict[str, Record]:
        """All of one book's. Those of a closed book are final, and can be archived."""
        pairs = self._routers.pairs(self._book(_minute(dated_s)) + "record:")
        return {posting_id: Record.decode(stored) for posting_id, stored in pairs}

    def purge_book(self, dated_s: float) -> None:
        """Deletes a closed book's records, once you have archived them. The user needs --delete-spans."""
        if not self._first <= _minute(dated_s) < self._carried()[0]:
            raise ValueError("only a book that has been carried forward can be purged")
        book = self._book(_minute(dated_s))
        # This comes first, or a repeat that finds no record would be told that it was never posted.
        self._routers.call("SET", book + "state", "purged")
        self._routers.call("DELRANGE", book + "record:", book + "record;")

    def _carried(self) -> tuple[int, int]:
        minute, cents = self._routers.call("MGET", self._tag + "next", self._tag + "carried")
        return int(minute), int(cents or 0)

    def _book(self, minute: int) -> str:
        return f"{{{self._name}@{minute:010d}}}:"


def _minute(date_s: float) -> int:
    return int(date_s // BOOK_S)


@contextlib.contextmanager
def _unless_decided() -> Iterator[None]:
    """Passes over the errors that say that another command came first."""
    try:
        yield
    except redis.ResponseError as error:
        if not str(error).startswith(("CONDITION", "IDREUSED")):
            raise
