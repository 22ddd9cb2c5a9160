"""A small ledger on Countersign, with stock redis-py.

    python3 examples/ledger/ledger.py DIR      # DIR is the folder of a running `countersign dev`

Each account is one tag, so its keys change together:

    {alice}:balance        the cents that can be spent, which are the sum of the records
    {alice}:held           the cents in open holds
    {alice}:record:NAME    one record for each posting, never changed or deleted
    {alice}:declined:NAME  a posting that was refused for want of funds
    {alice}:outbox:ID      a transfer that has left this account and may not have arrived
    account:alice          lists the account, and names its balance

Any call here may be repeated, by redis-py, by this module or by a restarted program, and money still moves
once. Every posting is one ATOMIC command with two guards. ONCE gives a repeat the first reply, even a
refusal, but forgets after 72 hours. The condition that the posting has neither a record nor a note that it
was declined holds for good.
"""

import ast
import contextlib
import hashlib
import json
import re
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
SNAPSHOT_LIFE_S = 600
MAX_ONCE_ID_BYTES = 256
# With these, every key that a posting may come to need fits in 4 KiB, even that of a reversal's credit.
MAX_ACCOUNT_BYTES = 512
MAX_ID_BYTES = 2048

Word = str | bytes | int


class InsufficientFundsError(Exception):
    """The posting was declined and moved no money. Its id stays declined for good, even after a deposit."""


class NoOutcomeError(redis.ResponseError):
    """This attempt did nothing, or got no answer, but an earlier one may have. Repeat the call later."""


class IdReusedError(Exception):
    """The account has another posting under this id, so this one wrote nothing."""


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


class Routers:
    """Connections to a cluster. Use one for each thread, and send only commands that are safe to repeat."""

    def __init__(self, routers: Sequence[str], password: str, user: str | None = None) -> None:
        addresses = [router.rpartition(":") for router in routers]
        self._clients = [
            redis.Redis(host, int(port), username=user, password=password) for host, _, port in addresses
        ]

    def call(self, *command: Word) -> Any:
        """Repeats a command, on each router in turn, until it has a definite answer."""
        deadline = time.monotonic() + GIVE_UP_AFTER_S
        while True:
            try:
                return self._clients[0].execute_command(*command)  # type: ignore[no-untyped-call]
            except redis.RedisError as error:
                needs_operators = str(error).startswith(("DISKFULL", "TAGFULL", "DISPUTED"))
                if not needs_operators and not _is_passing(error):
                    raise
                if needs_operators or time.monotonic() > deadline:
                    raise NoOutcomeError(str(error)) from error
            self._clients.append(self._clients.pop(0))
            time.sleep(RETRY_PAUSE_S)

    def pairs(self, prefix: str, *at: Word) -> Iterator[tuple[str, bytes]]:
        """Pages through the keys under a prefix. Yields the rest of each key, and its value."""
        start, limit = prefix.encode(), PAGE_PAIRS
        end = start + b"\xff"  # UTF-8 never holds this byte.
        while True:
            try:
                page = self.call(*at, "RANGE", start, end, "LIMIT", limit)
            except redis.ResponseError as error:
                partial = re.match(r'PARTIAL .*?(?:LIMIT (\d+))?; go on from (".*")', str(error))
                if not partial:
                    raise
                start, limit = ast.literal_eval("b" + partial[2]), int(partial[1] or limit)
                continue
            for key, value in zip(page[::2], page[1::2], strict=True):
                yield key.decode().removeprefix(prefix), value
            if len(page) < 2 * limit:
                return
            start, limit = page[-2] + b"\0", PAGE_PAIRS


