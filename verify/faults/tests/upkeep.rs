//! What clients leave behind, deleted records and old `ONCE` ids, holds up neither requests nor repair. Nor does
//! an outage cost more than what was missed.

use std::ops::Range;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use countersign_testkit::{Client, Cluster, Reply, Spec, eventually, spread_key};

const KEYS_PER_COMMAND: usize = 500;

/// Raises a flag when dropped, so that a failing test does not wait for ever for its other threads.
struct RaiseOnDrop<'a>(&'a AtomicBool);

impl Drop for RaiseOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn set_all(client: &mut Client, keys: &[String], value: &dyn Fn() -> String) {
    keys.iter().for_each(|key| client.queue(&["SET", key, &value()]));
    let replies: Vec<_> = keys.iter().map(|_| client.receive().unwrap()).collect();
    for (key, _) in keys.iter().zip(replies).filter(|(_, reply)| *reply != Reply::ok()) {
        assert_eq!(client.insist(&["SET", key, &value()]), Reply::ok());
    }
}

/// Records with ascending keys, as a settlement log has.
struct Records {
    prefix: &'static str,
    count: usize,
}

impl Records {
    fn key(&self, number: usize) -> String {
        format!("{}{number:09}", self.prefix)
    }

    fn purged(&self) -> usize {
        self.count / 5 * 2
    }

    fn write(&self, cluster: &Cluster) {
        self.in_batches(cluster, 0..self.count, |client, keys| set_all(client, keys, &|| "v".repeat(64)));
    }

    /// Deletes the oldest two fifths.
    fn purge(&self, cluster: &Cluster) {
        self.in_batches(cluster, 0..self.purged(), |client, keys| {
            assert!(client.insist(&[&["DEL".to_owned()], keys].concat()).number().is_some());
        });
    }

    fn in_batches(
        &self,
        cluster: &Cluster,
        numbers: Range<usize>,
        send: impl Fn(&mut Client, &[String]) + Sync,
    ) {
        let (next, routers) = (AtomicU64::new(numbers.start as u64), cluster.routers());
        let work = || {
            let mut client = routers.connect(0);
            loop {
                let first = next.fetch_add(KEYS_PER_COMMAND as u64, Relaxed) as usize;
                let keys: Vec<_> = (first..numbers.end).take(KEYS_PER_COMMAND).map(|n| self.key(n)).collect();
                if keys.is_empty() {
                    return;
                }
                send(&mut client, &keys);
            }
        };
        thread::scope(|scope| (0..16).for_each(|_| _ = scope.spawn(work)));
    }

    /// Lists across all the deleted records, from each side.
    #[track_caller]
    fn check_listings(&self, client: &mut Client) {
        let (start, first_kept, end) = (self.key(0), self.key(self.purged()), self.key(self.count));
        let Reply::Array(oldest) = client.insist(&["RANGE", &start, &end, "LIMIT", "1"]) else {
            panic!("RANGE failed")
        };
        assert_eq!(oldest.first(), Some(&Reply::bulk(&first_kept)));
        assert_eq!(client.insist(&["RANGE", &start, &first_kept, "REV"]), Reply::Array(Vec::new()));
    }
}

/// Runs `meanwhile`, and returns its result and when each of a bystander's commands ran.
fn with_bystander<T>(
    cluster: &Cluster,
    commands: &[Vec<&str>],
    meanwhile: impl FnOnce() -> T,
) -> (T, Vec<Range<Instant>>) {
    let (is_over, mut client) = (AtomicBool::new(false), cluster.client());
    thread::scope(|scope| {
        let bystander = scope.spawn(|| {
            let time = |command: &Vec<&str>| {
                let began = Instant::now();
                client.insist(command);
                began..Instant::now()
            };
            commands.iter().cycle().take_while(|_| !is_over.load(Relaxed)).map(time).collect()
        });
        let result = (RaiseOnDrop(&is_over), meanwhile()).1;
        (result, bystander.join().unwrap())
    })
}

