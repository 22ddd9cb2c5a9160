//! A message that comes at the wrong time has no effect. It is still reported, unless an honest member could send it.

use std::sync::Arc;

use countersign_rules::Testimony;
use countersign_types::beacon::Share;
use countersign_types::block::{Fork, Head, Phase, Vote};
use countersign_types::order::DatedStatements;
use countersign_types::report::{Kind, Notice, Report};
use countersign_types::wire::chain::{Assertion, ChainMessage, CheckpointPart};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Identity, Message, ProcessId, codec};

use crate::harness::Cluster;
use crate::old_keys::{false_past, rotated};
use crate::script::{N0, next_block};

const A0: usize = 0;
const A1: usize = 1;

/// Every approver has had a new key for long, and a node has started from a checkpoint since.
struct Scene {
    cluster: Cluster,
    old: Vec<Identity>,
}

impl Scene {
    fn new() -> Self {
        let (mut cluster, old) = rotated();
        cluster.run(60_000);
        cluster.start(N0);
        cluster.run(12_000);
        assert!(cluster.chain(N0).skipped_to() > 5);
        Self { cluster, old }
    }

    fn approver(&self, seat: usize) -> Identity {
        self.cluster.keys.identity(self.cluster.approvers[seat])
    }

    fn height(&self) -> u64 {
        self.cluster.map().height()
    }

    #[track_caller]
    fn expect(mut self, (from, to): (ProcessId, ProcessId), message: impl Into<Message>, kind: Kind) {
        let name = self.cluster.map().charter().name(from).to_owned();
        assert_eq!(self.cluster.alerts(), []);
        self.cluster.send(from, to, message);
        self.cluster.within(10_000, "report", |cluster| cluster.alert(kind, Some(&name)).is_some());
        assert!(self.cluster.alerts().iter().all(|it| it.culprit.as_ref() == Some(&name)));
    }
}

/// The first approver sends the second one message.
#[track_caller]
fn among_approvers<M: Into<Message>>(kind: Kind, make: impl FnOnce(&Scene) -> M) {
    let scene = Scene::new();
    let (link, message) = ((scene.approver(A0).id, scene.approver(A1).id), make(&scene));
    scene.expect(link, message, kind);
}

/// The first approver sends the node one message.
#[track_caller]
fn to_the_node(kind: Kind, make: impl FnOnce(&Scene) -> ChainMessage) {
    let scene = Scene::new();
    let (link, message) = ((scene.approver(A0).id, N0), make(&scene));
    scene.expect(link, message, kind);
}

fn vote(key: &Identity, charter: u32, height: u64) -> ControlMessage {
    ControlMessage::Votes(vec![key.sign(Vote {
        charter,
        height,
        round: 7,
        phase: Phase::Prevote,
        block: None,
    })])
}

#[test]
fn a_vote_under_a_replaced_key_at_any_height() {
    for (charter, offset) in [(0, 50), (4, 50), (0, 1), (0, -5), (4, -1), (0, -1_000)] {
        let height = |it: &Scene| it.height().saturating_add_signed(offset).max(1);
        among_approvers(Kind::ReplacedKey, |it| vote(&it.old[2], charter, height(it)));
    }
}

#[test]
fn a_vote_that_is_far_from_the_head_or_names_another_charter() {
    for (charter, offset) in [(4, 50), (4, -5), (3, 0), (3, 1), (9, 1)] {
        let height = |it: &Scene| it.height().saturating_add_signed(offset);
        among_approvers(Kind::LateProposal, |it| vote(&it.approver(A0), charter, height(it)));
    }
}

#[test]
fn a_late_vote_that_no_approver_signed() {
    among_approvers(Kind::Malformed, |it| {
        vote(&Identity { id: it.approver(2).id, ..it.approver(A0) }, 4, it.height())
    });
    among_approvers(Kind::Malformed, |it| vote(&it.cluster.keys.identity(N0), 4, it.height()));
}

