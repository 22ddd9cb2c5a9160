"""A small ledger on Countersign, with stock redis-py.

    python3 examples/ledger/ledger.py DIR      # DIR is the folder of a running `countersign dev`

Each account is a tag. Whatever a call changes, in however many accounts and banks, it changes in one step:

    {alice}:balance        the cents that can be spent, which are the sum of the records
    {alice}:held           the cents in open holds
    {alice}:record:NAME    one record for each posting, never changed or deleted
    {alice}:declined:NAME  a posting that was refused for want of funds
    account:alice          lists the account, and names its bank
    due:TIME:{alice}:ID    lists an open hold under its deadline
    reserve:north          the cents that a bank has for paying other banks
    netting:ID             what each bank paid or received in one netting, or else netting-declined:ID

Any call here may be repeated, by this module or by a restarted program, and money still moves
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
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, Self

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

PAGE_PAIRS = 1000
RETRY_PAUSE_S = 0.05
GIVE_UP_AFTER_S = 120.0
SNAPSHOT_LIFE_S = 600
MAX_ONCE_ID_BYTES = 256
# Times in keys have this many digits, so that they sort in order.
TIME_DIGITS = 10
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
    deadline_s: int | None = None
    """For a hold: the Unix time from which it may be released."""

    def encode(self) -> str:
        return json.dumps({name: value for name, value in asdict(self).items() if value is not None})

    @classmethod
    def decode(cls, stored: bytes) -> Self:
        return cls(**json.loads(stored))


class Routers:
    """Connections to a cluster. Use one for each thread, and send only commands that are safe to repeat."""

    def __init__(
        self, routers: Sequence[str], password: str, user: str | None = None, **options: Any
    ) -> None:
        """The options are redis-py's. For TLS, give `ssl=True, ssl_ca_certs=FILE`."""
        # Its own retries all go to one router, so a hung one would hold each call up for a minute.
        options = {"username": user, "password": password, "retry": Retry(NoBackoff(), 0)} | options
        addresses = [router.rpartition(":") for router in routers]
        self._clients = [redis.Redis(host, int(port), **options) for host, _, port in addresses]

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

    def __init__(
        self, routers: Sequence[str], password: str, user: str | None = None, **options: Any
    ) -> None:
        self._routers = Routers(routers, password, user, **options)

    def open_bank(self, bank: str, cents: int) -> None:
        _check_positive(cents)
        self._routers.call("SET", f"reserve:{bank}", cents, "NX")

    def open_account(self, account: str, cents: int, bank: str = "") -> None:
        """Money can move between two accounts of one bank, or else if both banks have been opened."""
        _check_positive(cents)
        _check_account(account)
        self._routers.call("SET", f"account:{account}", bank, "NX")
        if self._banks(account) != [bank]:
            raise IdReusedError(f"{account} is an account of another bank")
        self._post(account, "opening", Record(cents, "opening deposit"))

    def debit(self, posting_id: str, account: str, cents: int, payee: str) -> int:
        """Takes money out and writes its settlement record in one step. Returns the new balance."""
        _check_posting(posting_id, cents)
        return self._post(account, f"debit:{posting_id}", Record(-cents, payee))

    def reverse_debit(self, posting_id: str, account: str) -> int:
        """Gives a debit back, at most once. Returns the new balance."""
        debit = self._existing(account, f"debit:{posting_id}")
        return self._post(account, f"reversal:{posting_id}", Record(-debit.cents, debit.counterparty))

    def hold(self, hold_id: str, account: str, cents: int, payee: str, deadline_s: float) -> int:
        """Sets money aside for a payment whose amount is not final. Returns what is left to spend.

        The deadline comes with the hold, like its id, so that a repeat is the same command.
        """
        _check_posting(hold_id, cents)
        if not 0 <= deadline_s < 10**TIME_DIGITS:
            raise ValueError(f"a deadline is in Unix seconds, so it cannot be {deadline_s}")
        hold = Record(-cents, payee, int(deadline_s))
        steps = ("ADJUST", _key(account, "held"), cents, "SET", _due(account, hold_id, hold), "")
        return self._post(account, f"hold:{hold_id}", hold, *steps)

    def settle(self, hold_id: str, account: str, cents: int) -> int:
        """Ends a hold: pays `cents` of it, which may be 0, and frees the rest. Returns the new balance.

        Every way to end a hold writes the same record, so of a payment and a release only the first counts.
        """
        hold = self._existing(account, f"hold:{hold_id}")
        if not 0 <= cents <= -hold.cents:
            raise ValueError(f"the hold is for {-hold.cents} cents, so it cannot pay {cents}")
        freed = Record(-hold.cents - cents, hold.counterparty)
        steps = ("ADJUST", _key(account, "held"), hold.cents, "MIN", 0, "DEL", _due(account, hold_id, hold))
        return self._post(account, f"settle:{hold_id}", freed, *steps)

    def release_holds(self, now_s: float) -> int:
        """Frees the holds whose deadline has come, and counts them. Any number of programs may run this.

        A hold that is refused, as by a full tag, stays for the next run. Its error is raised once all the
        others have been tried.
        """
        released, refusals = 0, list[Exception]()
        for due, _ in self._routers.pairs("due:"):
            deadline_s, _, rest = due.partition(":{")
            if int(deadline_s) > now_s:
                break
            account, _, hold_id = rest.partition("}:")
            try:
                self.settle(hold_id, account, 0)
                released += 1
            except IdReusedError:
                continue  # It has been paid since it was listed.
            except redis.ResponseError as error:
                refusals.append(error)
        if refusals:
            raise refusals[0]
        return released

    def transfer(self, transfer_id: str, source: str, target: str, cents: int) -> int:
        """Moves money between accounts, and between their banks. Returns the payer's new balance.

        The id must be unique among the payer's transfers.
        """
        _check_posting(transfer_id, cents)
        if transfer_id.startswith("{"):
            raise ValueError("ids that begin with a brace are kept for reversals")
        return self._move(transfer_id, source, target, cents)

    def reverse_transfer(self, transfer_id: str, source: str, attempt: int = 1) -> None:
        """Moves a transfer's money back, at most once. If the payee lacked the funds, try a new `attempt`."""
        debit, reversal_id = self._existing(source, f"out:{transfer_id}"), _key(source, transfer_id)
        self._move(reversal_id, debit.counterparty, source, -debit.cents, f"attempt {attempt}:{reversal_id}")

    def net(self, netting_id: str, positions: Mapping[str, int]) -> None:
        """Adds each bank's position to its reserve. If any bank cannot pay what it owes, none is settled."""
        if sum(positions.values()) != 0:
            raise ValueError("the positions of a netting must add up to 0")
        keys = f"netting:{netting_id}", f"netting-declined:{netting_id}"
        self._once(netting_id, *keys, json.dumps(positions, sort_keys=True), self._reserve_steps(positions))

    def accounts(self) -> list[str]:
        return [account for account, _ in self._routers.pairs("account:")]

    def balance(self, account: str) -> int:
        return int(self._routers.call("GET", _key(account, "balance")) or 0)

    def held(self, account: str) -> int:
        return int(self._routers.call("GET", _key(account, "held")) or 0)

    def reserves(self, *banks: str) -> list[int]:
        """All at one moment, for up to 1,000 banks."""
        return [int(cents or 0) for cents in self._routers.call("MGET", *(f"reserve:{it}" for it in banks))]

    def records(self, account: str) -> dict[str, Record]:
        return {name: Record.decode(stored) for name, stored in self._routers.pairs(_key(account, "record:"))}

    def trial_balance(self) -> int:
        """All the accounts' money at one moment, free and held. Posting goes on."""
        with self._snapshot() as at:
            # Other tags have balances too, such as a settlement account's books.
            accounts = [account for account, _ in self._routers.pairs("account:", *at)]
            keys = [_key(account, name) for account in accounts for name in ("balance", "held")]
            pages = (keys[start : start + PAGE_PAIRS] for start in range(0, len(keys), PAGE_PAIRS))
            return sum(int(cents or 0) for page in pages for cents in self._routers.call(*at, "MGET", *page))

    def reconcile(self) -> int:
        """Checks each account against its records and returns all their money. Run it while nothing posts."""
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

    def _move(self, transfer_id: str, source: str, target: str, cents: int, once_id: str = "") -> int:
        if source == target:
            raise ValueError(f"{source} cannot pay itself")
        # The credit names its payer, since two payers may choose one id.
        credit = _key(target, f"record:in:{_key(source, transfer_id)}")
        steps: list[Word] = [
            "ADD",
            _key(target, "balance"),
            cents,
            "SET",
            credit,
            Record(cents, source).encode(),
        ]
        paying, receiving = self._banks(source, target)
        if paying != receiving:
            steps += self._reserve_steps({paying: -cents, receiving: cents})
        return self._post(source, f"out:{transfer_id}", Record(-cents, target), *steps, once_id=once_id)

    def _banks(self, *accounts: str) -> list[str]:
        """An account never changes its bank, so a real program would cache these."""
        banks = self._routers.call("MGET", *(f"account:{account}" for account in accounts))
        if None in banks:
            raise KeyError(f"there is no account {accounts[banks.index(None)]!r}")
        return [bank.decode() for bank in banks]

    def _reserve_steps(self, positions: Mapping[str, int]) -> list[Word]:
        """With ADD, payments through one bank need not take turns, unless another step names its key."""
        keys = [f"reserve:{bank}" for bank in positions]
        if keys and self._routers.call("EXISTS", *keys) < len(keys):
            raise KeyError(f"one of the banks {sorted(positions)} has not been opened")
        ordered = sorted(positions.items())
        return [word for bank, cents in ordered for word in ("ADD", f"reserve:{bank}", *_amount(cents))]

    def _post(self, account: str, name: str, record: Record, *more: Word, once_id: str = "") -> int:
        """Writes a record, adds it to the balance and takes the `more` steps, unless that has been done."""
        once_id = once_id or name
        keys = _key(account, f"record:{name}"), _key(account, f"declined:{once_id}")
        steps = ("ADJUST", _key(account, "balance"), *_amount(record.cents), *more)
        balances = self._once(once_id, *keys, record.encode(), steps)
        return balances[0] if balances else self.balance(account)

    def _once(self, once_id: str, key: str, declined: str, record: str, steps: Sequence[Word]) -> list[int]:
        """Takes the steps and stores the record under `key`, or else stores it under `declined`.

        Returns the adjusted balances, unless the cluster no longer has the first attempt's reply.
        """
        # The id is kept in the tag of the first key, so ids never pile up in a bank's.
        undecided = ("ATOMIC", "ABSENT", key, "ABSENT", declined)
        failure: Exception = IdReusedError(f"{key} is another posting")
        try:
            try:
                return list(
                    self._routers.call("ONCE", _short(once_id), *undecided, *steps, "SET", key, record)
                )
            except redis.ResponseError as error:
                if not str(error).startswith("BELOWFLOOR"):
                    raise
            # A refusal writes nothing, so no one is told of it until this note keeps it past the id's expiry.
            self._routers.call(*undecided, "SET", declined, record)
        except NoOutcomeError as error:
            # A full disk refuses even a repeat. But reads still work, and show what an earlier attempt did.
            failure = error
        except redis.ResponseError as error:
            if not str(error).startswith(("CONDITION", "IDREUSED")):
                raise
        posted, refused = self._routers.call("MGET", key, declined)
        if posted == record.encode():
            return []
        if refused == record.encode():
            raise InsufficientFundsError(f"{key} was declined for want of funds")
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


