//! Nothing short of an unreadable range keeps a backup from being taken.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use countersign_testkit::{Cluster, Reply, Spec, eventually};
use serde_json::Value;

use crate::options::{contents, create, restore, set_all};
use crate::restores::{call, wait_for_health};
use crate::{cluster, log_in, second_cluster};

/// Longer than a leader takes to see whether its range's snapshots should go.
const A_SWEEP: Duration = Duration::from_secs(5);

/// Each open snapshot's token and the seconds that it has left.
fn listed(cluster: &Cluster) -> Vec<(String, i64)> {
    let Reply::Array(open) = cluster.client().insist(&["SNAPSHOT", "LIST"]) else { panic!() };
    let entry = |entry| match entry {
        Reply::Array(ref fields) if let [Reply::Bulk(token), _, Reply::Integer(left), _] = &fields[..] => {
            (String::from_utf8_lossy(token).into_owned(), *left)
        }
        other => panic!("{other:?}"),
    };
    open.into_iter().map(entry).collect()
}

fn run(program: &str, options: &str, paths: &[&Path]) {
    assert!(Command::new(program).args(options.split_whitespace()).args(paths).status().unwrap().success());
}

#[test]
#[ignore = "mounts file systems: run it under `unshare --map-root-user --mount`"]
fn a_backup_is_taken_while_disks_are_nearly_full() {
    let mut source = Cluster::start(Spec { nodes: 6, racks: 3, ranges: 24, ..Spec::default() });
    let [two, all, aside] = ["two", "all", "aside"].map(|name| source.scratch().join(name));
    let nodes = source.with_role("node");
    source.terminate(&nodes);
    for folder in nodes.iter().map(|node| &source.member(node).data_dir) {
        fs::rename(folder, &aside).unwrap();
        run("mount", "--mkdir -t tmpfs -o size=512m,mode=700 tmpfs", &[folder]);
        run("cp", "-aT", &[&aside, folder]);
        fs::remove_dir_all(&aside).unwrap();
    }
    source.restart(&nodes);
    set_all(&source, (0..2_000).step_by(10), "kept");
    let expected = contents(&source);
    // A node is nearly full with less than an eighth of its disk left.
    let fill = |nodes: &[String]| {
        for folder in nodes.iter().map(|node| &source.member(node).data_dir) {
            let free = rustix::fs::statvfs(folder).map(|disk| disk.f_bavail * disk.f_frsize).unwrap();
            let filler = folder.join(format!("filler{}", nodes.len()));
            run("fallocate", &format!("--length {}", free.saturating_sub(40 << 20).max(1)), &[&filler]);
        }
        eventually("they are full", || {
            let status: Value = source.ask(&["status"])?;
            let full =
                status["nodes"].as_array().unwrap().iter().filter(|it| it["stats"]["disk_full"] == true);
            (full.count() == nodes.len()).then_some(()).ok_or(String::new())
        });
    };
    fill(&source.locate("a").voters[..2]);
    create(&source, &two, &[]).unwrap();

    fill(&nodes);
    create(&source, &all, &["--share=1/2"]).unwrap();
    let Reply::Array(pairs) = &expected else { panic!() };
    let Reply::Bulk(last) = &pairs[pairs.len() - 2] else { panic!() };
    assert_eq!(source.client().insist(&[&b"DEL"[..], last]), Reply::Integer(1));
    sleep(A_SWEEP);
    create(&source, &all, &["--share=2/2"]).unwrap();
    for place in [two, all] {
        let target = second_cluster(1);
        restore(&target, &place, &[]).unwrap();
        assert!(contents(&target) == expected);
    }
    nodes.iter().for_each(|node| run("umount", "--lazy", &[&source.member(node).data_dir]));
}

#[test]
fn backups_that_stopped_and_a_read_only_user_neither_block_nor_spoil_a_backup() {
    let source = cluster(2, &[]);
    let place = |name: &str| source.scratch().join(name);
    set_all(&source, (0..2_000).step_by(100), "kept");
    let (expected, mut reader) = (contents(&source), log_in(&source, "reader", &["--read-only"]));
    for _ in 0..16 {
        assert!(matches!(call(&mut reader, "SNAPSHOT CREATE"), Reply::Bulk(_)));
    }
    let own = listed(&source);
    assert_eq!(call(&mut reader, "SNAPSHOT CREATE").error_code(), Some("ERR"));
    for number in 0..17 {
        create(&source, &place(&format!("stopped{number}")), &["--share=1/2"]).unwrap();
    }
    create(&source, &place("running"), &["--share=1/2"]).unwrap();

    let backups: Vec<_> =
        listed(&source).into_iter().filter(|it| own.iter().all(|own| own.0 != it.0)).collect();
    for (token, left) in &backups {
        assert!(*left <= 3_600, "a backup's lease is an hour");
        assert_eq!(call(&mut reader, &format!("SNAPSHOT DROP {token}")).error_code(), Some("NOPERM"));
    }
    wait_for_health(&source, "snapshots-left", true);
    eventually("status names them", || {
        let shown = String::from_utf8(source.run(&["status"]).stdout).unwrap();
        let names = |(token, _): &(String, i64)| shown.contains(&format!("{token} of a backup"));
        backups.iter().all(names).then_some(()).ok_or(shown.clone())
    });
    set_all(&source, (0..2_000).step_by(100), "later");
    create(&source, &place("running"), &["--share=2/2"]).unwrap();
    let target = second_cluster(1);
    restore(&target, &place("running"), &[]).unwrap();
    assert!(contents(&target) == expected);

    // What `health` advises.
    let mut admin = log_in(&source, "admin", &["--delete-spans"]);
    assert_eq!(call(&mut reader, &format!("SNAPSHOT DROP {}", own[0].0)), Reply::ok());
    for (token, _) in listed(&source) {
        assert_eq!(call(&mut admin, &format!("SNAPSHOT DROP {token}")), Reply::ok());
    }
    wait_for_health(&source, "snapshots-left", false);
}
