//! Proposals that are made by hand, so that their review would show less than their signatures give.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use countersign::inspect::Access;
use countersign_chain::Ledger;
use countersign_credentials::{CharterFile, Credentials, generate_key, load_key, save_key};
use countersign_rules::{CharterError, Entry, Refusal};
use countersign_testbed::dated_epoch;
use countersign_testkit::{Cluster, Spec};
use countersign_types::block::{Certificate, CertifiedBlock, CertifiedHeader, Phase, Vote};
use countersign_types::charter::Endorsed;
use countersign_types::{Bytes, Charter, SecretKey, Signable, codec};

fn small() -> Cluster {
    Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() })
}

fn operator(cluster: &Cluster, number: u8) -> SecretKey {
    load_key(&cluster.dir().join(format!("keys/operator{number}.key"))).unwrap()
}

fn unsigned<T: Signable>(value: T) -> Endorsed<T> {
    Endorsed { value, signatures: Vec::new() }
}

/// Replaces the first two operators, and returns their keys. Their successors' take their files.
fn replace_operators(cluster: &Cluster) -> [SecretKey; 2] {
    let (old, new) = ([1, 2].map(|number| operator(cluster, number)), [generate_key(), generate_key()]);
    cluster.enact(&format!("operators --add dev={} --remove {}", new[0].public(), old[0].public()));
    let replace = |number: usize| {
        let path = cluster.dir().join(format!("keys/operator{number}.key"));
        fs::remove_file(&path).unwrap();
        save_key(&path, &new[number - 1]).unwrap();
    };
    replace(1);
    cluster.enact(&format!("operators --add eve={} --remove {}", new[1].public(), old[1].public()));
    replace(2);
    old
}

/// A log in which the removed operators have signed each of today's charters' numbers, and stay in office.
fn rival_log(cluster: &Cluster, charters: &CharterFile, removed: &[SecretKey; 2]) -> Ledger {
    let mut ledger = Ledger::genesis(&charters.genesis).unwrap();
    let approvers = ["a1", "a2", "a3"].map(|name| {
        let (charter, key) = cluster.credentials(name);
        Credentials::load(&key, &charter).unwrap().identity
    });
    for step in charters.lineage.successions() {
        let mut value = Charter { follows: None, ..step.charter().clone() };
        value.operators.retain(|key| removed.iter().all(|it| it.public() != *key));
        value.operators.extend(removed.iter().map(SecretKey::public));
        let sign = |key: &SecretKey| (key.public(), key.sign(&charters.lineage.cluster(), &value));
        let entry = Entry::Amendment(Endorsed { signatures: removed.iter().map(sign).collect(), value });
        let mut draft = ledger.draft(ledger.map().time_ms() + 1).unwrap();
        draft.push(&entry, codec::encode(&entry).into()).unwrap();
        let block = draft.finish();
        let (hash, header) = (Some(block.header.hash()), block.header);
        let vote = Vote {
            charter: header.charter,
            height: header.height,
            round: 0,
            phase: Phase::Precommit,
            block: hash,
        };
        let signatures = approvers.iter().map(|key| (key.id, key.sign(vote).signature)).collect();
        let certified = CertifiedHeader { header, certificate: Certificate { round: 0, signatures } };
        ledger.extend(Arc::new(CertifiedBlock { certified, entries: block.entries })).unwrap();
    }
    ledger
}

/// What `sign` says against a proposal, or `None` if it signs.
fn refusal(cluster: &Cluster, charter_file: &Path, base: &Ledger, decisions: Vec<Entry>) -> Option<String> {
    let (path, key) = (cluster.scratch().join("proposal"), cluster.dir().join("keys/operator3.key"));
    let body = (base.map().cluster(), base.checkpoint().map(Bytes::from), decisions, None::<()>);
    fs::write(&path, [b"countersign proposal 2\n", &codec::encode(&body)[..]].concat()).unwrap();
    let mut sign = std::process::Command::new(env!("CARGO_BIN_EXE_countersign"));
    let output =
        sign.arg("sign").arg(path).arg("--charter").arg(charter_file).arg("--key").arg(key).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into_owned())
}

fn next(base: &Ledger, number: u32) -> Charter {
    let was = base.map().charter();
    let mut charter = Charter { number, follows: Some(was.hash()), ..Charter::clone(was) };
    charter.limits.once_ms += 1_000;
    charter
}

