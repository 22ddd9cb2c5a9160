//! Operators rebuild a range from its one surviving copy.

use countersign_rules::{Entry, Rebuild};
use countersign_types::Standing;
use countersign_types::command::Op;
use countersign_types::machine::TICK_MS;

use crate::cluster::{Cluster, FIRST, bytes};

const WRITES: usize = 4000;

#[test]
fn a_survivors_uncommitted_writes_are_spread_over_turns_and_outlast_a_crash_among_them() {
    for crashes in [false, true] {
        let mut cluster = Cluster::new(5, 1);
        let [survivor, lost @ ..] = cluster.voters();
        cluster.write("committed");
        cluster.lose(move |sent| lost.iter().any(|&node| sent.touches(node)));
        let keys: Vec<_> = (0..WRITES).map(|number| format!("key{number}")).collect();
        keys.iter().for_each(|key| cluster.submit(1, Op::Set { key: bytes(key), value: bytes(key) }));
        cluster.run(100);
        let copy = cluster.copy(survivor, FIRST).unwrap();
        assert!(copy.last.index - copy.applied.index >= WRITES as u64);
        lost.into_iter().for_each(|node| cluster.crash(node));
        // By now the router has given up, and sends none of them again.
        cluster.run(20_000);
        cluster.amend(|charter| {
            lost.iter().for_each(|node| charter.members[usize::from(node.0)].standing = Standing::Retired)
        });

        cluster.disk(survivor).take_work();
        cluster.decide(&Entry::Rebuild(cluster.keys.endorse(Rebuild { ranges: vec![(FIRST, survivor)] })));
        let mut written = 0;
        while written < WRITES / 2 {
            cluster.run(TICK_MS);
            written += cluster.disk(survivor).take_work().rows;
        }
        assert!(written < WRITES && cluster.copy(survivor, FIRST).is_some(), "{written} rows at once");
        if crashes {
            cluster.restart(survivor);
        }
        cluster.write("later");
        for key in keys.iter().step_by(97).chain(keys.last()).map(String::as_str).chain(["committed"]) {
            cluster.assert_holds(key);
        }
    }
}
