import contextlib
from collections.abc import Iterator

import pytest

from cluster import Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Each file of tests has a cluster of its own."""
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("cluster"), routers=2)) as running:
        yield running