#[test]
fn sign_refuses_a_proposal_that_does_not_build_on_the_signers_charter() {
    let cluster = small();
    let (removed, file) = (replace_operators(&cluster), cluster.dir().join("charter"));
    let charters = CharterFile::load(&file).unwrap();
    let (rival, first) =
        (rival_log(&cluster, &charters, &removed), Ledger::genesis(&charters.genesis).unwrap());
    let amendment = |base, number| Entry::Amendment(unsigned(next(base, number)));
    let epoch = |base: &Ledger| Entry::Epoch(unsigned(dated_epoch(base.head(), next(base, 3))));
    let in_force = Entry::Amendment(unsigned(charters.lineage.as_of(1)));

    // Each would bring the removed operators back, and none shows them.
    for (base, decisions, reason) in [
        (&rival, vec![amendment(&rival, 3)], "not drafted on the log of the charter file"),
        (&rival, vec![epoch(&rival)], "not drafted on the log of the charter file"),
        (&first, vec![amendment(&first, 3)], "do not follow charter 0"),
        (&first, (1..=3).map(|number| amendment(&first, number)).collect(), "charter 2 is in force"),
        (&first, vec![in_force, epoch(&first)], "do not follow charter 0"),
    ] {
        let refusal = refusal(&cluster, &file, base, decisions);
        assert!(refusal.as_ref().is_some_and(|it| it.contains(reason)), "{reason}: {refusal:?}");
    }

    let mut panel = Access { dir: cluster.dir().into(), charter: None, key: None }.connect().unwrap();
    let log = panel.ledger().unwrap();
    assert_eq!(refusal(&cluster, &file, &log, vec![amendment(&log, 3)]), None);
}

#[test]
fn what_is_signed_on_a_false_charter_with_the_ceremonys_file_counts_for_nothing() {
    let cluster = small();
    let first = cluster.scratch().join("first-charter");
    fs::copy(cluster.dir().join("charter"), &first).unwrap();
    let removed = replace_operators(&cluster);
    let rival = rival_log(&cluster, &CharterFile::load(&cluster.dir().join("charter")).unwrap(), &removed);
    let mut panel = Access { dir: cluster.dir().into(), charter: None, key: None }.connect().unwrap();
    let map = panel.ledger().unwrap().map().clone();

    let mut signed = 0;
    for follows in [None, map.charter().follows, Some(map.charter().hash()), next(&rival, 3).follows] {
        let value = Charter { follows, ..next(&rival, 3) };
        if refusal(&cluster, &first, &rival, vec![Entry::Amendment(unsigned(value.clone()))]).is_none() {
            signed += 1;
            let sign = |key: SecretKey| (key.public(), key.sign(&map.cluster(), &value));
            let signatures = [1, 3].map(|number| sign(operator(&cluster, number))).into();
            let outcome = map.admit(map.time_ms(), &Entry::Amendment(Endorsed { value, signatures }));
            assert_eq!(outcome, Err(Refusal::BadCharter(CharterError::OtherPredecessor)));
        }
    }
    assert_eq!(signed, 1);
}

#[test]
#[should_panic(expected = "it signed an epoch on the removed operators' log")]
fn known_issue_sign_refuses_an_epoch_on_a_false_charter_with_the_ceremonys_file() {
    let cluster = small();
    let (first, newest) = (cluster.scratch().join("first-charter"), cluster.dir().join("charter"));
    fs::copy(&newest, &first).unwrap();
    let removed = replace_operators(&cluster);
    let rival = rival_log(&cluster, &CharterFile::load(&newest).unwrap(), &removed);
    let charter = Charter { number: 3, follows: None, ..Charter::clone(rival.map().charter()) };
    let epoch = Entry::Epoch(unsigned(dated_epoch(rival.head(), charter)));
    let refusal = refusal(&cluster, &first, &rival, vec![epoch]);
    // A panic would make it keep its folder.
    drop(cluster);
    assert!(refusal.is_some(), "it signed an epoch on the removed operators' log");
}

#[test]
fn a_waiver_may_be_submitted_again_while_its_nodes_live_but_one_approver_cannot_vouch_for_it() {
    let cluster = small();
    cluster.enact("waiver n1");
    let submit = || cluster.run(&["submit", cluster.dir().join("../waiver-n1").to_str().unwrap()]);
    let output = submit();
    assert!(output.status.success(), "{output:?}");
    cluster.kill(&["a2", "a3", "a4"]);
    let output = submit();
    assert!(String::from_utf8_lossy(&output.stderr).contains("only one approver"), "{output:?}");
}
