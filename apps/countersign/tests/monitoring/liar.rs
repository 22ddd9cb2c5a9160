//! Commands, while one approver lies to them about the charter or the log, or is slow.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use countersign::inspect::alerts::Checked;
use countersign::inspect::{Access, Panel};
use countersign_chain::Ledger;
use countersign_chain::limits::PART_BYTES;
use countersign_credentials::{CharterFile, Credentials, generate_key, load_key, save_key};
use countersign_net::Network;
use countersign_testkit::{Cluster, Spec, eventually, ran_since};
use countersign_types::block::{
    Certificate, CertifiedBlock, CertifiedHeader, Checkpoint, Head, Phase, Succession, Vote,
};
use countersign_types::charter::Endorsed;
use countersign_types::report::{Alert, Kind, Notice, Report};
use countersign_types::revision::Revision;
use countersign_types::status::Status;
use countersign_types::wire::chain::{ChainMessage, CheckpointPart};
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::{Bytes, Charter, Identity, Machine, Message, Now, Outbox, Peer, Role, RulesVersion};
use serde_json::{Value, json};

/// What the stand-in for `a1` tells every command.
#[derive(Clone, Default)]
struct Story {
    charters: Vec<Arc<Revision>>,
    head: Head,
    checkpoints: Vec<Checkpoint>,
    blocks: Vec<Arc<CertifiedBlock>>,
    /// With none, it sends an endless one.
    checkpoint: Option<Bytes>,
    /// Before each block, and each part of a checkpoint.
    delay: Duration,
    /// Counts those blocks and parts, as they are sent.
    told: Arc<AtomicUsize>,
    alerts: Vec<Alert>,
    status: Option<Status>,
}

struct Teller {
    story: Story,
    charter: Arc<Charter>,
    delayed: Vec<(Instant, Peer, Message)>,
}

impl Machine for Teller {
    fn handle_message(&mut self, _: Now, from: Peer, message: Message, out: &mut Outbox) {
        let Story { charters, head, checkpoints, blocks, checkpoint, delay, alerts, status, .. } =
            self.story.clone();
        let answer = |id, answer| Message::from(ControlMessage::Answer { id, answer: Box::new(answer) });
        let slow = match message {
            Message::Control(ControlMessage::Query { id, question }) => match question {
                Question::Charters { .. } => return out.send(from, answer(id, Answer::Charters(charters))),
                Question::Alerts { .. } => return out.send(from, answer(id, Answer::Alerts(alerts))),
                Question::Status if let Some(status) = status => {
                    return out.send(from, answer(id, Answer::Status(status.into())));
                }
                Question::Checkpoints => {
                    return out.send(from, answer(id, Answer::Checkpoints { held: checkpoints, head }));
                }
                Question::Blocks { after } => {
                    let count = if delay.is_zero() { 32 } else { 1 };
                    let blocks: Vec<_> = blocks.into_iter().skip(after as usize).take(count).collect();
                    if blocks.is_empty() {
                        return out.send(from, answer(id, Answer::Blocks { blocks, head }));
                    }
                    answer(id, Answer::Blocks { blocks, head })
                }
                _ => return,
            },
            Message::Chain(ChainMessage::FetchMap { offset, .. }) => {
                let total_bytes = checkpoint.as_ref().map_or(128 << 20, |it| it.len() as u64);
                let part = checkpoint.unwrap_or_else(|| vec![0; PART_BYTES].into());
                ChainMessage::MapPart { height: head.height, total_bytes, offset, part }.into()
            }
            Message::Chain(ChainMessage::FetchCheckpoint { part, .. }) => {
                let bytes = checkpoint.unwrap_or_default();
                ChainMessage::Checkpoint(CheckpointPart { height: head.height, part, parts: 1, bytes }).into()
            }
            _ => return,
        };
        self.delayed.push((Instant::now() + delay, from, slow));
    }

    fn handle_tick(&mut self, _: Now, out: &mut Outbox) {
        let due = self.delayed.extract_if(.., |(at, ..)| *at <= Instant::now());
        for (_, to, message) in due {
            self.story.told.fetch_add(1, Ordering::Relaxed);
            out.send(to, message);
        }
    }

    fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }
}

/// Listens in the place of `a1`, which must not be running, until it is dropped.
struct Liar(Arc<AtomicBool>, Option<JoinHandle<()>>);