/// Prints how long `action` took, and how long a bystander waited meanwhile.
fn measure(what: &str, cluster: &Cluster, commands: &[Vec<&str>], action: impl FnOnce()) {
    let (took, runs) = with_bystander(cluster, commands, || {
        thread::sleep(Duration::from_millis(20));
        let began = Instant::now();
        action();
        began.elapsed()
    });
    let mut waits: Vec<_> = runs.iter().map(|run| run.end - run.start).collect();
    waits.sort();
    let (count, p99, longest) = (waits.len(), waits[waits.len() * 99 / 100], waits[waits.len() - 1]);
    println!("{what}: {took:.2?}; {count} other requests, p99 {p99:.1?}, longest {longest:.1?}");
}

#[test]
fn a_purged_range_is_listed_without_holding_up_others_and_is_repaired() {
    // Within one tag a listing must be a snapshot, so it cannot be cut into pages.
    let records = Records { prefix: "{log}", count: 400_000 };
    let cluster = Cluster::start(Spec { nodes: 4, racks: 4, ranges: 1, ..Spec::default() });
    let pairs = |keys: &[String]| keys.iter().flat_map(|key| [key.clone(), "v".into()]).collect::<Vec<_>>();
    records.in_batches(&cluster, 0..records.count, |client, keys| {
        assert_eq!(client.insist(&[vec!["MSET".to_owned()], pairs(keys)].concat()), Reply::ok());
    });
    records.purge(&cluster);

    // If a listing ran on the leader's event loop, one read would wait for it and none would pass it. Later
    // listings skip the tombstones, and may be too quick to pass.
    let (mut client, end) = (cluster.client(), records.key(records.purged()));
    let list = |_| {
        let began = Instant::now();
        assert_eq!(client.insist(&["RANGE", "{log}", &end]), Reply::Array(Vec::new()));
        began..Instant::now()
    };
    let (listings, reads) = with_bystander(&cluster, &[vec!["GET", "other"]], || [0; 5].map(list));
    let passed = listings.map(|listing| {
        reads.iter().filter(|read| listing.contains(&read.start) && listing.contains(&read.end)).count()
    });
    assert!(passed.iter().any(|&count| count >= 8), "the reads that passed each listing: {passed:?}");
    records.check_listings(&mut client);

    cluster.kill(&[cluster.locate("{log}").leader.unwrap()]);
    cluster.wait_until_repaired();
    records.check_listings(&mut client);
    cluster.assert_clean();
}

/// `cargo test --release -p countersign-faults --test upkeep -- --ignored --nocapture --test-threads 1`
#[test]
#[ignore = "a measurement, which takes minutes"]
fn eight_million_records_are_purged_and_repaired() {
    let records = Records { prefix: "settlement/", count: 8_000_000 };
    // Splits by load would share the tombstones out among many ranges. With more nodes, some would hold little
    // else, and merge them away at once.
    let (dead_after, arguments) = (Duration::from_secs(5), vec!["--range-ops-per-s=10000000".into()]);
    let cluster =
        Cluster::start(Spec { nodes: 4, racks: 4, ranges: 64, dead_after, arguments, ..Spec::default() });
    records.write(&cluster);
    records.purge(&cluster);
    cluster.wait_until_repaired();

    // The victim's own ranges must first fail over, so the bystander uses those that the other nodes lead.
    let victim = cluster.locate(&records.key(0)).leader.unwrap();
    let keys = (0..64)
        .map(|range| spread_key(range, 64, "other"))
        .filter(|key| cluster.locate(key).leader.as_ref() != Some(&victim));
    let keys: Vec<_> = keys.collect();
    let commands: Vec<_> = keys.iter().flat_map(|key| [vec!["SET", key, "1"], vec!["GET", key]]).collect();
    let mut client = cluster.client();
    for what in ["the first listings", "the second listings", "the third listings"] {
        measure(what, &cluster, &commands, || records.check_listings(&mut client));
    }
    measure("from the kill to the end of repair", &cluster, &commands, || {
        cluster.kill(&[&victim]);
        cluster.wait_until_repaired();
    });
    records.check_listings(&mut client);
    cluster.assert_clean();
}

