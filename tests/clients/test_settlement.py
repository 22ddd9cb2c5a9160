"""The settlement account, in a cluster whose tags fill and whose ids expire within seconds."""

import contextlib
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from cluster import PROGRAM, Cluster, wait_until
from ledger import IdReusedError, Record, Routers
from lossy_proxy import LossyProxy
from settlement import BOOK_S, PurgedError, SettlementAccount, TooLateError

OPENED_S = 1_800_000_000
PAYEE = "x" * 2_000
BOOKS, PER_BOOK = 24, 200


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    limits = ("--keep-once=2s", "--range-bytes=1MiB")
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("cluster"), 1, *limits)) as running:
        yield running


def as_purger(cluster: Cluster) -> Routers:
    argv = [str(PROGRAM), "user", f"--users={cluster.dir}/users.toml", "add", "purger", "--delete-spans"]
    password = subprocess.check_output(argv, text=True).strip()
    cluster.send(["router1"], signal.SIGHUP)
    routers = Routers(cluster.routers, password, "purger")

    def is_known() -> bool:
        with contextlib.suppress(redis.AuthenticationError):
            return bool(routers.call("PING"))
        return False

    wait_until("the router knows the user", is_known)
    return routers


def test_books_take_more_than_one_tag_can_and_post_each_once(cluster: Cluster) -> None:
    def send_all(seed: int) -> None:
        with contextlib.closing(LossyProxy(cluster.routers[0], loss=0.01, seed=seed)) as proxy:
            own = SettlementAccount(Routers([f"127.0.0.1:{proxy.port}"], cluster.password), "bank", OPENED_S)
            for number in range(seed % 4, BOOKS * PER_BOOK, 4):
                own.post(str(number), OPENED_S + number // PER_BOOK * BOOK_S, Record(number, PAYEE))

    # Two senders have each posting.
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(send_all, range(8)))
    routers = Routers(cluster.routers, cluster.password)
    account, end_s = SettlementAccount(routers, "bank", 0), OPENED_S + BOOKS * BOOK_S
    assert account.balance(end_s) == sum(range(BOOKS * PER_BOOK))
    account.close_books(OPENED_S + 5 * BOOK_S)
    assert account.balance(end_s) == sum(range(BOOKS * PER_BOOK))

    for number in range(BOOKS * PER_BOOK // 100):
        with contextlib.suppress(redis.ResponseError):
            routers.call("MSET", *(word for at in range(100) for word in (f"{{one}}{number}-{at}", PAYEE)))

    def is_full() -> bool:
        try:
            return not routers.call("SET", "{one}more", PAYEE)
        except redis.ResponseError as error:
            return str(error).startswith("TAGFULL")

    wait_until("the same records have filled a single tag", is_full)


def test_a_posting_that_races_the_closing_is_counted_or_refused(cluster: Cluster) -> None:
    def connect() -> SettlementAccount:
        return SettlementAccount(Routers(cluster.routers, cluster.password), "race", OPENED_S)

    def post_until_closed(sender: int) -> int:
        own, posted = connect(), 0
        with contextlib.suppress(TooLateError):
            while True:
                own.post(f"{sender}-{posted}", OPENED_S, Record(1, "shop"))
                posted += 1
        return posted

    account = connect()
    with ThreadPoolExecutor(6) as pool:
        senders = [pool.submit(post_until_closed, sender) for sender in range(4)]
        wait_until("postings arrive", lambda: account.balance(OPENED_S) > 100)
        list(pool.map(lambda _: connect().close_books(OPENED_S + 9 * BOOK_S), range(2)))
    assert account.balance(0) == len(account.records(OPENED_S)) == sum(it.result() for it in senders)


def test_a_late_repeat_moves_no_money_after_expiry_closing_or_purging(cluster: Cluster) -> None:
    routers = as_purger(cluster)
    account, payment = SettlementAccount(routers, "late", OPENED_S), Record(7, "shop")
    account.post("a", OPENED_S, payment)
    probe = ("ONCE", "~", "INCR", f"{{late@{OPENED_S // BOOK_S:010}}}:probe")
    wait_until("the ids have expired", lambda: routers.call(*probe) > 1)
    with pytest.raises(ValueError, match="carried forward"):
        account.purge_book(OPENED_S)
    with pytest.raises(ValueError, match="before late was opened"):
        account.post("early", OPENED_S - BOOK_S, payment)
    with pytest.raises(IdReusedError):
        account.post("a", OPENED_S, Record(8, "shop"))

    account.close_books(OPENED_S + BOOK_S)
    account.post("a", OPENED_S, payment)
    with pytest.raises(TooLateError):
        account.post("b", OPENED_S, payment)
    account.purge_book(OPENED_S)
    with pytest.raises(PurgedError):
        account.post("a", OPENED_S, payment)
    assert (account.balance(OPENED_S + BOOK_S), account.records(OPENED_S)) == (7, {})


def test_a_date_with_a_fraction_goes_to_the_same_book(cluster: Cluster) -> None:
    account = SettlementAccount(Routers(cluster.routers, cluster.password), "fractions", 600.5)
    account.post("first", 661.25, Record(3_000, "alice"))
    account.post("first", 661, Record(3_000, "alice"))
    account.close_books(780.5)
    assert (account.balance(800), account.balance(800.5)) == (3_000, 3_000)