impl Liar {
    fn start(cluster: &Cluster, story: Story) -> Self {
        let Credentials { identity, charters } = credentials(cluster, "a1");
        let (charter, is_done) =
            (Arc::new(charters.lineage.newest().clone()), Arc::new(AtomicBool::new(false)));
        let (address, done) =
            (charter.member(identity.id).unwrap().address.parse().unwrap(), is_done.clone());
        let (listening, is_listening) = std::sync::mpsc::channel();
        let thread = thread::spawn(move || {
            let mut network = Network::new(identity, charter.clone(), Some(address)).unwrap();
            let mut teller = Teller { story, charter, delayed: Vec::new() };
            listening.send(()).unwrap();
            while !done.load(Ordering::Relaxed) {
                network.turn(&mut teller, Duration::from_millis(5), &mut |_, _| {}).unwrap();
            }
        });
        is_listening.recv().unwrap();
        Self(is_done, Some(thread))
    }
}

impl Drop for Liar {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
        _ = self.1.take().map(JoinHandle::join);
    }
}

fn small() -> Cluster {
    Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() })
}

fn credentials(cluster: &Cluster, name: &str) -> Credentials {
    let (charter, key) = cluster.credentials(name);
    Credentials::load(&key, &charter).unwrap()
}

fn panel(cluster: &Cluster) -> Panel {
    Access { dir: cluster.dir().into(), charter: None, key: None }.connect().unwrap()
}

#[track_caller]
fn assert_named(cluster: &Cluster, kind: &str) {
    let alerts: Vec<Value> = cluster.ask(&["alerts"]).unwrap();
    assert!(alerts.iter().any(|it| it["kind"] == kind && it["culprit"] == "a1"), "{alerts:#?}");
    assert!(alerts.iter().all(|it| it["accusation"] == false || it["culprit"] == "a1"), "{alerts:#?}");
}

#[test]
fn no_command_takes_a_charter_that_only_one_approver_shows() {
    let cluster = small();
    let ledger = eventually("the log has a block", || {
        let ledger = panel(&cluster).ledger().unwrap();
        (ledger.head().height > 0).then_some(ledger).ok_or("it has none".to_owned())
    });
    cluster.kill(&["a1"]);
    for rules in [RulesVersion::NEWEST, RulesVersion(99)] {
        let value = Charter { number: 1, rules, ..Charter::clone(ledger.map().charter()) };
        let keys = [1, 2].map(|n| load_key(&cluster.dir().join(format!("keys/operator{n}.key"))).unwrap());
        let signatures = keys.map(|key| (key.public(), key.sign(&ledger.map().cluster(), &value))).into();
        let charters = ledger.lineage().revisions_to([Succession::Amendment(Endorsed { value, signatures })]);
        let checkpoint = ledger.checkpoint().map(Bytes::from);
        let _liar =
            Liar::start(&cluster, Story { charters, checkpoint, head: ledger.head(), ..Story::default() });
        for _ in 0..10 {
            assert_eq!(cluster.ask::<Value>(&["charter", "--fetch"]).unwrap()["charter"]["number"], 0);
        }
        assert_named(&cluster, "uncertified-chain");
    }
}

fn rotate(cluster: &mut Cluster, name: &str) -> Identity {
    let (old, key) = (credentials(cluster, name).identity, generate_key());
    cluster.terminate(&[name]);
    cluster.enact(&format!("rotate {name} --to {}", key.public()));
    let path = cluster.credentials(name).1;
    fs::remove_file(&path).unwrap();
    save_key(&path, &key).unwrap();
    cluster.restart(&[name]);
    eventually("it is back", || {
        let answers = panel(cluster).ask_all(Question::Status).map_err(|error| error.to_string())?;
        let fresh = answers.values().filter(|it| matches!(it, Answer::Status(status) if status.fresh));
        (fresh.count() == 4).then_some(()).ok_or(format!("{answers:?}"))
    });
    old
}

/// A log of empty blocks under the first charter, dated long ago.
fn false_past(charters: &CharterFile, keys: &[Identity]) -> Story {
    let (mut ledger, mut blocks) = (Ledger::genesis(&charters.genesis).unwrap(), Vec::new());
    for time_ms in 1..=500 {
        let header = ledger.draft(time_ms).unwrap().finish().header;
        let (height, block) = (header.height, Some(header.hash()));
        let vote = Vote { charter: 0, height, round: 0, phase: Phase::Precommit, block };
        let signatures = keys.iter().map(|key| (key.id, key.sign(vote).signature)).collect();
        let certified = CertifiedHeader { header, certificate: Certificate { round: 0, signatures } };
        blocks
            .push(ledger.extend(Arc::new(CertifiedBlock { certified, entries: Vec::new() })).unwrap().block);
    }
    let (head, checkpoint) = (ledger.head(), ledger.checkpoint().map(Bytes::from));
    let checkpoints =
        vec![Checkpoint::genesis(charters.lineage.cluster()), Checkpoint { head, time_ms: 500 }];
    Story { head, checkpoints, blocks, checkpoint, ..Story::default() }
}

