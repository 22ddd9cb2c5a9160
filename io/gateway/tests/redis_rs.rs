//! redis-rs at its default settings, against a real cluster. `.ci/clients` tests the other stock clients.

use countersign_testkit::{Cluster, Spec};
use redis::{RedisResult, TypedCommands};

#[test]
fn redis_rs_works_unchanged() -> RedisResult<()> {
    let cluster = Cluster::start(Spec::default());
    let routers = cluster.routers();
    let client = redis::Client::open(format!("redis://:{}@{}", routers.password, routers.addresses[0]))?;
    let mut connection = client.get_connection()?;

    assert!(connection.set_nx("text", "first")?);
    assert_eq!(connection.mget(&["text", "missing"])?, [Some("first".into()), None]);

    let mut posting = redis::cmd("ONCE");
    posting.arg(&["p1", "ADJUST", "{a}:balance", "100", "SET", "{a}:record:1", "opened"]);
    assert_eq!([posting.query::<i64>(&mut connection)?, posting.query(&mut connection)?], [100, 100]);
    let overdraft = redis::cmd("ADJUST").arg(&["{a}:balance", "-101", "MIN", "0"]).exec(&mut connection);
    assert_eq!(overdraft.unwrap_err().code(), Some("BELOWFLOOR"));
    let records: Vec<(String, String)> =
        redis::cmd("RANGE").arg(&["{a}:record:", "{a}:record;"]).query(&mut connection)?;
    assert_eq!(records, [("{a}:record:1".into(), "opened".into())]);

    // The first attempt is disturbed, so the client must see it abort and run it again.
    let mut rival = client.get_connection()?;
    let mut seen = Vec::new();
    let (doubled,): (i64,) =
        redis::transaction(&mut connection, &["{a}:balance"], |connection, pipeline| {
            let balance = connection.get_int("{a}:balance")?.unwrap_or_default();
            if seen.is_empty() {
                rival.incr("{a}:balance", 1)?;
            }
            seen.push(balance);
            pipeline.incr("{a}:balance", balance).query(connection)
        })?;
    assert_eq!((seen, doubled), (vec![100, 101], 202));

    let scanned: Vec<String> = connection.scan_match("{a}:*")?.collect::<RedisResult<_>>()?;
    assert_eq!(scanned, ["{a}:balance", "{a}:record:1"]);
    Ok(())
}
