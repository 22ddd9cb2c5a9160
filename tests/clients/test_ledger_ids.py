"""The ledger example when ids collide or expire, and its holds, reversals and nettings."""

import contextlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
import redis

import ledger as example
from cluster import Cluster, wait_until
from ledger import InsufficientFundsError, Ledger

NEVER_S = 9_000_000_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("cluster"), 1, "--keep-once=2s")) as running:
        yield running


def open_accounts(cluster: Cluster, *accounts: str) -> Ledger:
    ledger = Ledger(cluster.routers, cluster.password)
    for account in accounts:
        ledger.open_account(account, 100)
    return ledger


def connect(cluster: Cluster) -> Any:
    return redis.Redis("127.0.0.1", cluster.port, password=cluster.password)


def wait_until_ids_expire(cluster: Cluster, *accounts: str) -> None:
    """The probe's id is the newest of its tag, and comes last in the order in which ids are swept."""
    client = connect(cluster)

    def have_run_twice() -> bool:
        counts = [client.execute_command("ONCE", "~", "INCR", f"{{{account}}}:probe") for account in accounts]
        return bool(min(counts) > 1)

    wait_until("the ids have expired", have_run_twice)


@pytest.mark.parametrize("second_cents", [10, 20])
def test_two_payers_may_use_one_id(cluster: Cluster, second_cents: int) -> None:
    ann, ben, shop = accounts = [f"{name}{second_cents}" for name in ("ann", "ben", "shop")]
    ledger = open_accounts(cluster, *accounts)
    before = ledger.reconcile()
    for _ in range(2):
        ledger.transfer("rent", ann, shop, 10)
        ledger.transfer("rent", ben, shop, second_cents)
    assert ledger.reconcile() == before
    assert [ledger.balance(account) for account in accounts] == [90, 100 - second_cents, 110 + second_cents]


def test_nothing_is_posted_again_after_its_id_has_expired(cluster: Cluster) -> None:
    ledger = open_accounts(cluster, "cat", "dan")
    ledger.debit("bill", "cat", 5, "water board")
    ledger.transfer("late", "cat", "dan", 30)

    wait_until_ids_expire(cluster, "cat", "dan")
    ledger.open_account("cat", 100)
    ledger.transfer("late", "cat", "dan", 30)
    assert (ledger.debit("bill", "cat", 5, "water board"), ledger.balance("dan")) == (65, 130)
    with pytest.raises(example.IdReusedError):
        ledger.transfer("late", "cat", "dan", 31)
    ledger.reconcile()


def test_a_declined_payment_stays_declined_after_its_id_has_expired(cluster: Cluster) -> None:
    ledger = open_accounts(cluster, "hal", "ida")
    payments: list[Callable[[], object]] = [
        lambda: ledger.debit("rent", "hal", 150, "landlord"),
        lambda: ledger.hold("rent", "hal", 150, "landlord", NEVER_S),
        lambda: ledger.transfer("rent", "hal", "ida", 150),
    ]

    def all_are_declined() -> None:
        for pay in payments:
            with pytest.raises(InsufficientFundsError):
                pay()

    all_are_declined()
    ledger.open_account("bank", 1_000)
    ledger.transfer("wages", "bank", "hal", 1_000)
    assert ledger.debit("rent-2", "hal", 150, "landlord") == 950
    wait_until_ids_expire(cluster, "hal")
    all_are_declined()
    with pytest.raises(example.IdReusedError):
        ledger.debit("rent", "hal", 1, "landlord")
    assert ledger.balance("hal") == 950
    ledger.reconcile()


def test_holds_never_overdraw_and_end_only_once(cluster: Cluster) -> None:
    ledger = open_accounts(cluster, "eve")

    def hold(number: int) -> bool:
        with contextlib.suppress(InsufficientFundsError):
            return (
                Ledger(cluster.routers, cluster.password).hold(str(number), "eve", 10, "hotel", NEVER_S) >= 0
            )
        return False

    with ThreadPoolExecutor(8) as pool:
        held = [str(number) for number, taken in enumerate(pool.map(hold, range(24))) if taken]
    assert (len(held), ledger.balance("eve"), ledger.held("eve")) == (10, 0, 100)

    assert [ledger.settle(held[0], "eve", 7), ledger.settle(held[1], "eve", 0)] == [3, 13]
    with pytest.raises(ValueError, match="cannot pay 11"):
        ledger.settle(held[2], "eve", 11)
    wait_until_ids_expire(cluster, "eve")
    assert ledger.settle(held[0], "eve", 7) == 13
    with pytest.raises(example.IdReusedError):
        ledger.settle(held[1], "eve", 10)
    assert (ledger.balance("eve"), ledger.held("eve")) == (13, 80)
    ledger.reconcile()


def test_a_posting_is_reversed_at_most_once(cluster: Cluster) -> None:
    ledger = open_accounts(cluster, "fay", "gus")
    ledger.transfer("oops", "fay", "gus", 60)
    ledger.debit("spree", "gus", 150, "casino")
    with pytest.raises(InsufficientFundsError):
        ledger.reverse_transfer("oops", "fay")
    with pytest.raises(KeyError):
        ledger.reverse_debit("never", "gus")

    for attempt in (2, 3):
        ledger.reverse_debit("spree", "gus")
        ledger.reverse_transfer("oops", "fay", attempt)
    assert (ledger.balance("fay"), ledger.balance("gus")) == (100, 100)
    ledger.reconcile()


