"""Each fault strikes a healthy cluster, and puts back what it stopped."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from random import Random
from time import sleep
from typing import TypeAlias

from .testbed import DEAD_AFTER_S, Testbed

BRIEF_S = 1.5
FATAL_S = DEAD_AFTER_S + 3
"""Long enough to be declared dead, and for repair to begin."""


@dataclass(frozen=True)
class Victims:
    """The copies of one busy range, and one process of each other kind."""

    leader: str
    follower: str
    third: str
    approver: str
    router: str

    @classmethod
    def draw(cls, bed: Testbed, key: str, random: Random) -> "Victims":
        place = bed.ask("locate", key)
        leader = place["leader"] or place["voters"][0]
        follower, third = random.sample([voter for voter in place["voters"] if voter != leader], 2)
        approver, router = (random.choice(bed.named(role=role)) for role in ("approver", "router"))
        return cls(leader, follower, third, approver, router)


def kill_a_rack(bed: Testbed, victims: Victims) -> None:
    with bed.killed(*bed.rack_of(victims.leader)):
        sleep(FATAL_S)


def back_up_while_a_rack_fails(bed: Testbed, victims: Victims) -> None:
    with ThreadPoolExecutor(1) as pool:
        backup = pool.submit(bed.back_up)
        with bed.paused(*bed.rack_of(victims.leader)):
            sleep(0.3)
            kill_a_rack(bed, victims)
        backup.result()


def pause_a_leader_and_a_router(bed: Testbed, victims: Victims) -> None:
    """Both wake up believing that the old leader still leads."""
    with bed.paused(victims.leader):
        with bed.paused(victims.router):
            sleep(BRIEF_S)
        sleep(0.05)


def wipe_a_leader(bed: Testbed, victims: Victims) -> None:
    with bed.killed(victims.leader):
        bed.wipe_disk(victims.leader)


def kill_a_router_and_a_leader(bed: Testbed, victims: Victims) -> None:
    with bed.paused(victims.leader):
        sleep(0.1)
        with bed.killed(victims.router, victims.leader):
            sleep(0.5)


def pair_an_old_disk_with_a_lagging_copy(bed: Testbed, victims: Victims) -> None:
    """For a while, the only majority is two copies that both lack acknowledged writes."""
    bed.copy_disk(victims.follower)
    with ExitStack() as leader_down:
        with bed.killed(victims.third):
            sleep(1)
            leader_down.enter_context(bed.killed(victims.leader))
            with bed.killed(victims.follower):
                bed.restore_disk(victims.follower)
        sleep(BRIEF_S)


def lose_a_majority(bed: Testbed, victims: Victims) -> None:
    """For longer than a router waits, so that clients get `TRYAGAINLATER` and `UNKNOWN`."""
    with bed.paused(victims.follower, victims.third):
        sleep(0.3)
        with bed.killed(victims.leader):
            sleep(5)


def strand_a_leader(bed: Testbed, victims: Victims) -> None:
    """Its followers return and go on without it, so a write that it alone had must not have counted."""
    with ExitStack() as leader_down:
        with bed.killed(victims.follower, victims.third):
            sleep(BRIEF_S)
            leader_down.enter_context(bed.killed(victims.leader))
        sleep(FATAL_S)


def kill_everything(bed: Testbed, _: Victims) -> None:
    with bed.killed(*bed.processes):
        sleep(0.2)


def roll_back_an_approver_during_repair(bed: Testbed, victims: Victims) -> None:
    bed.copy_disk(victims.approver)
    with bed.paused(victims.leader):
        sleep(FATAL_S - 1)
        with bed.killed(victims.approver, bed.ask("status")["coordinator"]):
            bed.restore_disk(victims.approver)
        sleep(1)


def kill_the_control_plane_and_a_leader(bed: Testbed, victims: Victims) -> None:
    with bed.killed(*bed.named(role="approver"), *bed.named(role="coordinator")), bed.paused(victims.leader):
        sleep(2 * BRIEF_S)


def roll_back_a_leader_past_moves(bed: Testbed, victims: Victims) -> None:
    bed.copy_disk(victims.leader)
    kill_a_rack(bed, victims)
    bed.wait_until_healthy()
    with bed.killed(victims.leader):
        bed.restore_disk(victims.leader)


def pause_a_rack(bed: Testbed, victims: Victims) -> None:
    with bed.paused(*bed.rack_of(victims.leader)):
        sleep(FATAL_S)


def wipe_the_control_plane_in_part(bed: Testbed, victims: Victims) -> None:
    names = [victims.approver, victims.router, *bed.named(role="coordinator")]
    with bed.killed(victims.leader), bed.killed(*names):
        for name in names:
            bed.wipe_disk(name)


def pause_an_approver_and_the_coordinator_during_repair(bed: Testbed, victims: Victims) -> None:
    with bed.paused(victims.approver, bed.ask("status")["coordinator"]), bed.killed(victims.leader):
        sleep(2 * FATAL_S)


def kill_everything_during_repair(bed: Testbed, victims: Victims) -> None:
    with bed.killed(victims.leader):
        sleep(DEAD_AFTER_S + 0.7)
        with bed.killed(*(name for name in bed.processes if name != victims.leader)):
            sleep(0.2)


def lose_a_rack_until_it_is_repaired(bed: Testbed, victims: Victims) -> None:
    with bed.killed(*bed.rack_of(victims.leader)):
        sleep(FATAL_S)
        bed.wait_until_repaired()


def restart_a_source_during_repair(bed: Testbed, victims: Victims) -> None:
    with bed.killed(victims.leader):
        sleep(DEAD_AFTER_S + 1)
        with bed.killed(victims.follower):
            sleep(0.2)
        bed.wait_until_repaired()


def cut_a_leader_from_a_follower(bed: Testbed, victims: Victims) -> None:
    with bed.parted([victims.leader], [victims.follower]):
        sleep(FATAL_S)


def cut_a_leader_from_the_nodes(bed: Testbed, victims: Victims) -> None:
    """Routers and approvers still hear it."""
    with bed.parted([victims.leader], bed.named(role="node")):
        sleep(FATAL_S)


def cut_off_a_leader_with_a_router(bed: Testbed, victims: Victims) -> None:
    """That router's clients must get no old value from it."""
    with bed.parted([victims.leader, victims.router], bed.processes):
        sleep(FATAL_S)


