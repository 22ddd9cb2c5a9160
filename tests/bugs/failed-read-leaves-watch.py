"""redis-rs works unchanged, and an acknowledged write is saved.

Trigger: the `GET` inside a `redis::transaction` gets TRYAGAIN in an outage. The helper returns the error, and sends no
`UNWATCH`. Others write 80 MB to other keys. The connection then sends an unrelated `pipe().atomic()...exec()` on that tag.
Got: nil, though no one wrote the watched key. redis-rs returns that as `Ok(())`, and the deposit is not made.
CONTROL=1 pauses no node, and has the closure fail at once. Needs cargo, with the crate `redis` in its cache.
"""

import os
import signal
import subprocess
import time

from kit import Cluster, isolate, until, verdict

isolate()
CONTROL = bool(os.environ.get("CONTROL"))
MANIFEST = """[package]
name = "teller"
edition = "2021"
[dependencies]
redis = { version = "1.8", default-features = false }
"""
PROGRAM = """use redis::Commands;
fn step(text: String) {
    println!("{text}");
    std::io::stdin().read_line(&mut String::new()).unwrap();
}
fn main() -> redis::RedisResult<()> {
    let mut con = redis::Client::open(std::env::args().nth(1).unwrap())?.get_connection()?;
    step("connected".into());
    let debit: redis::RedisResult<()> = redis::transaction(&mut con, &["{a}balance"], |con, pipe| {
        step("watched".into());
        let balance: i64 = con.get("{a}balance")?;
        if std::env::var("CONTROL").is_ok() {
            redis::cmd("NOSUCH").exec(con)?;
        }
        pipe.set("{a}balance", balance - 30).ignore().query(con)
    });
    step(format!("{debit:?}"));
    let mut deposit = redis::pipe();
    deposit.atomic().incr("{a}balance", 1000).set("{a}record", "deposit");
    println!("{:?}", deposit.exec(&mut con));
    Ok(())
}
"""

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    (c.scratch / "src").mkdir()
    (c.scratch / "Cargo.toml").write_text(MANIFEST)
    (c.scratch / "src/main.rs").write_text(PROGRAM)
    target = os.environ.get("TELLER_TARGET", c.scratch / "target")
    subprocess.check_call(["cargo", "build", "-qj4", "--offline", "--target-dir", target], cwd=c.scratch)
    conn, nodes = c.conn(), [] if CONTROL else c.named(role="node")
    until(lambda: conn("SET", "{a}balance", 100) == b"OK", 20, "the range serves")
    argv = [f"{target}/debug/teller", f"redis://:{c.password}@{c.routers[0]}"]
    teller = c.spawn(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def step() -> str:
        assert teller.stdout
        print(file=teller.stdin, flush=True)
        return str(teller.stdout.readline().strip())

    assert teller.stdout and teller.stdout.readline() == "connected\n"
    assert step() == "watched"
    c.send(nodes, signal.SIGSTOP)
    debit = step()
    c.send(nodes, signal.SIGCONT)
    assert debit.startswith("Err"), debit
    until(lambda: conn("SET", "other", 1) == b"OK", 30, "the range serves again")
    for lot in range(0 if CONTROL else int(os.environ.get("WRITES", "20000"))):
        assert conn("SET", f"other{lot % 100}", "x" * 4000) == b"OK"
    time.sleep(3)
    deposit, (balance, record) = step(), conn("MGET", "{a}balance", "{a}record")
    verdict(
        deposit != "Ok(())" or record == b"deposit",
        f"after {debit[:50]}, the deposit gave {deposit}; the balance is {balance}, and its record {record}",
    )
