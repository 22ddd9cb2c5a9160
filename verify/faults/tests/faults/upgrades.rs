//! The last release's program and this one, in one cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, SystemTime};

use countersign_faults::Rig;
use countersign_testkit::{Cluster, Reply, Reservation, Spec, Status, eventually, program, spread_key};
use serde_json::Value;

use crate::{arguments as names, start};

const BULK_BYTES: usize = 4 << 20;
const CANARIES: &str = "n1 n2 a1 c1 feeder1 router1";

/// Runs a command in the cluster's scratch folder.
fn command(cluster: &Cluster, program: &Path, line: &str) -> Command {
    let mut command = Command::new(program);
    command.args(line.split(' ')).current_dir(cluster.scratch());
    command
}

#[track_caller]
fn run(cluster: &Cluster, program: &Path, line: &str) -> String {
    let output = command(cluster, program, line).output().unwrap();
    assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// It is killed when the test ends.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

fn install(cluster: &mut Cluster, name: &str, program: &Path) {
    cluster.argv_mut(name)[0] = program.to_str().unwrap().into();
}

/// Has `roll` of this program bring the processes to it. Its command only asks the test, which owns them.
fn roll(rig: &mut Rig, to: &Path, which: &str) {
    let asked = rig.cluster.scratch().join("to-restart");
    fs::create_dir_all(&asked).unwrap();
    let mut roll = command(&rig.cluster, to, &format!("roll --dir cluster {which} --exec"));
    roll.arg("cd to-restart && touch $NAME && while [ -e $NAME ]; do sleep 0.05; done");
    let mut roll = Running(roll.spawn().unwrap());
    while roll.0.try_wait().unwrap().is_none() {
        for request in fs::read_dir(&asked).unwrap().map(Result::unwrap) {
            let name = request.file_name().into_string().unwrap();
            rig.cluster.terminate(&[&name]);
            install(&mut rig.cluster, &name, to);
            rig.restart(&[name]);
            fs::remove_file(request.path()).unwrap();
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    assert!(roll.0.wait().unwrap().success(), "the roll of {which} stopped");
    rig.note(format_args!("{which}: they run {}. {:?}", to.display(), rig.load.counts()));
}

/// Only stopping a router may cost a client anything: its connection.
#[track_caller]
fn roll_unnoticed(rig: &mut Rig, to: &Path, which: &str) {
    let before = rig.load.counts().failed();
    let (routers, others): (Vec<_>, Vec<_>) = which.split(' ').partition(|it| it.starts_with("router"));
    roll(rig, to, &others.join(" "));
    assert_eq!(rig.load.counts().failed(), before, "requests failed while {others:?} were replaced");
    if !routers.is_empty() {
        roll(rig, to, &routers.join(" "));
    }
}

#[track_caller]
fn await_versions(rig: &Rig, count: usize) -> BTreeSet<String> {
    eventually("status shows each process's version", || {
        let status: Value = rig.cluster.ask(&["status"])?;
        let processes = ["nodes", "others"].into_iter().flat_map(|list| status[list].as_array().unwrap());
        let versions: Option<BTreeSet<_>> =
            processes.map(|process| process["version"].as_str().map(String::from)).collect();
        versions.filter(|versions| versions.len() == count).ok_or(status.to_string())
    })
}

/// Of the processes' folders.
fn formats(cluster: &Cluster, processes: &[String]) -> Vec<String> {
    let folders = processes.iter().flat_map(|name| fs::read_dir(&cluster.member(name).data_dir).unwrap());
    let files = folders.flat_map(|folder| fs::read_dir(folder.unwrap().path())).flatten();
    let files = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    BTreeSet::from_iter(files.filter(|name| name.starts_with("format-"))).into_iter().collect()
}

/// Copies move, and the log grows, between every pairing of the two programs.
fn move_copies(rig: &Rig, node: &str) {
    rig.cluster.enact(&format!("drain {node}"));
    rig.cluster.wait_for_status("it is empty", |status| status.node(node).copies == 0);
    rig.cluster.enact(&format!("undrain {node}"));
    rig.cluster.wait_for_status("it is filled", |it| it.node(node).copies > 0 && it.moves_open == 0);
    for proposal in ["drain", "undrain"] {
        fs::remove_file(rig.cluster.scratch().join(format!("{proposal}-{node}"))).unwrap();
    }
}

/// Large images take another way to the disk than small ones.
fn fill_a_range(cluster: &Cluster, node: &str) {
    let mut prefixes = (0..32).map(|range| spread_key(range, 32, "bulk"));
    let prefix = prefixes.find(|key| cluster.locate(key).voters.iter().any(|it| it == node)).unwrap();
    let mut client = cluster.client();
    for row in 0..BULK_BYTES >> 14 {
        assert_eq!(client.insist(&["SET", &format!("{prefix}{row}"), &"v".repeat(1 << 14)]), Reply::ok());
    }
}

fn crash(rig: &mut Rig, which: &str) {
    rig.cluster.lose_power(&names(which));
    rig.write_everywhere();
    rig.restart(&names(which));
    rig.wait_until_healthy();
}

/// Starts a stopped process with the old program, and then with the new one.
#[track_caller]
fn assert_old_program_stops(rig: &mut Rig, name: &str, [old, new]: [&Path; 2], saying: &str) {
    install(&mut rig.cluster, name, old);
    rig.restart(&names(name));
    eventually("the old program stops", || (!rig.cluster.is_running(name)).then_some(()).ok_or(name.into()));
    let log = fs::read_to_string(&rig.cluster.member(name).log).unwrap();
    assert!(log.lines().last().unwrap().contains(saying), "{log}");
    install(&mut rig.cluster, name, new);
    rig.restart(&names(name));
}

fn contents(cluster: &Cluster) -> BTreeMap<Vec<u8>, Reply> {
    let (mut client, mut rows, mut cursor) = (cluster.client(), BTreeMap::new(), b"0".to_vec());
    loop {
        let Reply::Array(page) = client.insist(&[&b"SCAN"[..], &cursor, b"COUNT", b"1000"]) else { panic!() };
        let [Reply::Bulk(next), Reply::Array(keys)] = &page[..] else { panic!("{page:?}") };
        for key in keys {
            let Reply::Bulk(key) = key else { panic!("{key:?}") };
            rows.insert(key.to_vec(), client.insist(&[&b"GET"[..], key]));
        }
        cursor = next.to_vec();
        if cursor == b"0" {
            return rows;
        }
    }
}

/// The last release's, and this one.
fn programs() -> [PathBuf; 2] {
    [std::env::var_os("COUNTERSIGN_RELEASED").expect("the script sets it").into(), program("countersign")]
}

fn spare(program: &Path) -> Cluster {
    let spec = Spec { nodes: 3, racks: 3, ranges: 4, program: Some(program.into()), ..Spec::default() };
    Cluster::start_with(spec, Reservation::without_turn, |_| {})
}

#[test]
#[ignore = "needs the last release's program: run scripts/rolling-upgrade"]
fn a_cluster_rolls_from_the_last_release_and_can_go_back_until_operators_sign() {
    let [old, new] = &programs();
    let mut rig = start(Spec {
        dead_after: Duration::from_secs(10),
        arguments: names("--feeders=1"),
        program: Some(old.clone()),
        ..Spec::default()
    });
    rig.pay_across_tags();
    fill_a_range(&rig.cluster, "n1");
    let everyone = rig.cluster.names(|_| true);
    let [signer, feeder] =
        ["backup", "feeder1"].map(|it| run(&rig.cluster, old, &format!("key show cluster/keys/{it}.key")));
    let feed =
        |to: &Cluster| format!("--dir {} --feed cluster/feed --feed-signed-by {feeder}", to.dir().display());
    let restore =
        |to: &Cluster, from| format!("restore {} --from {from} --signed-by {signer} --until end", feed(to));
    let archived_beat = |cluster: &Cluster| {
        let archive: Value =
            serde_json::from_str(&run(cluster, old, "feed verify cluster/feed --json")).unwrap();
        archive["to"]["time_ms"].as_u64().unwrap()
    };
    let await_archive = |cluster: &Cluster| {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        eventually("the archive goes on", || {
            (archived_beat(cluster) > now_ms + 1000).then_some(()).ok_or(String::new())
        });
    };

    // A standby of the old release follows all that either program archives before the signing.
    run(&rig.cluster, old, "backup create --dir cluster --to first");
    await_archive(&rig.cluster);
    let mut standby = spare(old);
    run(&rig.cluster, old, &(restore(&standby, "first") + " --standby"));
    let follow = format!("standby follow {}", feed(&standby));
    let mut follower = Running(command(&rig.cluster, old, &follow).spawn().unwrap());

    roll_unnoticed(&mut rig, new, CANARIES);
    await_versions(&rig, 2);
    move_copies(&rig, "n1");
    rig.cluster.use_program(new);
    move_copies(&rig, "n3");
    run(&rig.cluster, new, "backup create --dir cluster --base first --to second");
    let refusal = rig.cluster.ask::<Value>(&["draft", "upgrade"]).unwrap_err();
    assert!(refusal.contains("n3") && refusal.contains("router2") && !refusal.contains("n2"), "{refusal}");

    let epoch = run(&rig.cluster, new, "draft epoch --dir cluster");
    assert!(epoch.contains("new epoch") && !epoch.contains("~ rules"), "it would stop old programs: {epoch}");

    // So one canary has all its data from images that the new program wrote.
    rig.cluster.kill(&["n1"]);
    fs::remove_dir_all(&rig.cluster.member("n1").data_dir).unwrap();
    rig.restart(&names("n1"));
    rig.wait_until_healthy();

    // The canaries go back, two of them after a crash.
    rig.cluster.use_program(old);
    for name in ["n2", "a1"] {
        rig.cluster.kill(&[name]);
        install(&mut rig.cluster, name, old);
        rig.restart(&names(name));
        rig.wait_until_healthy();
    }
    roll_unnoticed(&mut rig, old, "n1 c1 feeder1 router1");
    let released = await_versions(&rig, 1);

    // So does the whole cluster.
    let all = everyone.join(" ");
    roll_unnoticed(&mut rig, new, &all);
    assert_ne!(await_versions(&rig, 1), released);
    roll_unnoticed(&mut rig, old, &all);
    assert_eq!(await_versions(&rig, 1), released);
    run(&rig.cluster, old, "backup create --dir cluster --base second --to third");
    let mut alerts = rig.cluster.alerts();
    alerts.retain(|it| {
        it.kind.starts_with("disk-") && (it.kind != "disk-old" || it.culprit.as_deref() != Some("n1"))
    });
    assert!(alerts.is_empty(), "a folder was not read whole: {alerts:?}");

    // In mid-roll processes of both programs crash, and a node is lost for long enough to be repaired around.
    rig.cluster.use_program(new);
    roll_unnoticed(&mut rig, new, "n1 n2 n3 a1 a2 c1 router1");
    crash(&mut rig, "n2 a3");
    crash(&mut rig, "n4 a1 c1");
    rig.cluster.kill(&["n6"]);
    rig.cluster.wait_for_status("n6 is repaired around", |status| {
        status.node("n6").state == "dead" && status.node("n6").copies == 0 && status.under_replicated == 0
    });
    roll_unnoticed(&mut rig, new, "n4 n5 a3 a4 c2 --skip n6");
    roll(&mut rig, new, "router2 --skip n6");
    let refusal = rig.cluster.ask::<Value>(&["draft", "upgrade"]).unwrap_err();
    assert!(refusal.contains("of the rules: feeder1;"), "{refusal}");
    roll_unnoticed(&mut rig, new, "feeder1 --skip n6");
    run(&rig.cluster, new, "backup create --dir cluster --base third --to fourth");
    await_archive(&rig.cluster);
    run(&rig.cluster, old, "backup verify fourth");
    assert_eq!(formats(&rig.cluster, &everyone), ["format-7"]);

    assert!(follower.0.try_wait().unwrap().is_none(), "the follower has ended");
    for name in standby.names(|_| true) {
        install(&mut standby, &name, new);
        standby.restart_with(&name, &[]);
    }
    standby.use_program(new);
    drop(follower);
    let _follower = Running(command(&rig.cluster, new, &follow).spawn().unwrap());
    eventually("the standby signs", || standby.try_enact("upgrade"));

    // These hosts' charter files will not say that the rules have changed.
    let unsigned = rig.cluster.scratch().join("unsigned");
    fs::copy(rig.cluster.dir().join("charter"), &unsigned).unwrap();
    for name in ["n1", "n6", "router2"] {
        let argv = rig.cluster.argv_mut(name);
        let at = argv.iter().position(|it| it == "--charter").unwrap();
        argv[at + 1] = unsigned.to_str().unwrap().into();
    }

    let before = rig.load.counts().failed();
    rig.cluster.enact("upgrade");
    let running = rig.cluster.names(|it| it.name != "n6");
    eventually("every folder is marked", || {
        let formats = formats(&rig.cluster, &running);
        (formats == ["format-8"]).then_some(()).ok_or(format!("{formats:?}"))
    });
    rig.load.wait_for_writes(500);
    assert_eq!(rig.load.counts().failed(), before, "requests failed at the signing");

    // From here there is no way back, and a process that tries says why: by its folder, by the log, or by a checkpoint.
    rig.cluster.terminate(&["n1", "router2"]);
    assert_old_program_stops(&mut rig, "n1", [old, new], "written in format-8");
    fs::remove_dir_all(&rig.cluster.member("router2").data_dir).unwrap();
    for name in ["n6", "router2"] {
        assert_old_program_stops(&mut rig, name, [old, new], "install a newer release");
    }
    let refusal = command(&rig.cluster, old, "status --dir cluster").output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("install a newer release"));
    rig.wait_until_healthy();
    crash(&mut rig, "n3 a2");
    move_copies(&rig, "n2");
    run(&rig.cluster, new, "backup create --dir cluster --base fourth --to fifth");

    let findings = rig.finish_and(|cluster| {
        cluster.enact("fence");
        let now = humantime::format_rfc3339_millis(SystemTime::now());
        run(cluster, new, &format!("standby promote {} --after {now}", feed(&standby)));
        run(cluster, new, "feed verify cluster/feed");
        let restored = spare(new);
        run(cluster, new, &restore(&restored, "fifth"));
        let rows = contents(cluster);
        assert!(rows.len() > 1000 && rows == contents(&standby) && rows == contents(&restored));
        standby.assert_clean();
    });
    println!("{:?}, {} rounds of the ledger", findings.load, findings.ledger_rounds);
}

#[test]
#[ignore = "needs the last release's program: run scripts/rolling-upgrade"]
fn a_cluster_of_the_last_release_moves_into_cells_while_it_serves() {
    const RANGES: usize = 120;
    let [old, new] = &programs();
    let dead_after = Duration::from_secs(10);
    let mut rig =
        start(Spec { nodes: 12, ranges: RANGES, dead_after, program: Some(old.clone()), ..Spec::default() });
    rig.pay_across_tags();
    let everyone = rig.cluster.names(|_| true).join(" ");
    roll_unnoticed(&mut rig, new, &everyone);
    rig.cluster.use_program(new);
    assert!(rig.cluster.try_enact("cells --size 6").unwrap_err().contains("first sign `draft upgrade`"));
    eventually("operators sign", || rig.cluster.try_enact("upgrade"));

    let price = run(&rig.cluster, new, "draft cells --size 6 --pace 6 --dir cluster");
    rig.note(format_args!("{price}"));
    assert!(["copies, about", "that takes", "an attacker chooses"].iter().all(|it| price.contains(it)));
    let passed = |status: &Status| status.dial.as_ref().map_or(1_000, |dial| dial.per_mille);
    let before = rig.load.counts().failed();
    rig.cluster.enact("cells --size 6 --pace 6");
    let first = passed(&rig.cluster.wait_for_status("the dial turns", |it| (1..1_000).contains(&passed(it))));
    rig.cluster.wait_for_status("it takes another step", |it| passed(it) > first);
    assert_eq!(rig.load.counts().failed(), before, "requests failed while nothing did");

    // That step's moves are open.
    rig.cluster.kill(&["c1"]);
    rig.cluster.enact("cells --hold");
    let is_held = |it: &Status| it.dial.as_ref().is_some_and(|dial| dial.pause.as_deref() == Some("held"));
    let held = passed(&rig.cluster.wait_for_status("it is held", is_held));
    let health = command(&rig.cluster, new, "health --dir cluster").output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&health).contains("operators hold it"));
    rig.restart(&names("c1"));
    crash(&mut rig, "n2 a3");
    assert_eq!(passed(&rig.cluster.wait_for_status("it is still held", is_held)), held);

    rig.cluster.enact("cells --resume");
    rig.cluster.wait_for_status("it goes on", |it| (held + 1..1_000).contains(&passed(it)));
    crash(&mut rig, "n3 a1");
    rig.cluster.kill(&["n6"]);
    assert!(rig.cluster.wait_for_status("n6 is missed", |it| it.node("n6").state != "live").dial.is_some());
    run(&rig.cluster, new, "wait --dir cluster --within 5m");

    let status =
        rig.cluster.wait_for_status("it has ended", |it| it.dial.is_none() && it.node("n6").copies == 0);
    for range in 0..RANGES {
        let voters = rig.cluster.locate(&spread_key(range, RANGES, "")).voters;
        let cells = BTreeSet::from_iter(voters.iter().map(|name| status.node(name).cell.unwrap()));
        assert_eq!(cells.len(), 1, "range {range} is on {voters:?}");
    }
    rig.restart(&names("n6"));
    let findings = rig.finish();
    println!("{:?}, {} rounds of the ledger", findings.load, findings.ledger_rounds);
}
