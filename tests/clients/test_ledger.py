"""The ledger example, with replies lost and with routers and nodes killed."""

import contextlib
import itertools
import random
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

import pytest
import redis

from cluster import ROOT, Cluster, wait_until
from ledger import InsufficientFundsError, Ledger, Record
from lossy_proxy import LossyProxy

OPENING_CENTS = 20_000
ACCOUNTS = [f"customer{number}" for number in range(6)]
BANKS = [f"clearer{number}" for number in range(100)]
BANK_OF = dict(zip(ACCOUNTS, itertools.cycle(BANKS[:3])))
RESERVE_CENTS = 10**9
POSITIONS = {bank: 2 * number - 99 for number, bank in enumerate(BANKS)}
TELLERS = 8
POSTINGS_PER_PHASE = 300
PAYEE = "shop"


@dataclass(frozen=True)
class Posting:
    """What a teller asked for, and what it was told."""

    id: str
    source: str
    target: str
    cents: int
    accepted: bool


@pytest.fixture
def proxies(cluster: Cluster) -> Iterator[list[LossyProxy]]:
    with contextlib.ExitStack() as stack:
        lossy = [LossyProxy(router, loss=0.05, seed=seed) for seed, router in enumerate(cluster.routers)]
        yield [stack.enter_context(contextlib.closing(proxy)) for proxy in lossy]


def test_the_example_runs_and_a_second_run_moves_no_money(cluster: Cluster) -> None:
    argv = [sys.executable, str(ROOT / "examples/ledger/ledger.py"), str(cluster.dir)]
    first, second = (subprocess.check_output(argv, text=True) for _ in range(2))
    assert "the same debit, resent: alice is left with 7500" in first
    assert "at their deadline: 1" in first
    assert "their banks now have [996000, 1004000]" in first
    assert "100 banks with 50 to 9950 cents, 500000 in all" in first
    assert "trial balance: 6800 cents" in first
    assert second == first.replace("at their deadline: 1", "at their deadline: 0")
    ledger = Ledger(cluster.routers, cluster.password)
    assert (ledger.balance("alice"), ledger.balance("bob")) == (2_300, 4_500)


def test_lost_replies_charge_twice_unless_once_is_used(cluster: Cluster, proxies: list[LossyProxy]) -> None:
    client = redis.Redis("127.0.0.1", proxies[0].port, password=cluster.password)
    for number in range(200):
        client.decrby("bare", 1)
        client.execute_command("ONCE", number, "DECRBY", "guarded", 1)  # type: ignore[no-untyped-call]
    assert client.get("guarded") == b"-200"
    assert client.get("bare") != b"-200"


def test_each_posting_applies_once_under_faults(cluster: Cluster, proxies: list[LossyProxy]) -> None:
    ledger = Ledger(cluster.routers, cluster.password)
    others_cents = ledger.reconcile()
    for key in ("reserve:clearer2", *(f"{{{account}}}" for account in ACCOUNTS[::2])):
        cluster.split(key)
    for bank in BANKS:
        ledger.open_bank(bank, RESERVE_CENTS)
    for account, bank in BANK_OF.items():
        ledger.open_account(account, OPENING_CENTS, bank)

    postings: list[Posting] = []
    stop = threading.Event()
    lossy_routers = [f"127.0.0.1:{proxy.port}" for proxy in proxies]
    with ThreadPoolExecutor(TELLERS + 1) as pool:
        netter = pool.submit(net, Ledger(lossy_routers, cluster.password), stop)
        tellers = [
            pool.submit(tell, Ledger(lossy_routers, cluster.password), seed, postings, stop)
            for seed in range(TELLERS)
        ]
        try:
            for _ in faults(cluster):
                wait_for_postings(postings, tellers)
        finally:
            stop.set()
    for teller in tellers:
        teller.result()

    spent_cents = sum(posting.cents for posting in postings if posting.accepted and posting.target == PAYEE)
    assert ledger.reconcile() == others_cents + len(ACCOUNTS) * OPENING_CENTS - spent_cents
    for account in ACCOUNTS:
        assert ledger.records(account) == expected_records(account, postings)
        assert ledger.balance(account) >= 0

    assert netter.result() > 0
    reserves = {bank: RESERVE_CENTS + netter.result() * cents for bank, cents in POSITIONS.items()}
    for posting in postings:
        if posting.accepted and posting.target != PAYEE:
            reserves[BANK_OF[posting.source]] -= posting.cents
            reserves[BANK_OF[posting.target]] += posting.cents
    assert ledger.reserves(*BANKS) == list(reserves.values())

    refused = sum(not posting.accepted for posting in postings)
    lost = sum(proxy.lost for proxy in proxies)
    print(f"{len(postings)} postings, {refused} refused at the floor, {lost} replies lost")
    assert 0 < refused < len(postings)
    assert lost > 0