#[test]
#[ignore = "a measurement"]
fn commands_with_many_keys_are_served() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() });
    let mut client = cluster.client();
    for (count, bytes) in [(1_000, 1), (5_000, 1), (5_000, 1_500), (7, 1 << 20), (100_000, 1)] {
        let (records, value) = (Records { prefix: "{many}", count }, "v".repeat(bytes));
        for (name, values) in [("MSET", 1), ("MGET", 0), ("DEL", 0)] {
            let words =
                (0..count).flat_map(|n| [records.key(n)].into_iter().chain(vec![value.clone(); values]));
            let command: Vec<_> = [name.to_owned()].into_iter().chain(words).collect();
            let send = || assert_eq!(client.insist(&command).error_code(), (count > 5_000).then_some("ERR"));
            measure(
                &format!("{name} of {count} keys with {bytes} bytes"),
                &cluster,
                &[vec!["GET", "other"]],
                send,
            );
        }
    }
}

#[test]
fn every_id_expires_while_one_tag_takes_ascending_ids() {
    let arguments = vec!["--keep-once=10s".into()];
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, arguments, ..Spec::default() });
    let id = |number: u64| format!("{number:0200}");
    let (written, is_over, mut writer) = (AtomicU64::new(0), AtomicBool::new(false), cluster.client());
    thread::scope(|scope| {
        let _stop = RaiseOnDrop(&is_over);
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                let first = written.load(Relaxed);
                (first..first + 200).for_each(|n| writer.queue(&["ONCE", &id(n), "SET", "{busy}k", "1"]));
                (0..200).for_each(|_| drop(writer.receive().unwrap()));
                written.store(first + 200, Relaxed);
                thread::sleep(Duration::from_millis(25));
            }
        });
        let has_written =
            |count| if written.load(Relaxed) >= count { Ok(()) } else { Err("too few".to_owned()) };
        eventually("the busy tag has many ids", || has_written(20_000));

        // An id that is still kept refuses other arguments.
        let mut client = cluster.client();
        let samples = (0..20).map(|n| ("{busy}k", id(1000 * n))).chain([("{a}k", id(0)), ("{z}k", id(0))]);
        let samples: Vec<_> = samples.collect();
        for (key, id) in &samples[samples.len() - 2..] {
            assert_eq!(client.insist(&["ONCE", id, "SET", key, "1"]), Reply::ok());
            assert_ne!(client.insist(&["ONCE", id, "SET", key, "2"]), Reply::ok());
        }
        for (key, id) in &samples {
            eventually("an id expires", || match client.insist(&["ONCE", id, "SET", key, "2"]) {
                reply if reply == Reply::ok() => Ok(()),
                refusal => Err(format!("{key} {}: {refusal:?}", id.trim_start_matches('0'))),
            });
        }
    });
}

/// The bytes that a process's open connections have brought it.
fn received_bytes(pid: u32) -> u64 {
    let sockets = Command::new("ss").arg("-tinpHO").output().expect("iproute2 is installed").stdout;
    let (sockets, owner) = (String::from_utf8(sockets).unwrap(), format!("pid={pid},"));
    let fields = sockets.lines().filter(|line| line.contains(&owner)).flat_map(str::split_whitespace);
    fields.filter_map(|field| field.strip_prefix("bytes_received:")?.parse::<u64>().ok()).sum()
}