#[test]
fn no_command_takes_a_log_that_replaced_keys_certified() {
    let mut cluster = small();
    let old = ["a1", "a2", "a3", "a4"].map(|name| rotate(&mut cluster, name));
    cluster.kill(&["a1"]);
    let _liar = Liar::start(&cluster, false_past(&credentials(&cluster, "a1").charters, &old[1..]));

    // This is the map that `draft` works on.
    assert_eq!(panel(&cluster).ledger().unwrap().map().charter().number, 4);
    assert_named(&cluster, "uncertified-chain");
    let audit: Value =
        serde_json::from_slice(&cluster.run(&["audit", "--since", "1h", "--json"]).stdout).unwrap();
    assert!(audit["blocks"].as_u64() < Some(500) && audit["commands"].as_u64() >= Some(4), "{audit}");
    let violations = audit["violation_details"].as_array().unwrap();
    assert!(
        !violations.is_empty() && violations.iter().all(|it| it.as_str().unwrap().starts_with("a1 ")),
        "{audit}"
    );
}

#[test]
fn a_slow_approver_holds_up_no_command_and_is_named() {
    let cluster = small();
    (1..=8).for_each(|minutes| cluster.enact(&format!("limits --delete-after {}m", 10 + minutes)));
    let mut answers = panel(&cluster).ask_all(Question::Blocks { after: 0 }).unwrap().into_values();
    let Some(Answer::Blocks { blocks, head }) = answers.next() else { panic!("no blocks came") };
    cluster.kill(&["a1"]);
    let (head, delay) = (Head { height: 1_000_000, ..head }, Duration::from_secs(3));
    let checkpoints = vec![Checkpoint::genesis(blocks[0].certified.header.cluster)];
    let story = Story { head, checkpoints, blocks, delay, ..Story::default() };
    let (told, _liar) = (story.told.clone(), Liar::start(&cluster, story));

    // At the liar's pace the map would take 32 of its answers, and the audit 8.
    let began = Instant::now();
    cluster.ask::<Value>(&["draft", "acknowledge"]).unwrap();
    let audit = cluster.run(&["audit"]);
    assert!(ran_since(began) < 6 * delay, "it took {:?}", began.elapsed());
    assert!(told.load(Ordering::Relaxed) < 6, "they waited for {told:?} of its answers");
    assert!(
        audit.status.success() && String::from_utf8_lossy(&audit.stderr).contains("a1 is too slow"),
        "{audit:?}"
    );
    assert_named(&cluster, "slow-source");
}

#[test]
fn an_alert_names_only_reporters_who_signed_or_whom_two_approvers_name() {
    let mut cluster = small();
    let replaced = rotate(&mut cluster, "a2");
    cluster.kill(&["a1"]);
    let Credentials { identity, charters } = credentials(&cluster, "a1");
    let invent = |signer: &Identity, culprit: &str| {
        let accused = charters.lineage.newest().by_name(culprit).unwrap();
        let report = Report::observed(Kind::IllegalCommand, accused, None, String::new());
        Alert {
            kind: report.kind,
            accusation: true,
            culprit: Some(culprit.into()),
            count: 1_000,
            first_seen_ms: 0,
            last_seen_ms: u64::MAX,
            detail: String::new(),
            reporters: ["a2", "a3", "a4"].map(String::from).into(),
            evidence: signer.sign(Notice { report, count: 1, first_seen_ms: 5, last_seen_ms: 7 }),
        }
    };
    // To say a thing twice is not to be two approvers.
    let alerts = vec![invent(&identity, "c2"), invent(&identity, "c2"), invent(&replaced, "c1")];
    let _liar = Liar::start(&cluster, Story { alerts, ..Story::default() });

    let shown: Vec<Value> = cluster.ask(&["alerts"]).unwrap();
    let against = |name: &str| {
        shown.iter().find(|it| it["kind"] == "illegal-command" && it["culprit"] == name).unwrap()
    };
    let fields = ["reporters", "witness", "evidence", "count", "first_seen_ms", "last_seen_ms"];
    assert_eq!(json!(fields.map(|it| &against("c2")[it])), json!([["a1"], "a1", "attested", 1, 5, 7]));
    assert_eq!(json!(fields.map(|it| &against("c1")[it])[..3]), json!([["a1"], "a1", null]));
}