def test_trial_balances_are_exact_while_transfers_run(cluster: Cluster) -> None:
    ledger, accounts = Ledger(cluster.routers, cluster.password), [f"trader{number}" for number in range(6)]
    for account in accounts:
        ledger.open_account(account, 1_000_000)
    all_cents, stop = ledger.reconcile(), threading.Event()

    def trade(seed: int) -> int:
        own, chance, count = Ledger(cluster.routers, cluster.password), random.Random(seed), 0
        while not stop.is_set():
            count += 1
            source, target = chance.sample(accounts, 2)
            own.transfer(f"{seed}-{count}", source, target, chance.randint(1, 99))
        return count

    with ThreadPoolExecutor(2) as pool:
        traders = [pool.submit(trade, seed) for seed in range(2)]
        try:
            assert [ledger.trial_balance() for _ in range(20)] == [all_cents] * 20
        finally:
            stop.set()
    assert all(trader.result() > 0 for trader in traders)


def faults(cluster: Cluster) -> Iterator[None]:
    """Yields whenever the tellers should be seen to make progress."""

    def leader() -> str:
        return str(cluster.ask("locate", f"{{{ACCOUNTS[0]}}}:balance")["leader"])

    yield
    for router in cluster.named(role="router"):
        victims = [router, leader()]
        for name in victims:
            cluster.stop([name])
        yield
        for name in victims:
            cluster.start(name)
        yield

    # This one never returns, so the accounts and their kept ids have to move.
    lost = leader()
    cluster.stop([lost])
    yield
    wait_until(
        f"{lost} holds nothing",
        lambda: any(node["name"] == lost and node["copies"] == 0 for node in cluster.ask("status")["nodes"]),
    )
    yield

    survivors = [name for name in cluster.named(role="node") if name != lost]
    for name in survivors:
        cluster.stop([name])
    for name in survivors:
        cluster.start(name)
    yield


def wait_for_postings(postings: list[Posting], tellers: list[Future[None]]) -> None:
    goal = len(postings) + POSTINGS_PER_PHASE
    wait_until("postings go on", lambda: len(postings) >= goal or any(teller.done() for teller in tellers))


def net(ledger: Ledger, stop: threading.Event) -> int:
    """Nets all the banks until told to stop, and returns how often."""
    count = 0
    while not stop.wait(0.05):
        ledger.net(f"under-faults-{count}", POSITIONS)
        assert sum(ledger.reserves(*BANKS)) == len(BANKS) * RESERVE_CENTS
        count += 1
    return count


def tell(ledger: Ledger, seed: int, postings: list[Posting], stop: threading.Event) -> None:
    """Posts until told to stop."""
    draw = random.Random(seed)
    for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        posting_id = f"{seed}-{number}"
        source, target = draw.sample(ACCOUNTS, 2)
        cents = draw.randint(1, OPENING_CENTS // 2)
        accepted = True
        try:
            if draw.random() < 0.3:
                target, cents = PAYEE, draw.randint(1, 5)
                assert ledger.debit(posting_id, source, cents, target) >= 0
            else:
                assert ledger.transfer(posting_id, source, target, cents) >= 0
        except InsufficientFundsError:
            accepted = False
        postings.append(Posting(posting_id, source, target, cents, accepted))


def expected_records(account: str, postings: list[Posting]) -> dict[str, Record]:
    records = {"opening": Record(OPENING_CENTS, "opening deposit")}
    for posting in postings:
        if posting.accepted and posting.source == account:
            kind = "debit" if posting.target == PAYEE else "out"
            records[f"{kind}:{posting.id}"] = Record(-posting.cents, posting.target)
        if posting.accepted and posting.target == account:
            records[f"in:{{{posting.source}}}:{posting.id}"] = Record(posting.cents, posting.source)
    return records
