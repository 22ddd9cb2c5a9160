//! What operators see of a transaction that cannot end.

use std::time::Duration;

use countersign_testkit::{Cluster, Spec, eventually, spread_key};
use serde_json::Value;

use crate::console::Console;
use crate::wait_for_health;

const RANGES: usize = 16;

fn locks(cluster: &Cluster) -> Value {
    eventually("status answers", || cluster.ask::<Value>(&["status"]))["locks"].take()
}

#[test]
fn a_key_that_is_locked_for_a_range_that_is_down_shows_everywhere_until_that_is_back() {
    let dead_after = Duration::from_secs(600);
    let cluster = Cluster::start(Spec { ranges: RANGES, dead_after, ..Spec::default() });
    let console = Console::start(&cluster, &[]);
    // Of two keys that are equally busy, the later one's range decides.
    let account = |range, attempt: usize| spread_key(range, RANGES, &attempt.to_string());
    let home = cluster.locate(&account(RANGES - 1, 0));
    let others = (0..RANGES - 1).map(|range| (range, cluster.locate(&account(range, 0))));
    let (payer, place) = others
        .min_by_key(|(_, it)| it.voters.iter().filter(|node| home.voters.contains(node)).count())
        .unwrap();
    let mut stopped = home.voters.clone();
    stopped.sort_by_key(|node| place.voters.contains(node));
    stopped.truncate(2);

    // A router that has noticed the outage in time takes no lock.
    let mut attempts = 0..;
    let locked = eventually("a key stays locked", || {
        let attempt = attempts.next().unwrap();
        let ([from, to], mut client) =
            ([payer, RANGES - 1].map(|range| account(range, attempt)), cluster.client());
        cluster.resume(&stopped);
        client.insist(&["GET", &to]);
        cluster.pause(&stopped);
        let reply = client.call(&["ATOMIC", "ADJUST", &from, "-1", "ADJUST", &to, "1"]).unwrap();
        (reply.error_code() == Some("UNKNOWN")).then_some(from).ok_or(format!("{reply:?}"))
    });
    wait_for_health(&cluster, "0s", 2, &["keys-locked"]);
    let shown = eventually("a read is seen to wait", || {
        std::thread::scope(|scope| {
            let read = scope.spawn(|| cluster.client().call(&["GET", &locked]));
            let looks = std::iter::repeat_with(|| locks(&cluster));
            looks.take_while(|_| !read.is_finished()).find(|it| it["waiting"] != 0).ok_or(String::new())
        })
    });
    assert!(shown["oldest_range"] == place.range && shown["deciding_range"] == home.range, "{shown}");
    let printed = String::from_utf8(cluster.run(&["status"]).stdout).unwrap();
    assert!(printed.contains(&format!("range {} decides its transaction", home.range)), "{printed}");
    let leader = eventually("it has a leader", || cluster.locate(&locked).leader.ok_or(String::new()));
    console.wait_for_metric(&format!(r#"node_oldest_lock_seconds{{node="{leader}""#), |age| age >= 10.0);

    cluster.resume(&stopped);
    eventually("the lock goes", || {
        let shown = [locks(&cluster), console.json("/view.json")["state"]["locks"].take()];
        shown
            .iter()
            .all(|it| it["oldest_ms"] == 0 && it["waiting"] == 0)
            .then_some(())
            .ok_or(format!("{shown:?}"))
    });
}