class Ledger:
    """Use one for each thread."""

    def __init__(self, routers: Sequence[str], password: str) -> None:
        self._routers = Routers(routers, password)

    def open_account(self, account: str, cents: int) -> None:
        _check_positive(cents)
        self._routers.call("SET", f"account:{account}", _key(account, "balance"))
        self._post(account, "opening", Record(cents, "opening deposit"))

    def debit(self, posting_id: str, account: str, cents: int, payee: str) -> int:
        """Takes money out and writes its settlement record in one step. Returns the new balance."""
        _check_posting(posting_id, cents)
        return self._post(account, f"debit:{posting_id}", Record(-cents, payee))

    def reverse_debit(self, posting_id: str, account: str) -> int:
        """Gives a debit back, at most once. Returns the new balance."""
        debit = self._existing(account, f"debit:{posting_id}")
        return self._post(account, f"reversal:{posting_id}", Record(-debit.cents, debit.counterparty))

    def hold(self, hold_id: str, account: str, cents: int, payee: str) -> int:
        """Sets money aside for a payment whose amount is not final. Returns what is left to spend."""
        _check_posting(hold_id, cents)
        return self._post(
            account, f"hold:{hold_id}", Record(-cents, payee), "ADJUST", _key(account, "held"), cents
        )

    def settle(self, hold_id: str, account: str, cents: int) -> int:
        """Ends a hold: pays `cents` of it, which may be 0, and frees the rest. Returns the new balance.

        Every way to end a hold writes the same record, so of a payment and a release only the first counts.
        """
        hold = self._existing(account, f"hold:{hold_id}")
        if not 0 <= cents <= -hold.cents:
            raise ValueError(f"the hold is for {-hold.cents} cents, so it cannot pay {cents}")
        freed = Record(-hold.cents - cents, hold.counterparty)
        return self._post(
            account, f"settle:{hold_id}", freed, "ADJUST", _key(account, "held"), hold.cents, "MIN", 0
        )

    def transfer(self, transfer_id: str, source: str, target: str, cents: int) -> None:
        """Moves money between accounts. The id must be unique among the payer's transfers."""
        self.begin_transfer(transfer_id, source, target, cents)
        self._deliver(transfer_id, source, Record(-cents, target))

    def begin_transfer(self, transfer_id: str, source: str, target: str, cents: int) -> None:
        """The first leg. Two accounts cannot change in one step, so the debit also notes what is owed."""
        _check_posting(transfer_id, cents)
        if transfer_id.startswith("{"):
            raise ValueError("ids that begin with a brace are kept for reversals")
        _check_account(target)
        if not self._routers.call("EXISTS", f"account:{target}"):
            raise KeyError(f"there is no account {target!r}")
        self._send(transfer_id, source, Record(-cents, target))

    def reverse_transfer(self, transfer_id: str, source: str, attempt: int = 1) -> None:
        """Moves a transfer's money back, at most once. If the payee lacked the funds, try a new `attempt`."""
        debit = self._existing(source, f"out:{transfer_id}")
        self._deliver(transfer_id, source, debit)
        reversal_id, payee, back = _key(source, transfer_id), debit.counterparty, Record(debit.cents, source)
        self._send(reversal_id, payee, back, once_id=f"attempt {attempt}:{reversal_id}")
        self._deliver(reversal_id, payee, back)

    def recover(self) -> int:
        """Finishes the transfers that a crash left between their legs, and returns how many there were.

        It is safe beside live traffic, and however late it runs. A note that is refused, as by a payee whose
        tag is full, stays for the next run. Its error is raised once all the others have been tried.
        """
        finished, refusals = 0, list[Exception]()
        for account in self.accounts():
            with _noting_refusal(refusals):
                for transfer_id, stored in self._routers.pairs(_key(account, "outbox:")):
                    with _noting_refusal(refusals):
                        self._deliver(transfer_id, account, Record.decode(stored))
                        finished += 1
        if refusals:
            raise refusals[0]
        return finished

    def accounts(self) -> list[str]:
        return [account for account, _ in self._routers.pairs("account:")]

    def balance(self, account: str) -> int:
        return int(self._routers.call("GET", _key(account, "balance")) or 0)

    def held(self, account: str) -> int:
        return int(self._routers.call("GET", _key(account, "held")) or 0)

    def records(self, account: str) -> dict[str, Record]:
        return {name: Record.decode(stored) for name, stored in self._routers.pairs(_key(account, "record:"))}

    def trial_balance(self) -> int:
        """All the money at one moment: free, held, and between a transfer's legs. Posting goes on."""
        total = 0
        with self._snapshot() as at:
            for key, stored in self._routers.pairs("{", *at):
                account, _, name = key.partition("}:")
                if name in ("balance", "held"):
                    total += int(stored)
                elif name.startswith("outbox:"):
                    debit = Record.decode(stored)
                    if not self._has_arrived(name.removeprefix("outbox:"), account, debit, *at):
                        total -= debit.cents
        return total

    def reconcile(self) -> int:
        """Checks each account against its records and returns all their money. Run it while nothing posts."""
        self.recover()
        total = 0
        for account in self.accounts():
            records = self.records(account)
            holds = (name.removeprefix("hold:") for name in records if name.startswith("hold:"))
            open_holds = (records[f"hold:{hold}"] for hold in holds if f"settle:{hold}" not in records)
            recorded = (
                sum(record.cents for record in records.values()),
                -sum(hold.cents for hold in open_holds),
            )
            stored = self.balance(account), self.held(account)
            if stored != recorded:
                raise ValueError(
                    f"{account} has {stored} cents free and held, but its records give {recorded}"
                )
            total += sum(stored)
        return total

    @contextlib.contextmanager
    def _snapshot(self) -> Iterator[tuple[Word, Word]]:
        """Yields the words that make a read see this moment, through whichever router it goes."""
        token = self._routers.call("SNAPSHOT", "CREATE", "EX", SNAPSHOT_LIFE_S)
        try:
            yield "AT", token
        finally:
            # A repeat after a lost reply finds it gone.
            with contextlib.suppress(redis.ResponseError):
                self._routers.call("SNAPSHOT", "DROP", token)

    def _has_arrived(self, transfer_id: str, source: str, debit: Record, *at: Word) -> bool:
        """Looks for the credit under both of the names that `_deliver` may give it."""
        names = (f"in:{transfer_id}", f"from:{_key(source, transfer_id)}")
        stored = self._routers.call(
            *at, "MGET", *(_key(debit.counterparty, f"record:{name}") for name in names)
        )
        return Record(-debit.cents, source) in [Record.decode(record) for record in stored if record]

    def _send(self, transfer_id: str, source: str, debit: Record, once_id: str | None = None) -> None:
        note = ("SET", _key(source, f"outbox:{transfer_id}"), debit.encode())
        self._post(source, f"out:{transfer_id}", debit, *note, once_id=once_id)

    def _deliver(self, transfer_id: str, source: str, debit: Record) -> None:
        """The second leg. The note is removed last, so a crash anywhere here leaves it to be tried again."""
        target, credit = debit.counterparty, Record(-debit.cents, source)
        try:
            self._post(target, f"in:{transfer_id}", credit)
        except IdReusedError:
            # Another payer chose the same id. Their record stays for good, so every repeat ends up here too.
            self._post(target, f"from:{_key(source, transfer_id)}", credit)
        self._routers.call("DEL", _key(source, f"outbox:{transfer_id}"))

    def _post(self, account: str, name: str, record: Record, *more: Word, once_id: str | None = None) -> int:
        """Writes a record, adds it to the balance and takes the `more` steps, unless that has been done."""
        once_id = once_id or name
        key, declined = _key(account, f"record:{name}"), _key(account, f"declined:{once_id}")
        undecided = ("ATOMIC", "ABSENT", key, "ABSENT", declined)
        changes = ("ADJUST", _key(account, "balance"), record.cents, "MIN", 0, "SET", key, record.encode())
        failure: Exception = IdReusedError(f"{account} has another posting named {name!r}")
        try:
            try:
                return int(self._routers.call("ONCE", _short(once_id), *undecided, *changes, *more)[0])
            except redis.ResponseError as error:
                if not str(error).startswith("BELOWFLOOR"):
                    raise
            # A refusal writes nothing, so no one is told of it until this note keeps it past the id's expiry.
            self._routers.call(*undecided, "SET", declined, record.encode())
        except NoOutcomeError as error:
            # A full disk refuses even a repeat. But reads still work, and show what an earlier attempt did.
            failure = error
        except redis.ResponseError as error:
            if not str(error).startswith(("CONDITION", "IDREUSED")):
                raise
        posted, refused = (it and Record.decode(it) for it in self._routers.call("MGET", key, declined))
        if posted == record:
            return self.balance(account)
        if refused == record:
            raise InsufficientFundsError(f"{account} cannot pay {-record.cents} cents")
        raise failure

    def _existing(self, account: str, name: str) -> Record:
        if (stored := self._routers.call("GET", _key(account, f"record:{name}"))) is None:
            raise KeyError(f"{account} has no posting named {name!r}")
        return Record.decode(stored)


