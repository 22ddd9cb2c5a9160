"""What each command does to one tag, as docs/use/commands.md says."""

from typing import Any, TypeAlias

from .record import Command, Reply

Store: TypeAlias = dict[str, Any]
"""Keys and their values, and under `ONCE id` a remembered command and reply."""

READS = ("GET", "MGET", "EXISTS", "RANGE")


def execute(store: Store, command: Command) -> Reply:
    """An error comes back as `-WORD`."""
    match command:
        case ["GET", key]:
            return store.get(key)
        case ["MGET", *keys]:
            return [store.get(key) for key in keys]
        case ["EXISTS", *keys]:
            return sum(key in store for key in keys)
        case ["RANGE", start, end]:
            return [word for key in sorted(store) if start <= key < end for word in (key, store[key])]
        case ["SET", key, value, *options]:
            return _set(store, key, value, options)
        case ["MSET", *pairs]:
            store.update(zip(pairs[::2], pairs[1::2], strict=True))
            return "OK"
        case ["SETNX" | "MSETNX", *pairs]:
            if any(key in store for key in pairs[::2]):
                return 0
            execute(store, ["MSET", *pairs])
            return 1
        case ["DEL", *keys]:
            return sum(store.pop(key, None) is not None for key in keys)
        case ["DELIFEQ", key, old]:
            return execute(store, ["DEL", key]) if store.get(key) == old else 0
        case ["DELRANGE", start, end]:
            execute(store, ["DEL", *(key for key in store if start <= key < end)])
            return "OK"
        case ["ATOMIC", *steps]:
            return _atomic(store, steps)
        case ["INCR", key]:
            return _add(store, key, 1)
        case ["DECRBY", key, amount]:
            return _add(store, key, -int(amount))
        case ["ADJUST", key, delta, "MIN", floor, "SET", record, value]:
            if int(store.get(key, 0)) + int(delta) < int(floor):
                return "-BELOWFLOOR"
            store[record] = value
            return _add(store, key, int(delta))
        case ["ONCE", identity, *write]:
            if f"ONCE {identity}" not in store:
                reply = execute(store, write)
                store[f"ONCE {identity}"] = tuple(write), tuple(reply) if isinstance(reply, list) else reply
            first_write, first_reply = store[f"ONCE {identity}"]
            if first_write != tuple(write):
                return "-IDREUSED"
            return list(first_reply) if isinstance(first_reply, tuple) else first_reply
    raise ValueError(f"the model lacks {command}")


def _atomic(store: Store, steps: list[str]) -> Reply:
    draft = dict(store)
    balances: list[Reply] = []
    while steps:
        match steps:
            case ["EXISTS" | "ABSENT" as condition, key, *steps]:
                if (key in draft) != (condition == "EXISTS"):
                    return "-CONDITION"
            case ["EQUALS", key, value, *steps]:
                if draft.get(key) != value:
                    return "-CONDITION"
            case ["ADJUST" | "ADD" as step, key, delta, "MIN", floor, *steps]:
                balances += [_add(draft, key, int(delta))] * (step == "ADJUST")
                if int(draft[key]) < int(floor):
                    return "-BELOWFLOOR"
            case ["ADJUST" | "ADD" as step, key, delta, *steps]:
                balances += [_add(draft, key, int(delta))] * (step == "ADJUST")
            case ["SET", key, value, *steps]:
                draft[key] = value
            case ["DEL", key, *steps]:
                draft.pop(key, None)
            case _:
                raise ValueError(f"the model lacks the steps {steps}")
    store.clear()
    store.update(draft)
    return balances


def _set(store: Store, key: str, value: str, options: list[str]) -> Reply:
    old: str | None = store.get(key)
    match options:
        case ["NX"] if old is not None:
            return None
        case ["XX"] if old is None:
            return None
        case ["IFEQ", expected] if old != expected:
            return None
    store[key] = value
    return old if options == ["GET"] else "OK"


def _add(store: Store, key: str, amount: int) -> int:
    total = int(store.get(key, 0)) + amount
    store[key] = str(total)
    return total
