"""Stock clients at their default settings. The test of redis-rs runs with the Rust tests."""

import asyncio
from pathlib import Path
from typing import Any

import pytest
import redis
import redis.asyncio

from cluster import Cluster

HERE = Path(__file__).parent


@pytest.mark.filterwarnings("ignore:.*experimental.*ifeq")
def test_redis_py(cluster: Cluster) -> None:
    client: Any = redis.Redis("127.0.0.1", cluster.port, password=cluster.password)
    assert client.ping()
    assert client.info()["loading"] == 0
    assert client.command()["get"]["arity"] == 2
    assert client.set("py:text", b"\0\xff", nx=True)
    assert client.set("py:text", "second", ifeq=b"\0\xff", get=True) == b"\0\xff"
    assert client.mget("py:text", "py:missing") == [b"second", None]
    assert client.incr("py:count") == 1

    posting = ("ONCE", "p1", "ADJUST", "{py}:balance", 100, "MIN", 0, "SET", "{py}:record:1", "opened")
    assert [client.execute_command(*posting) for _ in range(2)] == [100, 100]
    assert client.execute_command("RANGE", "{py}:record:", "{py}:record;") == [b"{py}:record:1", b"opened"]
    with pytest.raises(redis.ResponseError, match="BELOWFLOOR"):
        client.execute_command("ADJUST", "{py}:balance", -101, "MIN", 0)

    hold = ("ATOMIC", "ABSENT", "{py}:hold", "ADJUST", "{py}:held", 5, "SET", "{py}:hold", 5)
    assert client.execute_command(*hold) == [5]
    with pytest.raises(redis.ResponseError, match=r"CONDITION step 1 \(ABSENT"):
        client.execute_command(*hold)

    assert client.pipeline().incr("{py}:balance").get("{py}:record:1").execute() == [101, b"opened"]
    with client.pipeline() as watching:
        watching.watch("{py}:balance")
        client.decr("{py}:balance")
        watching.multi()
        with pytest.raises(redis.WatchError):
            watching.set("{py}:balance", 0).execute()

    keys = [b"py:many:%05d" % number for number in range(20_000)]
    pipeline = client.pipeline(transaction=False)
    for key in keys:
        pipeline.set(key, key * 20, get=True).get(key)
    assert pipeline.execute()[1::2] == [key * 20 for key in keys]
    assert list(client.scan_iter("py:many:*", count=500)) == keys
    with pytest.raises(redis.ResponseError, match="too many keys"):
        client.delete(*keys)
    assert sum(client.delete(*keys[at : at + 1_000]) for at in range(0, len(keys), 1_000)) == len(keys)


def test_redis_py_across_ranges(cluster: Cluster) -> None:
    client: Any = redis.Redis("127.0.0.1", cluster.port, password=cluster.password)
    payer, payee = b"\0payer", b"{payee}\xff"
    assert client.msetnx({payer: 100, payee: 0})
    payment = ("ONCE", "p1", "ATOMIC", "ADJUST", payer, -60, "MIN", 0, "ADD", payee, 60)
    assert [client.execute_command(*payment) for _ in range(2)] == [[40], [40]]
    with pytest.raises(redis.ResponseError, match="BELOWFLOOR step 1"):
        client.execute_command(*payment[2:])
    assert client.pipeline().decr(payer).incr(payee).execute() == [39, 61]
    for disturbed in (payer, payee):
        with client.pipeline() as watching:
            watching.watch(payer, payee)
            client.incr(disturbed)
            watching.multi()
            with pytest.raises(redis.WatchError):
                watching.set(payer, 0).set(payee, 0).execute()
    assert client.mget(payer, payee) == [b"40", b"62"]

    keys = [b"key:%03x:wide" % (4 * number) for number in range(1_001)]
    with pytest.raises(redis.ResponseError, match="too many tags"):
        client.mset(dict.fromkeys(keys, 1))
    assert client.mset(dict.fromkeys(keys[1:], 1))
    with pytest.raises(redis.ResponseError, match="too many tags"):
        client.mget(keys)
    assert client.mget(keys[:-1]) == [None, *[b"1"] * 999]
    assert (client.exists(*keys[1:]), client.delete(*keys[1:]), client.exists(*keys[1:])) == (1_000, 1_000, 0)


def test_redis_py_asyncio(cluster: Cluster) -> None:
    async def count() -> list[int]:
        client: Any = redis.asyncio.Redis(host="127.0.0.1", port=cluster.port, password=cluster.password)
        async with client:
            return list(await asyncio.gather(*(client.incr("asyncio:count") for _ in range(50))))

    assert sorted(asyncio.run(count())) == list(range(1, 51))


def test_node_redis(cluster: Cluster) -> None:
    assert cluster.run_client("node", str(HERE / "node/smoke.mjs")) == "passed\n"


def test_valkey_cli(cluster: Cluster) -> None:
    cli = ("valkey-cli", "-p", str(cluster.port))
    assert cluster.run_client(*cli, "SET", "cli:a", "1") == "OK\n"
    assert cluster.run_client(*cli, "-3", "INCR", "cli:a") == "2\n"
    assert "errors: 0, replies: 2" in cluster.run_client(
        *cli, "--pipe", stdin=b"SET cli:b 1\r\nINCR cli:b\r\n"
    )
    assert cluster.run_client(*cli, "--scan", "--pattern", "cli:*") == "cli:a\ncli:b\n"
    assert "Biggest string found" in cluster.run_client(*cli, "--bigkeys")


def test_valkey_benchmark(cluster: Cluster) -> None:
    options = (
        "-p",
        str(cluster.port),
        "-a",
        cluster.password,
        "-n",
        "5000",
        "-t",
        "ping,set,get,incr",
        "--csv",
    )
    lines = cluster.run_client("valkey-benchmark", *options).splitlines()
    assert [line.split('"')[1] for line in lines] == [
        "test",
        "PING_INLINE",
        "PING_MBULK",
        "SET",
        "GET",
        "INCR",
    ]