def _is_passing(error: redis.RedisError) -> bool:
    if isinstance(error, redis.AuthenticationError):
        return False
    passing = (redis.ConnectionError, redis.TimeoutError)
    return isinstance(error, passing) or str(error).startswith(("TRYAGAIN", "UNKNOWN", "NOLOG"))


@contextlib.contextmanager
def _noting_refusal(refusals: list[Exception]) -> Iterator[None]:
    try:
        yield
    except (redis.ResponseError, IdReusedError, InsufficientFundsError, ValueError) as error:
        refusals.append(error)


def _short(once_id: str) -> str:
    """What ends a posting has a longer name than what began it, and must not be refused for that."""
    encoded = once_id.encode()
    return once_id if len(encoded) <= MAX_ONCE_ID_BYTES else "#" + hashlib.sha256(encoded).hexdigest()


def _key(account: str, name: str) -> str:
    _check_account(account)
    return f"{{{account}}}:{name}"


def _check_account(account: str) -> None:
    if "}" in account:
        raise ValueError(f"an account's name cannot hold a closing brace, as {account!r} does")
    if len(account.encode()) > MAX_ACCOUNT_BYTES:
        raise ValueError(f"an account's name may have {MAX_ACCOUNT_BYTES} bytes at most")


def _check_posting(posting_id: str, cents: int) -> None:
    _check_positive(cents)
    if len(posting_id.encode()) > MAX_ID_BYTES:
        raise ValueError(f"an id may have {MAX_ID_BYTES} bytes at most")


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

    print(f"a hold leaves alice {ledger.hold('fuel-1', 'alice', 1_500, 'petrol station')}")
    print(f"settling it for less leaves her {ledger.settle('fuel-1', 'alice', 1_200)}")
    ledger.transfer("gift-1", "alice", "bob", 700)
    ledger.reverse_transfer("gift-1", "alice")

    ledger.transfer("rent-1", "alice", "bob", 3_000)
    ledger.begin_transfer("rent-2", "alice", "bob", 1_000)  # As if the program had crashed between the legs.
    print(f"trial balance, with that money on its way: {ledger.trial_balance()} cents")
    print(f"transfers finished after the crash: {ledger.recover()}")

    for name, record in ledger.records("alice").items():
        print(f"alice {name:<20} {record.cents:>7} {record.counterparty}")
    print(f"reconciled: the accounts hold {ledger.reconcile()} cents")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(f"usage: {sys.argv[0]} DIR, where DIR is the folder of a running `countersign dev`")
    main(Path(sys.argv[1]))
