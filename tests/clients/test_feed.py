"""Stock clients read the change feed at their default settings."""

import contextlib
import json
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import redis

from cluster import PROGRAM, Cluster, wait_until

HERE = Path(__file__).parent


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("cluster"), 1, "--feeders=1")) as running:
        yield running


def feed_port(cluster: Cluster) -> int:
    return int(json.loads((cluster.dir / "cluster.json").read_text())["feed"].rpartition(":")[2])


def records(feed: Any, stream: str) -> list[dict[bytes, bytes]]:
    """Waits for the stream's first record, and returns all that it has."""

    def found() -> list[dict[bytes, bytes]]:
        return [fields for _, fields in feed.xrange(stream) if b"resolved" not in fields]

    wait_until(f"{stream} has a record", lambda: bool(found()))
    return found()


@pytest.mark.parametrize("protocol", [None, 2, 3])
def test_redis_py(cluster: Cluster, protocol: int | None) -> None:
    options: dict[str, Any] = {"protocol": protocol} if protocol else {}
    router: Any = redis.Redis("127.0.0.1", cluster.port, password=cluster.password)
    feed: Any = redis.Redis("127.0.0.1", feed_port(cluster), password=cluster.password, **options)
    tag = f"{{py{protocol}}}"
    key = tag.encode() + b"\0\xff"
    router.execute_command("ONCE", "p1", "ATOMIC", "SET", key, b"\r\n\xfe", "ADD", "{z}", 30)
    expected = {b"once": b"p1", b"op1": b"set", b"key1": key, b"value1": b"\r\n\xfe"}
    expected |= {b"op2": b"add", b"key2": b"{z}", b"value2": b"30"}
    assert records(feed, f"feed:{tag}") == [expected]
    assert repr(expected) in repr(feed.xread({f"feed:{tag}": 0}, count=1000, block=1000))
    assert not feed.xread({"feed:": "$"})


def test_node_clients(cluster: Cluster) -> None:
    assert cluster.run_client("node", str(HERE / "node/feed.mjs"), str(feed_port(cluster))) == "passed\n"


@pytest.mark.parametrize("protocol", ["-2", "-3"])
def test_valkey_cli(cluster: Cluster, protocol: str) -> None:
    cluster.run_client("valkey-cli", "-p", str(cluster.port), "SET", f"cli{protocol}", "1")
    read = ("valkey-cli", protocol, "-p", str(feed_port(cluster)), "XREAD", "STREAMS", "feed:cli", "0")
    expected = f"op1\nset\nkey1\ncli{protocol}\nvalue1\n1\n"
    wait_until("the write is read", lambda: expected in cluster.run_client(*read))


def test_tls_and_a_user_with_a_prefix(tmp_path: Path) -> None:
    certificate, key = str(tmp_path / "tls.crt"), str(tmp_path / "tls.key")
    subject = ("-subj", "/CN=feed", "-addext", "subjectAltName=IP:127.0.0.1")
    subprocess.run(
        ["openssl", "req", "-x509", "-nodes", *subject, "-keyout", key, "-out", certificate],
        capture_output=True,
        check=True,
    )
    with contextlib.closing(Cluster(tmp_path / "cluster", 1, "--feeders=1")) as cluster:
        redis.Redis("127.0.0.1", cluster.port, password=cluster.password).mset({"{ann}": 1, "{bob}": 2})
        cluster.stop(["feeder1"])
        cluster.start("feeder1", "--tls-certificate", certificate, "--tls-key", key)

        def connect(user: str, password: str) -> Any:
            return redis.Redis(
                "127.0.0.1",
                feed_port(cluster),
                username=user,
                password=password,
                ssl=True,
                ssl_ca_certs=certificate,
            )

        def answers(feed: Any) -> bool:
            with contextlib.suppress(redis.RedisError):
                return bool(feed.ping())
            return False

        def change_user(*words: str) -> Any:
            argv = [str(PROGRAM), "user", "--json", f"--users={cluster.dir}/users.toml", *words]
            printed = subprocess.run(argv, capture_output=True, check=True).stdout
            cluster.send(["feeder1"], signal.SIGHUP)
            return json.loads(printed)

        wait_until("the feeder is back", lambda: answers(connect("default", cluster.password)))
        feed = connect("ann", change_user("add", "ann", "--read-only", "--prefix", "{ann}")["password"])
        wait_until("the user can log in", lambda: answers(feed))
        assert records(feed, "feed:") == [{b"op1": b"set", b"key1": b"{ann}", b"value1": b"1"}]
        with pytest.raises(redis.exceptions.NoPermissionError):
            feed.xread({"feed:{bob}": 0})
        change_user("remove", "ann")
        wait_until("the user is logged out", lambda: not answers(feed))