def _amount(cents: int) -> tuple[Word, ...]:
    """Only a debit has a floor. On a credit it would refuse a deposit to an overdrawn account."""
    return (cents, "MIN", 0) if cents < 0 else (cents,)


def _due(account: str, hold_id: str, hold: Record) -> str:
    return f"due:{hold.deadline_s or 0:0{TIME_DIGITS}d}:{_key(account, hold_id)}"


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
    for bank in ("north", "south"):
        ledger.open_bank(bank, 1_000_000)
    ledger.open_account("alice", 10_000, "north")
    ledger.open_account("bob", 500, "south")

    for attempt in ("debit", "the same debit, resent"):
        print(f"{attempt}: alice is left with {ledger.debit('invoice-1', 'alice', 2_500, 'water board')}")
    try:
        ledger.debit("invoice-2", "bob", 1_000_000, "yacht broker")
    except InsufficientFundsError as refusal:
        print(f"refused: {refusal}")

    noon_s = 1_800_000_000
    print(f"a hold leaves alice {ledger.hold('fuel-1', 'alice', 1_500, 'petrol station', noon_s)}")
    print(f"settling it for less leaves her {ledger.settle('fuel-1', 'alice', 1_200)}")
    ledger.hold("room-1", "alice", 4_000, "hotel", noon_s)
    print(f"holds released at their deadline: {ledger.release_holds(noon_s)}")

    ledger.transfer("gift-1", "alice", "bob", 700)
    ledger.reverse_transfer("gift-1", "alice")
    print(f"paying bob at another bank leaves alice {ledger.transfer('rent-1', 'alice', 'bob', 4_000)}")
    print(f"their banks now have {ledger.reserves('north', 'south')}")

    positions = {f"bank{number}": 100 * number - 4_950 for number in range(100)}
    for bank in positions:
        ledger.open_bank(bank, 5_000)
    ledger.net("monday", positions)
    reserves = ledger.reserves(*positions)
    print(f"netting left 100 banks with {min(reserves)} to {max(reserves)} cents, {sum(reserves)} in all")

    for name, record in ledger.records("alice").items():
        print(f"alice {name:<26} {record.cents:>7} {record.counterparty}")
    print(f"trial balance: {ledger.trial_balance()} cents")
    print(f"reconciled: the accounts hold {ledger.reconcile()} cents")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(f"usage: {sys.argv[0]} DIR, where DIR is the folder of a running `countersign dev`")
    main(Path(sys.argv[1]))
