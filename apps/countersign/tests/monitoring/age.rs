//! The console, `audit` and a new approver on an old log, with and without its first blocks.

use std::fs;
use std::time::{Duration, Instant};

use countersign_testkit::eventually;
use serde_json::Value;

use crate::console::Console;
use crate::old_log::{APPROVERS, OldCluster, Past};

const A_YEAR: Past =
    Past { nodes: 6, racks: 6, ranges: 32, days: 365, block_ms: 6 * 3_600_000, days_between_deaths: 20 };

fn heights(records: &Value) -> Vec<u64> {
    let mut heights: Vec<_> =
        records.as_array().unwrap().iter().map(|it| it["height"].as_u64().unwrap()).collect();
    heights.sort_unstable();
    heights
}

/// What an audit lists of the generated log. The approvers add to it, since no coordinator runs.
fn records(cluster: &OldCluster, arguments: &[&str]) -> Vec<Value> {
    generated(cluster, &cluster.audit(arguments).unwrap())
}

fn generated(cluster: &OldCluster, audit: &Value) -> Vec<Value> {
    let mut records = audit["records"].as_array().unwrap().clone();
    records.retain(|record| record["height"].as_u64().unwrap() <= cluster.height);
    records
}

/// An audit of one approver reads all, and then fails for that reason only.
fn audit_of_one(cluster: &OldCluster, arguments: &[&str]) -> Value {
    let said = cluster.audit(arguments).unwrap_err();
    let audit: Value = serde_json::Deserializer::from_str(&said).into_iter().next().unwrap().unwrap();
    assert!(audit["violations"] == 0 && said.contains("only one approver answered"), "{said}");
    audit
}

fn search(cluster: &OldCluster, console: &Console) -> Value {
    console.json(&format!("/search.json?q=range+{}", cluster.repaired))
}

fn has_caught_up(cluster: &OldCluster, found: &Value) -> bool {
    found["height"].as_u64().unwrap() >= cluster.height
}

/// The repaired range's history, once the console has all that it can get and says `gap` about the rest.
fn history(cluster: &OldCluster, arguments: &[&str], gap: Option<&str>) -> Vec<u64> {
    _ = fs::remove_file(cluster.dir().join("console.out"));
    let console = Console::start_in(cluster.dir(), cluster.dir(), arguments);
    eventually("the console has the history", || {
        let found = search(cluster, &console);
        let is_done =
            gap.map_or(found["failure"].is_null(), |gap| found["failure"].to_string().contains(gap));
        (is_done && has_caught_up(cluster, &found))
            .then(|| heights(&found["records"]))
            .ok_or(found.to_string())
    })
}

fn replace_with_an_empty_one(cluster: &mut OldCluster, name: &'static str) {
    cluster.kill(name);
    fs::remove_dir_all(cluster.data(name)).unwrap();
    cluster.restart(name);
}

#[test]
fn what_begins_at_a_checkpoint_finds_what_a_whole_replay_does() {
    let mut cluster = OldCluster::start(A_YEAR);
    let checkpoint = |arguments| cluster.audit(arguments).unwrap()["checkpoint"].as_u64();
    assert!(checkpoint(&["--since=100d"]) > Some(cluster.height / 2) && checkpoint(&["--list"]).is_none());
    let (whole, recent) = (records(&cluster, &["--list"]), records(&cluster, &["--since=100d"]));
    assert!(recent.len() > 50 && whole.len() > 2 * recent.len() && whole.ends_with(&recent));

    let of_range = heights(&cluster.audit(&["--range", &cluster.repaired.to_string()]).unwrap()["records"]);
    assert!(of_range[0] < 20);
    assert_eq!(history(&cluster, &[], None), of_range);

    // Each block now needs the new one's vote, and in the end an audit has only its log to read.
    replace_with_an_empty_one(&mut cluster, "a3");
    cluster.kill("a0");
    cluster.wait_for_block();
    cluster.wait_for_holding("a3", |after, _| after == 0);
    assert!(fs::read_to_string(cluster.dir().join("a3.log")).unwrap().contains("checked older blocks"));
    ["a1", "a2"].into_iter().for_each(|name| cluster.kill(name));
    cluster.restart("a3");
    cluster.wait_for_holding("a3", |after, through| after == 0 && through > cluster.height);
    assert_eq!(generated(&cluster, &audit_of_one(&cluster, &["--list"])), whole);
    assert!(audit_of_one(&cluster, &["--since=100d"])["checkpoint"].is_u64());
}

