"""Stock clients, at their default settings, repeat no write that has succeeded."""

import asyncio
import contextlib
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import glide_sync
import pytest
import redis
import redis.asyncio
import valkey

from cluster import PROGRAM, Cluster, wait_until

PASSWORD = "p" * 24
COUNTERS = 40_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    flags = ("--ranges=16", "--dead-after=10m")
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("cluster"), 2, *flags)) as running:
        yield running


def connect(cluster: Cluster, router: int = 0, **login: Any) -> Any:
    port = int(cluster.routers[router].rpartition(":")[2])
    return redis.Redis("127.0.0.1", port, **(login or {"password": cluster.password}))


def succeeds(call: Callable[[], object]) -> bool:
    with contextlib.suppress(redis.RedisError):
        call()
        return True
    return False


def edit_users(cluster: Cluster, *words: str) -> None:
    argv = [str(PROGRAM), "user", f"--users={cluster.dir / 'users.toml'}", *words]
    subprocess.run(argv, input=PASSWORD.encode(), stdout=subprocess.DEVNULL, check=True)


def add_user(cluster: Cluster, name: str) -> Any:
    edit_users(cluster, "add", name, f"--prefix={name}:", "--password-stdin")
    cluster.send(["router1"], signal.SIGHUP)
    client = connect(cluster, username=name, password=PASSWORD)
    wait_until("the router has the user", lambda: succeeds(client.ping))
    return client


def disturb_pipeline(cluster: Cluster, client: Any, prefix: str, disturb: Callable[[], None]) -> list[Any]:
    """Raises each of many counters once, and checks that the replies tell the truth. Returns the errors."""
    keys = [f"{prefix}:{number:05}" for number in range(COUNTERS)]
    pipeline, onlooker = client.pipeline(transaction=False), connect(cluster, 1)
    for key in keys:
        pipeline.incr(key)
    with ThreadPoolExecutor(1) as pool:
        sending = pool.submit(pipeline.execute, raise_on_error=False)
        while not onlooker.get(keys[0]) and not sending.done():
            pass
        disturb()
        replies = sending.result()
    stored = [value for at in range(0, COUNTERS, 1000) for value in onlooker.mget(keys[at : at + 1000])]
    assert set(stored) <= {None, b"1"}, "a counter was raised twice"
    known = [
        (reply, value) for reply, value in zip(replies, stored, strict=True) if "UNKNOWN" not in str(reply)
    ]
    assert all((reply == 1) == (value == b"1") for reply, value in known)
    return [reply for reply in replies if reply != 1]


def test_new_rights_leave_a_pipeline_alone(cluster: Cluster) -> None:
    client = add_user(cluster, "teller")
    edit_users(cluster, "remove", "teller")
    edit_users(cluster, "add", "teller", "--prefix=teller:", "--prefix=report:", "--password-stdin")
    errors = disturb_pipeline(cluster, client, "teller", lambda: cluster.send(["router1"], signal.SIGHUP))
    assert not any("NOAUTH" in str(error) for error in errors)
    wait_until("the new rights hold", lambda: succeeds(lambda: client.set("report:1", 1)))


def test_a_new_password_has_no_pipeline_sent_again(cluster: Cluster) -> None:
    """The client can log in again at once, as one does that fetches its password from a vault."""
    client = add_user(cluster, "clerk")
    users = cluster.dir / "users.toml"
    argv = [str(PROGRAM), "user", f"--users={users}", "password", "clerk", "--password-stdin"]
    subprocess.run(argv, input=b"q" * 24, stdout=subprocess.DEVNULL, check=True)
    connection = client.connection_pool.get_connection()
    connection.password = "q" * 24
    client.connection_pool.release(connection)
    disturb_pipeline(cluster, client, "clerk", lambda: cluster.send(["router1"], signal.SIGHUP))

    def is_served_after_a_pause() -> bool:
        time.sleep(1.5)
        return succeeds(client.ping)

    wait_until("the pool has logged in again", is_served_after_a_pause)


def test_a_router_that_is_restarted_has_no_pipeline_sent_again(cluster: Cluster) -> None:
    def restart() -> None:
        cluster.stop(["router1"], signal.SIGTERM)
        cluster.start("router1")

    client = connect(cluster)
    disturb_pipeline(cluster, client, "restarted", restart)
    wait_until("the router serves", lambda: succeeds(lambda: client.get("restarted:00000")))


def test_a_pipeline_with_more_replies_than_a_router_holds_is_not_sent_again(cluster: Cluster) -> None:
    client, padding = connect(cluster), "p" * 1000
    client.set("large" + padding, "v" * 10_000)
    pipeline = client.pipeline(transaction=False).incr("before")
    for _ in range(50_000):
        pipeline.get("large" + padding)
    assert pipeline.execute(raise_on_error=False)[0] == 1
    assert client.get("before") == b"1"


