"""A small ledger on Countersign, with stock redis-py.

    python3 examples/ledger/ledger.py DIR      # DIR is the folder of a running `countersign dev`

Each account is one tag, so its keys change together:

    {alice}:balance        cents
    {alice}:record:ID      one settlement record for each posting
    {alice}:outbox:ID      a transfer that has left this account and may not have arrived
    account:alice          lists the account, and names its balance

Every posting runs under ONCE with an id that the caller chose before the first attempt. So any call here may
be repeated, by redis-py, by this module or by a restarted program, and money still moves once.
"""

import json
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, Self

import redis

PAGE_PAIRS = 1000
RETRY_PAUSE_S = 0.05
GIVE_UP_AFTER_S = 120.0


class InsufficientFundsError(Exception):
    """The posting was refused and wrote nothing. The same id will be refused again, even after a deposit."""


@dataclass(frozen=True)
class Record:
    cents: int
    """Negative for a debit."""
    counterparty: str

    def encode(self) -> str:
        return json.dumps(asdict(self))

    @classmethod
    def decode(cls, stored: bytes) -> Self:
        return cls(**json.loads(stored))


class Ledger:
    """Use one for each thread."""

    def __init__(self, routers: Sequence[str], password: str) -> None:
        addresses = [router.rpartition(":") for router in routers]
        self._clients = [redis.Redis(host, int(port), password=password) for host, _, port in addresses]

    def open_account(self, account: str, cents: int) -> None:
        _check_positive(cents)
        self._call("SET", f"account:{account}", _key(account, "balance"))
        self._post("opening", account, Record(cents, "opening deposit"))

    def debit(self, posting_id: str, account: str, cents: int, payee: str) -> int:
        """Takes money out and writes its settlement record in one step. Returns the new balance."""
        _check_positive(cents)
        return self._post(f"debit:{posting_id}", account, Record(-cents, payee))

    def transfer(self, transfer_id: str, source: str, target: str, cents: int) -> None:
        """Moves money between accounts. The id must be unique among all accounts' transfers."""
        self.begin_transfer(transfer_id, source, target, cents)
        self._deliver(transfer_id, source, Record(-cents, target))

    def begin_transfer(self, transfer_id: str, source: str, target: str, cents: int) -> None:
        """The first leg. Two accounts cannot change in one step, so the debit also notes what is owed."""
        _check_positive(cents)
        if not self._call("EXISTS", f"account:{target}"):
            raise KeyError(f"there is no account {target!r}")
        debit = Record(-cents, target)
        outbox = _key(source, f"outbox:{transfer_id}")
        self._post(f"out:{transfer_id}", source, debit, "SET", outbox, debit.encode())

    def recover(self) -> int:
        """Finishes the transfers that a crash left between their legs, and returns how many there were.

        It is safe beside live traffic. Run it at start and every few minutes: a leg that is repeated after
        its id has expired (72 hours by default) would be posted again.
        """
        finished = 0
        for account in self.accounts():
            for transfer_id, stored in self._list(_key(account, "outbox:")):
                self._deliver(transfer_id, account, Record.decode(stored))
                finished += 1
        return finished

    def accounts(self) -> list[str]:
        return [account for account, _ in self._list("account:")]

    def balance(self, account: str) -> int:
        return int(self._call("GET", _key(account, "balance")) or 0)

    def records(self, account: str) -> dict[str, Record]:
        return {name: Record.decode(stored) for name, stored in self._list(_key(account, "record:"))}

    def reconcile(self) -> int:
        """Checks each balance against its records and returns their total. Run it while nothing posts."""
        self.recover()
        total = 0
        for account in self.accounts():
            balance = self.balance(account)
            recorded = sum(record.cents for record in self.records(account).values())
            if balance != recorded:
                raise ValueError(f"{account} has a balance of {balance}, but records that sum to {recorded}")
            total += balance
        return total

    def _deliver(self, transfer_id: str, source: str, debit: Record) -> None:
        """The second leg. The note is removed last, so a crash anywhere here leaves it to be tried again."""
        self._post(f"in:{transfer_id}", debit.counterparty, Record(-debit.cents, source))
        self._call("DEL", _key(source, f"outbox:{transfer_id}"))

    def _post(self, once_id: str, account: str, record: Record, *more: str) -> int:
        adjust = ("ADJUST", _key(account, "balance"), record.cents, "MIN", 0)
        write_record = ("SET", _key(account, f"record:{once_id}"), record.encode())
        try:
            return int(self._call("ONCE", once_id, *adjust, *write_record, *more))
        except redis.ResponseError as error:
            if str(error).startswith("BELOWFLOOR"):
                raise InsufficientFundsError(f"{account} cannot pay {-record.cents} cents") from error
            raise

    def _list(self, prefix: str) -> Iterator[tuple[str, bytes]]:
        """Pages through the keys under a prefix. Yields the rest of each key, and its value."""
        start = prefix.encode()
        end = start + b"\xff"  # UTF-8 never holds this byte.
        while True:
            page = self._call("RANGE", start, end, "LIMIT", PAGE_PAIRS)
            for key, value in zip(page[::2], page[1::2], strict=True):
                yield key.decode().removeprefix(prefix), value
            if len(page) < 2 * PAGE_PAIRS:
                return
            start = page[-2] + b"\0"

    def _call(self, *command: str | bytes | int) -> Any:
        """Repeats a command, on each router in turn, until it has a definite answer."""
        deadline = time.monotonic() + GIVE_UP_AFTER_S
        while True:
            try:
                return self._clients[0].execute_command(*command)  # type: ignore[no-untyped-call]
            except redis.RedisError as error:
                if not _is_passing(error) or time.monotonic() > deadline:
                    raise
            self._clients.append(self._clients.pop(0))
            time.sleep(RETRY_PAUSE_S)


