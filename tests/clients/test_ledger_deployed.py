"""The ledger example as it is deployed: with TLS, as a teller, beside other data and a hung router."""

import signal
import subprocess
import time
from pathlib import Path

from cluster import PROGRAM, Cluster
from ledger import Ledger, Record, Routers
from settlement import SettlementAccount


def test_a_hung_router_costs_one_timeout(cluster: Cluster) -> None:
    routers = Routers(cluster.routers, cluster.password)
    routers.call("PING")
    cluster.send(["router1"], signal.SIGSTOP)
    try:
        began = time.monotonic()
        # The signal takes a moment to stop the router.
        while time.monotonic() - began < 2:
            routers.call("PING")
        assert 4 < time.monotonic() - began < 9
    finally:
        cluster.send(["router1"], signal.SIGCONT)


def test_the_trial_balance_counts_only_accounts(cluster: Cluster) -> None:
    ledger = Ledger(cluster.routers, cluster.password)
    ledger.open_account("carol", 700)
    SettlementAccount(Routers(cluster.routers, cluster.password), "bank", 0).post("1", 0, Record(30, "carol"))
    assert ledger.trial_balance() == ledger.reconcile()


def test_a_teller_posts_over_tls(cluster: Cluster, tmp_path: Path) -> None:
    certify = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=router -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*certify.split(), "-keyout", "key", "-out", "crt"], cwd=tmp_path, check=True)
    users = [str(PROGRAM), "user", f"--users={cluster.dir}/users.toml"]
    password = subprocess.check_output([*users, "add", "teller", "--write-once={*}:record:"], text=True)
    cluster.stop(["router2"])
    cluster.start("router2", f"--tls-certificate={tmp_path}/crt", f"--tls-key={tmp_path}/key")
    ledger = Ledger(cluster.routers[1:], password.strip(), "teller", ssl=True, ssl_ca_certs=f"{tmp_path}/crt")
    ledger.open_account("dave", 500)
    assert [ledger.debit("tea", "dave", 30, "shop") for _ in range(2)] == [470, 470]
