"""Payments across tags, through redis-py, while one range is down."""

from typing import Any

import redis

from cluster import Cluster, wait_until

CUSTOMERS = [f"key:{number:02x}:customer" for number in range(0, 256, 8)]


def test_a_range_that_is_down_stops_no_earlier_command_of_a_pipeline(cluster: Cluster) -> None:
    client: Any = redis.Redis("127.0.0.1", cluster.port, password=cluster.password)
    voters = {key: set(cluster.ask("locate", key)["voters"]) for key in CUSTOMERS}
    stranded = CUSTOMERS[0]
    victims = sorted(voters[stranded])[:2]
    *served, bank = (key for key in CUSTOMERS if not voters[key].issuperset(victims))

    def outcomes(commands: list[tuple[object, ...]]) -> list[bool]:
        pipeline = client.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        return [not isinstance(reply, redis.RedisError) for reply in pipeline.execute(raise_on_error=False)]

    def payments(payers: list[str]) -> list[tuple[object, ...]]:
        return [("ATOMIC", "ADD", payer, -1, "ADD", bank, 1) for payer in payers]

    assert all(outcomes(payments(CUSTOMERS)))
    for name in victims:
        cluster.stop([name])
    wait_until("the other ranges serve", lambda: all(outcomes(payments(served))))

    payers, expected = [*served, stranded], [*(True for _ in served), False]
    assert outcomes(payments(payers)) == expected
    assert outcomes([("MGET", payer, bank) for payer in payers]) == expected

    for name in victims:
        cluster.start(name)
    wait_until("all ranges are back", lambda: all(outcomes(payments(CUSTOMERS))))
    assert sum(map(int, client.mget(CUSTOMERS))) == 0