/// Three nodes of 128 MiB hold `records`. One is killed, and misses `writes` overwrites and as many new records, each
/// with a `value`, spread over `outage`. Another restarts half way. Returns the cluster, and the bytes of those records.
fn miss_writes(
    records: &Records,
    (writes, value): (usize, &dyn Fn() -> String),
    outage: Duration,
    range_bytes: &str,
) -> (Cluster, u64) {
    let arguments = ["--memory=128MiB", "--range-ops-per-s=10000000", range_bytes].map(String::from).into();
    let dead_after = Duration::from_secs(3600);
    let mut cluster =
        Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, dead_after, arguments, ..Spec::default() });
    records.write(&cluster);
    // n1 may lag, and would then miss more than is counted. Without n3, a write shows that it has all of that range.
    cluster.pause(&["n3"]);
    let keys: Vec<_> = (1..=256).map(|part| records.key(records.count * part / 256 - 1)).collect();
    set_all(&mut cluster.client(), &keys, &|| "v".repeat(64));
    cluster.resume(&["n3"]);
    let ranges = cluster.wait_until_repaired().ranges;
    cluster.kill(&["n1"]);
    let began = Instant::now();
    for (batch, first) in (0..writes).step_by(KEYS_PER_COMMAND).enumerate() {
        if batch == writes / KEYS_PER_COMMAND / 2 {
            cluster.terminate(&["n2"]);
            cluster.restart(&["n2"]);
        }
        let numbers =
            (first..first + KEYS_PER_COMMAND).flat_map(|n| [n * 7919 % records.count, records.count + n]);
        set_all(&mut cluster.client(), &numbers.map(|number| records.key(number)).collect::<Vec<_>>(), value);
        thread::sleep(outage.mul_f64(first as f64 / writes as f64).saturating_sub(began.elapsed()));
    }
    println!("{ranges} ranges became {} in {:.0?}", cluster.status().ranges, began.elapsed());
    (cluster, (2 * writes * (records.key(0).len() + value().len())) as u64)
}

fn bring_back(cluster: &mut Cluster) {
    cluster.restart(&["n1"]);
    cluster.wait_for_status("n1 leads again", |status| {
        status.under_replicated == 0 && status.node("n1").leaders > 0
    });
}

#[test]
fn a_node_that_missed_more_than_the_logs_hold_in_memory_copies_no_range_again() {
    let records = Records { prefix: "settlement/", count: 1_000_000 };
    let (mut cluster, missed) =
        miss_writes(&records, (100_000, &|| "w".repeat(64)), Duration::ZERO, "--range-bytes=16MiB");
    bring_back(&mut cluster);
    let status: serde_json::Value = cluster.ask(&["status"]).unwrap();
    let n1 = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == "n1").unwrap();
    let copied = n1["stats"]["copied_bytes"].as_u64().unwrap();
    assert!((missed / 4..2 * missed).contains(&copied), "it took in {copied} bytes, having missed {missed}");

    cluster.kill(&["n3"]);
    for number in (0..100_000).step_by(997).flat_map(|n| [n * 7919 % records.count, records.count + n]) {
        assert_eq!(cluster.client().insist(&["GET", &records.key(number)]), Reply::bulk("w".repeat(64)));
    }
    assert!(
        cluster.alerts().iter().all(|alert| !alert.kind.starts_with("cop") && alert.kind != "answers-differ")
    );
}

/// `OUTAGE_S`, `RECORDS`, `WRITES` and `VALUE_BYTES` change the outage.
#[test]
#[ignore = "a measurement, which takes minutes"]
fn a_node_returns_after_ten_minutes() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let (outage, writes) = (Duration::from_secs(setting("OUTAGE_S", 600)), setting("WRITES", 600_000));
    let value_bytes = setting("VALUE_BYTES", 64);
    let noise = || (0..value_bytes).map(|_| rand::random_range('!'..='~')).collect();
    let records = Records { prefix: "settlement/", count: setting("RECORDS", 8_000_000) as usize };
    let (mut cluster, missed) =
        miss_writes(&records, (writes as usize, &noise), outage, "--range-bytes=32MiB");
    let (key, mut client, is_over) = (records.key(0), cluster.client(), AtomicBool::new(false));
    let (began, mut waits) = (Instant::now(), Vec::new());
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                let began = Instant::now();
                client.insist(&["SET", &key, "bystander"]);
                waits.push(began.elapsed());
                thread::sleep(Duration::from_millis(5));
            }
        });
        let _end = RaiseOnDrop(&is_over);
        bring_back(&mut cluster);
    });
    let (took, received) = (began.elapsed(), received_bytes(cluster.pid("n1")));
    waits.sort();
    let (p99, longest) = (waits[waits.len() * 99 / 100], waits[waits.len() - 1]);
    println!("it missed {missed} bytes of keys and values, and received {received} in {took:.1?}");
    println!("a bystander's writes meanwhile: p99 {p99:.1?}, longest {longest:.1?}");
    for node in cluster.with_role("node") {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(&node))).unwrap();
        println!("{node}: {}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap());
    }
}