#[test]
fn a_share_of_a_draw_that_is_not_due() {
    let share = |key: &Identity, round| ControlMessage::Share { round, share: Share::draw(key, round) };
    among_approvers(Kind::ReplacedKey, |it| share(&it.old[A0], it.height()));
    for ahead in [0, 1, 1_000] {
        among_approvers(Kind::LateProposal, |it| share(&it.approver(A0), it.height() + ahead));
    }
}

#[test]
fn a_sound_proposal_out_of_turn() {
    among_approvers(Kind::LateProposal, |it| {
        let block = Arc::new(next_block(&mut it.cluster.ledger(), 1, &[]));
        ControlMessage::Proposal { round: (5 - block.header.height % 4) as u32, block }
    });
}

#[test]
fn testimony_under_a_replaced_key_or_from_the_future() {
    let testimony = |key: &Identity, time_ms| {
        ControlMessage::Testimony(
            codec::encode(&key.sign(Testimony { time_ms, ..Testimony::default() })).into(),
        )
    };
    among_approvers(Kind::ReplacedKey, |it| testimony(&it.old[A0], it.cluster.map().time_ms()));
    among_approvers(Kind::ClockSkew, |it| testimony(&it.approver(A0), it.cluster.map().time_ms() + 60_000));
}

#[test]
fn a_false_branch_far_above_the_head_or_below_what_a_node_remembers() {
    for length in [2, 200] {
        let last = |it: &Scene, gap_ms| false_past(&it.cluster, &it.old, length, gap_ms).1.pop().unwrap();
        to_the_node(Kind::ReplacedKey, |it| ChainMessage::Blocks {
            blocks: vec![last(it, 1)],
            head: it.cluster.ledger().head(),
        });
        to_the_node(Kind::ReplacedKey, |it| ChainMessage::Compare(last(it, 1).certified.clone().into()));
        to_the_node(Kind::ReplacedKey, |it| {
            let first = false_past(&it.cluster, &it.old, 1, 1).1.remove(0);
            ChainMessage::Fork(Fork(last(it, 1).certified.clone(), first.certified.clone()).into())
        });
    }
}

#[test]
fn an_answer_to_no_question() {
    to_the_node(Kind::SlowSource, |_| ChainMessage::MapPart {
        height: 9,
        total_bytes: 1,
        offset: 0,
        part: "?".into(),
    });
    to_the_node(Kind::SlowSource, |_| ChainMessage::Confirmed(Assertion::default(), Some(true)));
    among_approvers(Kind::SlowSource, |_| {
        ChainMessage::Checkpoint(CheckpointPart { height: 9, part: 0, parts: 1, bytes: "?".into() })
    });
}

#[test]
fn the_announcement_of_an_epoch_that_holds_none() {
    to_the_node(Kind::UncertifiedChain, |it| {
        ChainMessage::Charters(it.cluster.ledger().lineage().revisions())
    });
}

#[test]
fn a_report_under_a_replaced_key_that_is_sent_by_way_of_a_node() {
    to_the_node(Kind::ReplacedKey, |it| {
        let report = Report::observed(Kind::WrongRole, N0, None, String::new());
        let notice = Notice { report, count: 1, first_seen_ms: 1, last_seen_ms: 1 };
        ChainMessage::Notices(vec![it.old[A0].sign(notice)])
    });
}

#[test]
fn a_head_that_the_log_never_reaches_whoever_names_it() {
    let head = Head { height: 1_000, ..Head::default() };
    let scene = Scene::new();
    let link = (scene.cluster.coordinators[1], scene.approver(A1).id);
    scene.expect(link, ChainMessage::Poll { nonce: 0, head, charter: 4, subscribe: false }, Kind::RivalHead);

    let scene = Scene::new();
    let dated = DatedStatements { head, part: 0, statements: Vec::new(), record: None };
    let message = ControlMessage::DatedStatements(scene.cluster.keys.identity(N0).sign(dated));
    scene.expect((N0, link.1), message, Kind::LateStatement);
}