def test_pipelines_that_together_fill_a_routers_memory_are_not_sent_again(cluster: Cluster) -> None:
    onlooker, key = connect(cluster, 1), "filling" + "p" * 3000
    onlooker.set(key, "v" * 16_000)

    def send(number: int) -> None:
        pipeline = connect(cluster).pipeline(transaction=False).incr(f"filling:{number}")
        for _ in range(10_000):
            pipeline.get(key)
        pipeline.execute(raise_on_error=False)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(send, range(12)))
    assert {onlooker.get(f"filling:{number}") for number in range(12)} <= {None, b"1"}
    assert connect(cluster).info()["evicted_clients"] == 0


def test_a_slow_pipeline_that_overfills_its_socket_is_not_sent_again(cluster: Cluster) -> None:
    """Each read has a round trip of its own. With asyncio, one timeout covers all the writing."""
    key = "slow" + "p" * 4000

    async def send() -> Any:
        async with redis.asyncio.Redis(
            host="127.0.0.1", port=cluster.port, password=cluster.password
        ) as client:
            pipeline = client.pipeline(transaction=False)
            for _ in range(5_000):
                pipeline.incr(key)
                pipeline.strlen(key)
            return await pipeline.execute(raise_on_error=False)

    assert asyncio.run(send())[0] == 1


def test_a_router_that_wakes_runs_no_write_that_its_client_has_given_up(cluster: Cluster) -> None:
    client = connect(cluster)
    client.ping()
    cluster.send(["router1"], signal.SIGSTOP)
    with ThreadPoolExecutor(1) as pool:
        time.sleep(1)
        sending = pool.submit(client.incr, "woken")
        time.sleep(6)
        cluster.send(["router1"], signal.SIGCONT)
        with contextlib.suppress(redis.ResponseError):
            sending.result()
    assert connect(cluster, 1).get("woken") in (None, b"1")


def debit_with_python(library: Any) -> Callable[[Cluster, str, str], str]:
    def debit(cluster: Cluster, down: str, balance: str) -> str:
        pipeline = library("127.0.0.1", cluster.port, password=cluster.password).pipeline(transaction=False)
        return " ".join(map(str, pipeline.get(down).decrby(balance, 30).execute(raise_on_error=False)))

    return debit


def debit_with_node(library: str) -> Callable[[Cluster, str, str], str]:
    script = str(Path(__file__).parent / "node/debit.mjs")
    return lambda cluster, down, balance: cluster.run_client("node", script, library, down, balance)


def debit_with_glide(cluster: Cluster, down: str, balance: str) -> str:
    """Glide gives up after 250 ms, and so sees neither reply. Only its time to connect is not the default."""
    configuration = glide_sync.GlideClientConfiguration(
        [glide_sync.NodeAddress("127.0.0.1", cluster.port)],
        credentials=glide_sync.ServerCredentials(cluster.password),
        advanced_config=glide_sync.AdvancedGlideClientConfiguration(connection_timeout=60_000),
    )
    client = glide_sync.GlideClient.create(configuration)
    with contextlib.closing(client), pytest.raises(glide_sync.TimeoutError):
        client.exec(glide_sync.Batch(is_atomic=False).get(down).decrby(balance, 30), raise_on_error=False)
    return ""


CLIENTS = {
    "glide": debit_with_glide,
    "redis-py": debit_with_python(redis.Redis),
    "valkey-py": debit_with_python(valkey.Valkey),
    "ioredis": debit_with_node("ioredis"),
    "node-redis": debit_with_node("node-redis"),
}


def test_a_failed_read_has_no_debit_behind_it_sent_again(cluster: Cluster) -> None:
    client = connect(cluster)
    voters = {key: cluster.ask("locate", key)["voters"] for key in (f"key:{at:x}8" for at in range(16))}
    down = next(iter(voters))
    lost = voters[down][:2]
    sound = next(key for key, own in voters.items() if not set(lost) <= set(own))
    for node in lost:
        cluster.stop([node])
    for name, debit in CLIENTS.items():
        balance = sound + name
        wait_until("the sound range serves", lambda: succeeds(lambda: client.set(balance, 1000)))  # noqa: B023
        replies = debit(cluster, down, balance)
        assert name == "glide" or ("TRYAGAINLATER" in replies and "970" in replies), f"{name}: {replies}"
        wait_until("the debit is made", lambda: client.get(balance) != b"1000")  # noqa: B023
        assert client.get(balance) == b"970", name
    assert client.get(sound + "glide") == b"970"
