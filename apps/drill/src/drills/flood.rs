//! Burying the approvers in rubbish, and the operators in false alerts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_types::block::Head;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::order::Statement;
use countersign_types::report::{Evidence, Kind, Notice, Report};
use countersign_types::status::NodeState;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{ControlMessage, Question};
use countersign_types::{Charter, Hash, Identity, Message, ProcessId, RangeId, Role};

use super::logs;
use super::rack::Loss;
use super::statements::accusations_in;
use crate::attempt::WAIT_FOR_ALERT;
use crate::coordinator::idle_ranges;
use crate::forge;
use crate::rig::{Habit, Rig};
use crate::voice::Voice;

const CONNECTIONS: usize = 16;
/// Each connection sends each approver one of every kind of rubbish this often.
const VOLLEY_EVERY: Duration = Duration::from_millis(5);
const RUBBISH_BYTES: usize = 8 << 10;
/// Forgeries during the flood, each of which times a report.
const PROBES: usize = 8;

const STUFF_EVERY: Duration = Duration::from_millis(20);
/// Or until it is reported, if that is later.
const STUFF_FOR: Duration = Duration::from_secs(3);
/// Makes each entry about 100 KiB.
const PADDING_STATEMENTS: usize = 24;
/// Twice what approvers allow one node in that time, and a small part of what is offered.
const TOLERATED_BYTES: usize = 5 << 19;

pub fn flood(rig: &mut Rig) -> Result<()> {
    let coordinator = rig.map().coordinator();
    let (identity, charter, is_over) =
        (rig.identity(coordinator)?, rig.charter().clone(), AtomicBool::new(false));
    let watch = rig.watch(Kind::Flood, Some(coordinator))?;
    thread::scope(|scope| {
        let flooder = scope.spawn(|| pour(&identity, &charter, &is_over));
        let mut endure = || {
            rig.judge("flood the approvers with rubbish, requests and reports", &watch, |rig| {
                let height = rig.head().height;
                Ok(rig.until("the log grows", |rig| Ok((rig.head().height > height).then_some(()))).is_err())
            })?;
            probe_at_head(rig)?;
            let loss = Loss::begin(rig)?;
            let mut nodes = rig.statuses()?.into_values().flat_map(|status| status.nodes);
            let witness =
                nodes.find(|node| node.state == NodeState::Live).and_then(|node| charter.by_name(&node.name));
            for number in 0..PROBES {
                probe(rig, number, witness.context("no node is left")?)?;
                if loss.is_repaired(rig)? {
                    break;
                }
            }
            loss.end(rig)
        };
        let endured = endure();
        is_over.store(true, Ordering::Relaxed);
        let messages = flooder.join().expect("the flood does not panic")?;
        rig.figure("flood_messages", messages);
        endured
    })
}

/// During a repair a real block can overtake the forged one, or the node can lack its parent. Then even a node that
/// checked no certificate would not take it. Here the log has just grown, and nothing is due.
fn probe_at_head(rig: &mut Rig) -> Result<()> {
    let (node, height) = (rig.live_nodes()[0], rig.head().height);
    rig.until("a node has the newest block", |rig| {
        Ok(rig.heads(&[node])?.into_values().find(|head| head.height >= height))
    })?;
    probe(rig, PROBES - 1, node)
}

/// An act whose report must get through the flood.
fn probe(rig: &mut Rig, number: usize, node: ProcessId) -> Result<()> {
    let approvers = rig.view.approvers();
    let (from, next) = (approvers[number % approvers.len()], forge::marked(&mut rig.view.ledger, 0)?);
    logs::show(
        rig,
        "show a node an uncertified block during the flood",
        from,
        node,
        &rig.certify(next, &[from])?,
    )
}

/// Returns the number of messages offered to the links.
fn pour(identity: &Identity, charter: &Arc<Charter>, is_over: &AtomicBool) -> Result<u64> {
    let mut voices =
        (0..CONNECTIONS).map(|_| Voice::new(identity.clone(), charter)).collect::<Result<Vec<_>>>()?;
    let (volley, mut sent) = (volley(identity), 0);
    while !is_over.load(Ordering::Relaxed) {
        for voice in &mut voices {
            for approver in charter.with_role(Role::Approver) {
                volley.iter().for_each(|message| voice.send(approver, message.clone()));
                sent += volley.len() as u64;
            }
            voice.turn(Duration::ZERO);
        }
        thread::sleep(VOLLEY_EVERY);
    }
    Ok(sent)
}