def cut_off_a_rack_with_an_approver(bed: Testbed, victims: Victims) -> None:
    with bed.parted([*bed.rack_of(victims.leader), victims.approver], bed.processes):
        sleep(FATAL_S)


def kill_the_third_voter_beside_a_cut_link(bed: Testbed, victims: Victims) -> None:
    with bed.parted([victims.leader], [victims.follower]):
        sleep(BRIEF_S)
        with bed.killed(victims.third):
            sleep(BRIEF_S)


Fault: TypeAlias = Callable[[Testbed, Victims], None]

QUICK: list[Fault] = [
    pause_a_leader_and_a_router,
    wipe_a_leader,
    back_up_while_a_rack_fails,
    kill_a_router_and_a_leader,
    pair_an_old_disk_with_a_lagging_copy,
    strand_a_leader,
    kill_everything,
    roll_back_an_approver_during_repair,
    kill_the_control_plane_and_a_leader,
]
ALL = [
    *QUICK,
    kill_a_rack,
    lose_a_majority,
    roll_back_a_leader_past_moves,
    pause_a_rack,
    wipe_the_control_plane_in_part,
    pause_an_approver_and_the_coordinator_during_repair,
    kill_everything_during_repair,
]
CUTS: list[Fault] = [
    cut_a_leader_from_a_follower,
    cut_a_leader_from_the_nodes,
    cut_off_a_leader_with_a_router,
    cut_off_a_rack_with_an_approver,
    kill_the_third_voter_beside_a_cut_link,
]
