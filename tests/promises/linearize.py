"""Looks for one order of a tag's commands that explains every reply.

The order must respect real time and each connection's order of sending. A `TRYAGAINLATER` has no place in
it. An `UNKNOWN` or a lost reply may have one, but not after its connection's next acknowledged write to the
tag.

The search sweeps through time with every *world* that is still possible: a state of the tag, and which of the
commands in flight it has seen. When a reply arrives, each world must run that command, perhaps after others.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any, TypeAlias

from .model import READS, execute
from .record import LOST, Command, Exchange, Reply, error_of, is_unanswered

State: TypeAlias = frozenset[tuple[str, Any]]
World: TypeAlias = tuple[State, frozenset["Step"], frozenset["Step"]]
"""The state, the answered steps that ran before their replies arrived, and the unanswered ones that ran."""

FAILED_WATCH: dict[str, Reply] = {"a key that no one writes": "a value"}
"""A guard that never holds, since `EXEC` must abort after a `WATCH` that failed."""
NO_SUCH_REPLY: Reply = {"error": "a reply to an EXEC that should have aborted"}
SURE_WRITES = ("MSET", "INCR", "DECRBY")


@dataclass(eq=False)
class Step:
    """One command, or one transaction."""

    exchange: Exchange
    commands: list[Command]
    guard: dict[str, Reply] = field(default_factory=dict)
    """What was read after a `WATCH`, and so must still be there."""
    follows: "Step | None" = None
    precedes: "Step | None" = None

    @property
    def answered(self) -> bool:
        return not is_unanswered(self.exchange.reply)

    @property
    def tag(self) -> str:
        return next(word for word in self.commands[0] if word[0] == "{").partition("}")[0] + "}"

    @property
    def surely_wrote(self) -> bool:
        return self.answered and (self.exchange.reply == "OK" or self.commands[0][0] in SURE_WRITES)

    def run(self, state: State) -> State | None:
        """The next state, or None if this one cannot have given the reply."""
        store = dict(state)
        if any(store.get(key) != value for key, value in self.guard.items()):
            return None
        replies = [execute(store, command) for command in self.commands]
        expected = replies if self.exchange.command == ["EXEC"] else replies[0]
        error = error_of(self.exchange.reply)
        if self.answered and expected != (f"-{error}" if error else self.exchange.reply):
            return None
        return state if self.exchange.command[0] in READS else frozenset(store.items())


def histories(exchanges: list[Exchange]) -> dict[str, list[Step]]:
    by_tag: dict[str, list[Step]] = defaultdict(list)
    for _, connection in itertools.groupby(exchanges, lambda each: (each.client, each.connection)):
        last_answered: dict[str, Step] = {}
        unanswered: dict[str, list[Step]] = defaultdict(list)
        for step in _steps(connection):
            tag = step.tag
            step.follows = last_answered.get(tag)
            if step.answered:
                last_answered[tag] = step
            else:
                unanswered[tag].append(step)
            if step.surely_wrote:
                for earlier in unanswered.pop(tag, []):
                    earlier.precedes = step
            by_tag[tag].append(step)
    return by_tag


def _steps(connection: Iterator[Exchange]) -> Iterator[Step]:
    """Folds transactions, and leaves out what certainly had no effect and showed nothing."""
    is_watching = has_lost_watches = False
    guard: dict[str, Reply] = {}
    queued: list[Command] | None = None
    for exchange in connection:
        name, reply = exchange.command[0], exchange.reply
        if name == "WATCH":
            is_watching, guard = reply == "OK", {}
            has_lost_watches |= not is_watching
        elif name == "MULTI":
            queued = []
        elif name == "EXEC":
            if queued and not _is_due_abort(reply, is_watching, has_lost_watches):
                must_abort = has_lost_watches or (is_watching and error_of(reply) == "TRYAGAINLATER")
                if must_abort and error_of(reply) != LOST:
                    yield Step(replace(exchange, reply=NO_SUCH_REPLY), queued)
                else:
                    yield Step(exchange, queued, dict(FAILED_WATCH) if has_lost_watches else guard)
            is_watching, has_lost_watches, guard, queued = False, False, {}, None
        elif queued is not None:
            queued.append(exchange.command)
        else:
            if is_watching and is_unanswered(reply):
                is_watching, has_lost_watches = False, True
            if error_of(reply) != "TRYAGAINLATER" and not (name in READS and is_unanswered(reply)):
                if is_watching:
                    guard[exchange.command[1]] = reply
                yield Step(exchange, [exchange.command])


def _is_due_abort(reply: Reply, is_watching: bool, has_lost_watches: bool) -> bool:
    """Whether the manual allows this reply to an `EXEC`, and says that nothing was written."""
    if not is_watching:
        return error_of(reply) == ("EXECABORT" if has_lost_watches else "TRYAGAINLATER")
    cause = reply.get("text", "") if isinstance(reply, dict) and error_of(reply) == "EXECABORT" else ""
    return reply is None or (not has_lost_watches and "because of: TRYAGAINLATER" in cause)


def first_impossible(history: list[Step]) -> Exchange | None:
    """The earliest reply that no order explains."""
    moments = [(step.exchange.sent, False, step) for step in history]
    moments += [(step.exchange.done, True, step) for step in history if step.answered]
    worlds: set[World] = {(frozenset(), frozenset(), frozenset())}
    flying: set[Step] = set()
    for _, is_reply, step in sorted(moments, key=lambda moment: moment[:2]):
        if not is_reply:
            flying.add(step)
            continue
        over = {step} | {other for other in flying if other.precedes is step}
        worlds = {(state, ran - over, guessed - over) for state, ran, guessed in _reach(worlds, flying, step)}
        flying -= over
        if not worlds:
            return step.exchange
    return None


def _reach(worlds: set[World], flying: set[Step], goal: Step) -> Iterator[World]:
    """Every way to run `goal`. A world is dropped if its like was reached with fewer unanswered steps."""
    reached: dict[tuple[State, frozenset[Step]], list[frozenset[Step]]] = defaultdict(list)
    queue = sorted(worlds, key=lambda world: len(world[2]))
    for state, ran, guessed in queue:
        if any(fewer <= guessed for fewer in reached[state, ran]):
            continue
        reached[state, ran].append(guessed)
        if goal in ran:
            yield state, ran, guessed
            continue
        for step in flying - ran - guessed:
            if (step.follows in flying and step.follows not in ran) or step.precedes in ran:
                continue
            if (after := step.run(state)) is not None:
                queue.append(
                    (after, ran | {step}, guessed) if step.answered else (after, ran, guessed | {step})
                )