#[test]
fn status_shows_one_approvers_word_only_under_its_name() {
    let cluster = small();
    let mut status = eventually("an approver gives its status", || {
        match panel(&cluster).ask_all(Question::Status).unwrap().into_values().next() {
            Some(Answer::Status(status)) => Ok(*status),
            other => Err(format!("{other:?}")),
        }
    });
    cluster.kill(&["a1"]);
    let invented = vec!["invented".to_owned()];
    (status.blocked, status.merges_held, status.drift) = (invented.clone(), invented, vec!["n1".into()]);
    status.forked = true;
    let _liar = Liar::start(&cluster, Story { status: Some(status), ..Story::default() });

    let shown: Value = cluster.ask(&["status"]).unwrap();
    let fields = ["blocked", "merges_held", "drift", "forked"].map(|it| &shown[it]);
    assert_eq!(json!(fields), json!([[], [], [], false]));
    assert_eq!(
        json!([&shown["approvers"][0]["name"], &shown["approvers"][0]["alone_says"]]),
        json!(["a1", ["invented"]])
    );
}

#[test]
fn one_approver_alone_cannot_say_that_a_charter_file_is_up_to_date() {
    let cluster = small();
    cluster.kill(&["a3", "a4"]);
    assert_eq!(cluster.ask::<Value>(&["charter", "--fetch"]).unwrap()["charter"]["number"], 0);
    cluster.kill(&["a2"]);
    let refusal = cluster.ask::<Value>(&["charter", "--fetch"]).unwrap_err();
    assert!(refusal.contains("only one approver"), "{refusal}");
}

#[test]
fn an_observers_bare_word_accuses_no_one() {
    let cluster = small();
    let lineage = credentials(&cluster, "a1").charters.lineage;
    let shown = |signer: &str, reporters: &[&str]| {
        let accused = lineage.newest().by_name("a2").unwrap();
        let report = Report::observed(Kind::UncertifiedChain, accused, None, String::new());
        let notice = Notice { report, count: 1, first_seen_ms: 5, last_seen_ms: 7 };
        let alert = Alert {
            kind: Kind::UncertifiedChain,
            accusation: true,
            culprit: Some("a2".into()),
            count: 1,
            first_seen_ms: 5,
            last_seen_ms: 7,
            detail: String::new(),
            reporters: reporters.iter().map(|&name| name.into()).collect(),
            evidence: credentials(&cluster, signer).identity.sign(notice),
        };
        let checked = Checked::new(&lineage, &alert, false);
        assert!(checked.evidence.is_some());
        checked.accusation
    };
    let name = |role| lineage.newest().name(lineage.newest().with_role(role).next().unwrap());
    let (observer, reader) = (name(Role::Observer), name(Role::Reader));
    assert!(!shown(observer, &[observer]) && !shown(reader, &[observer, reader]));
    // Nor can one take the weight off another's report by repeating it.
    assert!(shown("n1", &["n1"]) && shown(observer, &[observer, "n1"]));
}

/// A copy that has been tampered with must fail the audit, and a liar can show the same bytes.
#[test]
#[should_panic(expected = "the audit of a sound log failed")]
fn known_issue_one_approver_cannot_make_the_audit_of_a_sound_log_fail() {
    let cluster = small();
    cluster.enact("hold n1 --for 1h");
    let mut story = eventually("an approver gives its log", || {
        let answer = panel(&cluster).ask_all(Question::Blocks { after: 0 }).unwrap().into_values().next();
        match answer {
            Some(Answer::Blocks { blocks, head }) if !blocks.is_empty() => {
                Ok(Story { blocks, head, ..Story::default() })
            }
            other => Err(format!("{other:?}")),
        }
    });
    story.checkpoints = vec![Checkpoint::genesis(story.blocks[0].certified.header.cluster)];
    Arc::make_mut(&mut story.blocks[0]).certified.header.time_ms += 1;
    cluster.kill(&["a1"]);
    let _liar = Liar::start(&cluster, story);
    // A busy machine may make the audit pass the liar over as too slow.
    let audit = eventually("the audit names the liar", || {
        let audit = cluster.run(&["audit"]);
        let printed = String::from_utf8_lossy(&audit.stdout).into_owned();
        (printed.contains("a1 has a") || printed.contains("a1 gave")).then_some(audit).ok_or(printed)
    });
    assert!(audit.status.success(), "the audit of a sound log failed");
}
