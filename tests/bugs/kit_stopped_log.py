"""A command log that stands still, while its approvers still let nodes go on without a peer."""

from kit import Cluster


def prepare(c: Cluster) -> None:
    c.prepare_cuts(c.named(role="approver"))


def stop_the_log(c: Cluster) -> None:
    """Until `c.cut()`."""
    approvers = c.named(role="approver")
    c.cut(*[(one, other) for one in approvers[:2] for other in approvers[2:]])