@pytest.mark.parametrize(("name_bytes", "id_bytes"), [(8, 250), (512, 2048)])
def test_whatever_a_long_id_begins_can_be_ended(cluster: Cluster, name_bytes: int, id_bytes: int) -> None:
    jo, kit, shop = accounts = [name.ljust(name_bytes, "-") for name in ("jo", "kit", "inn")]
    ledger, long_id = open_accounts(cluster, *accounts), "i" * id_bytes
    ledger.transfer(long_id, jo, shop, 10)
    ledger.transfer(long_id, kit, shop, 20)
    ledger.reverse_transfer(long_id, kit)
    ledger.hold(long_id, jo, 30, "hotel", NEVER_S)
    ledger.settle(long_id, jo, 5)
    ledger.debit(long_id, jo, 7, "cafe")
    ledger.reverse_debit(long_id, jo)
    with pytest.raises(ValueError, match="at most"):
        ledger.transfer("i" * 2049, jo, shop, 1)
    assert [ledger.balance(account) for account in accounts] == [85, 100, 110]
    ledger.reconcile()


def test_a_payment_that_any_party_refuses_moves_nothing(cluster: Cluster) -> None:
    ledger = Ledger(cluster.routers, cluster.password)
    for account, bank in [("lee", "east"), ("ned", "west")]:
        ledger.open_bank(bank, 50)
        ledger.open_account(account, 100, bank)
    with pytest.raises(InsufficientFundsError):
        ledger.transfer("more than the bank has", "lee", "ned", 51)
    with pytest.raises(KeyError):
        ledger.transfer("to no one", "lee", "nobody", 1)
    connect(cluster).set("{ned}:balance", 2**63 - 1)
    with pytest.raises(redis.ResponseError, match="overflow"):
        ledger.transfer("more than the payee can hold", "lee", "ned", 1)
    connect(cluster).set("{ned}:balance", 100)

    assert (ledger.transfer("fine", "lee", "ned", 50), ledger.balance("ned")) == (50, 150)
    assert ledger.reserves("east", "west") == [0, 100]
    ledger.reconcile()


def test_a_hold_is_released_at_its_deadline_unless_it_is_paid_first(cluster: Cluster) -> None:
    ledger = open_accounts(cluster, "max", "oz")
    ledger.hold("refused", "max", 1, "hotel", 5)
    for hold_id, deadline_s in [("paid", 10), ("}:{odd", 20), ("later", 100)]:
        ledger.hold(hold_id, "oz", 30, "hotel", deadline_s)
    ledger.settle("paid", "oz", 30)
    assert ledger.release_holds(4.9) == 0

    connect(cluster).set("{max}:balance", 2**63 - 1)
    with pytest.raises(redis.ResponseError, match="overflow"):
        ledger.release_holds(20)
    assert (ledger.balance("oz"), ledger.held("oz")) == (40, 30)
    with pytest.raises(example.IdReusedError):
        ledger.settle("}:{odd", "oz", 30)

    connect(cluster).set("{max}:balance", 99)
    wait_until_ids_expire(cluster, "max")
    assert [ledger.release_holds(100) for _ in range(2)] == [2, 0]
    assert (ledger.balance("max"), ledger.balance("oz"), ledger.held("oz")) == (100, 70, 0)
    ledger.reconcile()


def test_a_netting_settles_all_100_banks_once_or_none(cluster: Cluster) -> None:
    ledger, banks = Ledger(cluster.routers, cluster.password), [f"member{number}" for number in range(100)]
    for bank in banks:
        ledger.open_bank(bank, 100)
    positions = dict.fromkeys(banks, 1) | {banks[70]: -99}
    ledger.net("monday", positions)
    ledger.net("monday", dict(reversed(positions.items())))
    with pytest.raises(InsufficientFundsError):
        ledger.net("tuesday", positions)
    with pytest.raises(example.IdReusedError):
        ledger.net("monday", {banks[0]: 1, banks[1]: -1})
    with pytest.raises(KeyError):
        ledger.net("wednesday", {banks[0]: -1, "stranger": 1})
    assert ledger.reserves(*banks) == [100 + cents for cents in positions.values()]


def test_a_full_disk_is_no_outcome(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    ledger = open_accounts(cluster, "fay", "gus")
    ledger.transfer("made", "fay", "gus", 30)
    with pytest.raises(InsufficientFundsError):
        ledger.transfer("declined", "fay", "gus", 500)
    execute: Any = redis.Redis.execute_command

    def on_a_full_disk(client: Any, *command: Any, **options: Any) -> Any:
        if command[0] in ("ONCE", "ATOMIC", "SET"):
            raise redis.ResponseError("DISKFULL only reads and deletes are accepted")
        return execute(client, *command, **options)

    with monkeypatch.context() as patch:
        patch.setattr(redis.Redis, "execute_command", on_a_full_disk)
        ledger.transfer("made", "fay", "gus", 30)
        with pytest.raises(InsufficientFundsError):
            ledger.transfer("declined", "fay", "gus", 500)
        with pytest.raises(example.NoOutcomeError):
            ledger.transfer("new", "fay", "gus", 5)
    ledger.transfer("new", "fay", "gus", 5)
    assert (ledger.balance("fay"), ledger.balance("gus")) == (65, 135)