/// What is dear to read, to check or to answer.
fn volley(identity: &Identity) -> Vec<Message> {
    let head = Head { height: 1, hash: Hash::default() };
    let baseless =
        notice(Report { culprit: None, ..Report::observed(Kind::Fork, identity.id, None, "rubbish".into()) });
    vec![
        ControlMessage::Batch { batch: vec![0xff; RUBBISH_BYTES].into(), head }.into(),
        ControlMessage::Query { id: 0, question: Question::Status }.into(),
        ControlMessage::WantHints(0).into(),
        ChainMessage::Poll { nonce: 0, head, charter: 0, subscribe: true }.into(),
        ChainMessage::Fetch { after: 0 }.into(),
        ChainMessage::FetchMap { height: 0, offset: 0 }.into(),
        ChainMessage::Notices(vec![identity.sign(baseless)]).into(),
    ]
}

fn notice(report: Report) -> Notice {
    let now_ms = countersign_net::now().unix_ms;
    Notice { report, count: 1, first_seen_ms: now_ms, last_seen_ms: now_ms }
}

pub fn false_reports(rig: &mut Rig) -> Result<()> {
    let (coordinator, node, approver) =
        (rig.map().coordinator(), rig.live_nodes()[0], rig.view.approvers()[0]);
    let router = rig.charter().with_role(Role::Router).next().context("the charter lists no router")?;
    let word = |kind, culprit| Report::observed(kind, culprit, None, "a drill's false report".into());
    slander(
        rig,
        "as the coordinator, accuse a node of forgery",
        coordinator,
        word(Kind::ForgedMembership, node),
    )?;
    slander(
        rig,
        "as the coordinator, say that a node sent it a false log",
        coordinator,
        word(Kind::UncertifiedChain, node),
    )?;
    slander(rig, "as a router, accuse the coordinator", router, word(Kind::IllegalCommand, coordinator))?;

    let certified = rig.view.history[0].block.certified.clone();
    let signer = certified.certificate.signatures.first().map_or(approver, |&(signer, _)| signer);
    let framed =
        Report { evidence: Evidence::Header(Box::new(certified)), ..word(Kind::InvalidBlock, signer) };
    slander(rig, "as a node, call a sound block illegal and show who signed it", node, framed)
}

/// It takes effect if `alerts` shows the accusation.
fn slander(rig: &mut Rig, what: &str, liar: ProcessId, report: Report) -> Result<()> {
    let earlier = rig.alerts()?;
    let slur = rig.watch_after(&earlier, report.kind, report.culprit);
    let watch = rig.watch_after(&earlier, Kind::FalseReport, Some(liar));
    let signed = rig.identity(liar)?.sign(notice(report));
    rig.send(liar, &rig.view.approvers(), ChainMessage::Notices(vec![signed]))?;
    rig.judge(what, &watch, |rig| {
        rig.linger()?;
        Ok(rig.reported(&slur)?.is_some())
    })
}

/// Every process replays the log, and approvers keep it for ever.
pub fn stuff_log(rig: &mut Rig) -> Result<()> {
    let (node, height, began) = (rig.live_nodes()[0], rig.head().height, Instant::now());
    let watch = rig.watch(Kind::Flood, Some(node))?;
    rig.habits.push(Habit::new(stuff, node, STUFF_EVERY));
    // There is nothing to report until the log has taken the node's allowance, and a slow log takes longer.
    let reported = rig.within(WAIT_FOR_ALERT, |rig| rig.reported(&watch))?;
    rig.idle(STUFF_FOR.saturating_sub(began.elapsed()))?;
    rig.habits.pop();
    rig.linger()?;

    let blocks = rig.blocks_since(height).iter();
    let entries = blocks.flat_map(|replayed| replayed.entries.iter().zip(&replayed.block.entries));
    let own = entries.filter(|(entry, _)| entry.statements().is_some_and(|(signer, _)| signer == node));
    let bytes: usize = own.map(|(_, encoded)| encoded.len()).sum();
    rig.figure("logged_bytes", bytes as u64);
    rig.record("as a node, fill the log with statements", bytes > TOLERATED_BYTES, reported);
    Ok(())
}

/// An entry is logged whole if any of it is news. A node's word against each fellow voter is news once.
fn stuff(rig: &mut Rig, node: ProcessId) -> Result<()> {
    let news =
        Vec::from_iter(idle_ranges(rig.map()).flat_map(|range| accusations_in(rig.map(), range, node)));
    let choice = usize::from_le_bytes(countersign_credentials::random()) % news.len().max(1);
    let Some(accusation) = news.get(choice) else { return Ok(()) };
    let padding =
        Statement::WantSplit { range: RangeId(u32::MAX), version: 0, at: vec![b'x'; MAX_KEY_BYTES].into() };
    let mut statements = vec![padding; PADDING_STATEMENTS];
    statements.push(accusation.clone());
    rig.state(node, statements)
}