def _is_passing(error: redis.RedisError) -> bool:
    if isinstance(error, redis.AuthenticationError):
        return False
    passing = (redis.ConnectionError, redis.TimeoutError, redis.exceptions.TryAgainError)
    return isinstance(error, passing) or str(error).startswith(("TRYAGAIN", "UNKNOWN"))


def _key(account: str, name: str) -> str:
    if "}" in account:
        raise ValueError(f"an account's name cannot hold a closing brace, as {account!r} does")
    return f"{{{account}}}:{name}"


def _check_positive(cents: int) -> None:
    if cents <= 0:
        raise ValueError(f"an amount must be positive, not {cents}")


def main(folder: Path) -> None:
    """Its ids are fixed, so a second run moves no more money."""
    cluster = json.loads((folder / "cluster.json").read_text())
    ledger = Ledger(cluster["routers"], cluster["password"])
    ledger.open_account("alice", 10_000)
    ledger.open_account("bob", 500)

    for attempt in ("debit", "the same debit, resent"):
        print(f"{attempt}: alice is left with {ledger.debit('invoice-1', 'alice', 2_500, 'water board')}")
    try:
        ledger.debit("invoice-2", "bob", 1_000_000, "yacht broker")
    except InsufficientFundsError as refusal:
        print(f"refused: {refusal}")

    ledger.transfer("rent-1", "alice", "bob", 3_000)
    ledger.begin_transfer("rent-2", "alice", "bob", 1_000)  # As if the program had crashed between the legs.
    print(f"transfers finished after the crash: {ledger.recover()}")

    for name, record in ledger.records("alice").items():
        print(f"alice {name:<16} {record.cents:>7} {record.counterparty}")
    print(f"reconciled: the accounts hold {ledger.reconcile()} cents")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(f"usage: {sys.argv[0]} DIR, where DIR is the folder of a running `countersign dev`")
    main(Path(sys.argv[1]))