#[test]
fn archived_blocks_leave_the_approvers_and_are_still_audited_and_searched() {
    let mut cluster = OldCluster::start(A_YEAR);
    let whole = records(&cluster, &["--list"]);
    let of_range = history(&cluster, &[], None);
    let refusal = |output: std::process::Output| {
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal(cluster.archive("a0", "200d", "early")).contains("in use"));
    for name in APPROVERS {
        cluster.kill(name);
        assert!(refusal(cluster.archive(name, "29d", "early")).contains("last 30 days stay"));
        assert!(refusal(cluster.archive(name, "400d", "early")).contains("no whole volume"));
        assert!(refusal(cluster.archive(name, "200d", "charter")).contains("exists"));
        // Their archives overlap.
        let first = if name == "a0" { "200d" } else { "300d" };
        for (before, out) in [(first, "first"), ("100d", "second")] {
            let output = cluster.archive(name, before, &format!("{name}.{out}"));
            assert!(output.status.success(), "{output:?}");
        }
        assert!(!cluster.data(name).join("files/log.records").exists());
        cluster.restart(name);
        cluster.wait_for_holding(name, |after, through| after > 0 && through > cluster.height);
    }
    replace_with_an_empty_one(&mut cluster, "a3");
    cluster.wait_for_block();

    assert!(cluster.audit(&[]).unwrap_err().contains("--archive"));
    assert!(
        cluster
            .audit(&["--archive=a0.second"])
            .unwrap_err()
            .contains("name the archive of the blocks from 1")
    );
    assert!(cluster.audit(&["--since=50d"]).unwrap()["checkpoint"].is_u64());
    let archives = ["--archive=a0.first", "--archive=a1.second"];
    assert_eq!(records(&cluster, &[&archives[..], &["--list", "--export=all"]].concat()), whole);
    assert_eq!(records(&cluster, &["--verify=all", "--list"]), whole);
    assert_eq!(history(&cluster, &archives, None), of_range);
    let recent = history(&cluster, &[], Some("archived"));
    assert!(recent.len() < of_range.len() && of_range.ends_with(&recent));

    let path = cluster.dir().join("a0.first");
    let mut bytes = fs::read(&path).unwrap();
    let in_the_last_signature = bytes.len() - 20;
    bytes[in_the_last_signature] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert!(cluster.audit(&archives).unwrap_err().contains("a0.first gave block"));
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = work();
    println!("{what}: {:.2} s", started.elapsed().as_secs_f64());
    result
}

/// The figures of `docs/operate/performance.md`. It writes 18 GB under `TMPDIR`. `DAYS` shortens the log.
#[test]
#[ignore]
fn five_years_at_full_size() {
    let days = std::env::var("DAYS").map_or(5 * 365 + 1, |days| days.parse().unwrap());
    let past = Past { nodes: 450, racks: 30, ranges: 180_000, days, block_ms: 5_000, days_between_deaths: 7 };
    let mut cluster = timed("writing the log", || OldCluster::start(past));
    let size = |prefix| {
        let files = fs::read_dir(cluster.data("a0").join("files")).unwrap().map(Result::unwrap);
        let files = files.filter(|file| file.file_name().to_string_lossy().starts_with(prefix));
        files.map(|file| file.metadata().unwrap().len()).sum::<u64>()
    };
    println!("{} blocks in {} bytes, and checkpoints in {}", cluster.height, size("log"), size("checkpoint"));

    for _ in 0..3 {
        for since in ["--since=1h", "--since=7d"] {
            let audit = timed(since, || cluster.audit(&[since]).unwrap());
            println!(
                "  from block {}, {} records",
                audit["checkpoint"],
                audit["records"].as_array().unwrap().len()
            );
        }
        _ = fs::remove_file(cluster.dir().join("console.out"));
        timed("the console has checked the head", || {
            let console = Console::start_in(cluster.dir(), cluster.dir(), &[]);
            eventually("it has", || {
                has_caught_up(&cluster, &search(&cluster, &console)).then_some(()).ok_or(String::new())
            });
        });
        timed("an approver restarts", || {
            cluster.restart("a2");
            cluster.wait_for_holding("a2", |_, through| through >= cluster.height);
        });
        cluster.kill("a3");
        fs::remove_dir_all(cluster.data("a3")).unwrap();
        timed("a new approver is at the head", || {
            cluster.restart("a3");
            cluster.wait_for_holding("a3", |_, through| through >= cluster.height);
        });
        cluster.kill("a0");
        timed("and a block has its signature", || cluster.wait_for_block());
        cluster.restart("a0");
        cluster.wait_for_block();
    }

    _ = fs::remove_file(cluster.dir().join("console.out"));
    timed("the console has the whole history", || {
        let console = Console::start_in(cluster.dir(), cluster.dir(), &[]);
        while let found = search(&cluster, &console)
            && !(found["failure"].is_null() && has_caught_up(&cluster, &found))
        {
            std::thread::sleep(Duration::from_secs(1));
        }
        assert!(heights(&search(&cluster, &console)["records"])[0] < 20_000);
    });
    let audit = timed("a whole audit", || cluster.audit(&[]).unwrap());
    println!("  {audit}");
    cluster.wait_for_holding("a3", |after, through| {
        println!("the new approver has meanwhile checked {} blocks", through - after);
        true
    });
}
