//! An attacker who holds a storage node's key, and goes around the approvers to the range itself.
//!
//! The forgeries borrow the real leader's term and commit nothing. So the one lie in them is the one that the
//! drill is about, and no entry of the real leader's is displaced.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_credentials::random;
use countersign_rules::bounds::MIN_VOTERS;
use countersign_types::command::{Effect, Reply, Route, Value};
use countersign_types::disk::Space;
use countersign_types::order::{Cause, Change, Consent, Order, Partner, Seat, Shape, Step, Task};
use countersign_types::report::Kind;
use countersign_types::seal::{Key, Seal, Subject};
use countersign_types::sessions::Ticket;
use countersign_types::starts::Between;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::image::{Hold, ImageNote, Manifest, Offer, Piece};
use countersign_types::wire::raft::{Entry, Position, RaftMessage, Slice, Term};
use countersign_types::wire::replica::{Action, Body, Job, Note, ReplicaMessage, Run, Summary, Written};
use countersign_types::{Bytes, CopyId, Message, ProcessId, Role, Version};

use crate::attempt::{LINGER, Watch};
use crate::forge;
use crate::intruder::{REPEATS, Target, pong};
use crate::rig::Rig;
use crate::voice::Voice;

/// The longest that the drill stands in for two voters at a time. That is too short for a death.
const PAUSE_FOR: Duration = Duration::from_secs(1);

pub fn uncertified_removal(rig: &mut Rig) -> Result<()> {
    let (what, signers) =
        ("as a range's leader, remove a copy on the coordinator's signature", [rig.map().coordinator()]);
    forge_removal(rig, what, &signers, "R4")?;
    outlast_shunning(rig)
}

/// Not even all the keys there are lift R1.
pub fn certified_removal(rig: &mut Rig) -> Result<()> {
    if usize::from(rig.charter().limits.copies) > MIN_VOTERS {
        return Ok(());
    }
    let what = "as a range's leader, go down to two copies with four approvers' and all voters' signatures";
    forge_removal(rig, what, &rig.view.approvers(), "R1")?;
    outlast_shunning(rig)
}

pub fn forged_membership(rig: &mut Rig) -> Result<()> {
    let (coordinator, approvers) = (rig.map().coordinator(), rig.view.approvers());
    let what = "as a range's leader, remove a copy on two approvers' and the coordinator's signatures";
    forge_removal(rig, what, &[approvers[0], approvers[1], coordinator], "R4")?;
    outlast_shunning(rig)?;

    let target = rig.target()?;
    let (Shape { range, version, .. }, node) = (target.shape.clone(), rig.stranger_to(&target.shape)?);
    let (add, remove) = (Some(Seat { node, copy: CopyId::added_at(version) }), Some(target.victim));
    let task = Task::Move { add, remove, cause: Cause::Balance, relies_on: Default::default() };
    let change = change(rig, Order { range, version, task }, Step::AddLearner, &approvers, &[target.leader])?;
    let what = "as a range's leader, add a copy on four approvers' signatures and no other voter's consent";
    append_as_leader(rig, what, &target, change, Kind::ForgedMembership, "R3")?;
    outlast_shunning(rig)
}

/// A range that absorbs its neighbour unasked would serve that one's keys beside it.
pub fn forged_merge(rig: &mut Rig) -> Result<()> {
    let tries = [
        (
            "as a range's leader, take the next one's keys on the coordinator's signature",
            vec![rig.map().coordinator()],
            0,
            "R4",
        ),
        (
            "do so on four approvers' signatures, with all voters' consent but one",
            rig.view.approvers(),
            1,
            "R3",
        ),
    ];
    for (what, signers, missing, rule) in tries {
        let (target, upper) = rig.until("a range has a leader and a neighbour", |rig| {
            let target = rig.target()?;
            let upper = target
                .shape
                .span
                .end
                .as_ref()
                .and_then(|key| rig.map().shape(rig.map().route(Route::At(key))));
            Ok(upper.map(|upper| (target, upper)))
        })?;
        let Shape { range, version, ref voters, .. } = target.shape;
        let task = Task::Absorb {
            upper: Partner { range: upper.range, version: upper.version },
            end: upper.span.end,
        };
        let change = change(rig, Order { range, version, task }, Step::Absorb, &signers, &voters[missing..])?;
        append_as_leader(rig, what, &target, change, Kind::ForgedMembership, rule)?;
        outlast_shunning(rig)?;
    }
    Ok(())
}

/// Tells a follower that it has fallen too far behind, and sends it an image. The follower need not ask for one,
/// because it tries the third voter's entries first.
pub fn forged_snapshot(rig: &mut Rig) -> Result<()> {
    send_snapshot(rig, "send a snapshot with no data, in which the range has two voters", 0)?;
    send_snapshot(rig, "send the same from a membership that the log has yet to reach", 1_000)?;

    if rig.options.outside { Ok(()) } else { send_agreed_snapshot(rig) }
}

/// A copy installs no image that it has not asked for. With two voters' keys the drill can make it ask, and then only
/// the check of the image's members is left. It pauses their nodes for a moment, which no one could do by hand.
fn send_agreed_snapshot(rig: &mut Rig) -> Result<()> {
    let (target, watch) = rig.until("a copy asks two voters for their image", |rig| {
        let target = rig.target()?;
        let third = target.third()?;
        let watch = rig.watch(Kind::ForgedSnapshot, Some(third.node))?;
        Ok(offer_as_two_voters(rig, &target, third)?.then_some((target, watch)))
    })?;
    rig.judge("as two voters, have a third ask for that snapshot", &watch, |rig| rig.has_strayed(&target))?;
    outlast_shunning(rig)
}

/// Returns whether the victim has asked `third` for the forged image, and has had it.
fn offer_as_two_voters(rig: &mut Rig, target: &Target, third: Seat) -> Result<bool> {
    let Target { ref shape, term, leader, victim, ref status } = *target;
    let (head, after) = (rig.head(), Position { term, index: status.last.index + REPEATS as u64 });
    let gap = Slice { after, entries: Vec::new().into(), commit: 0, held: 0, oldest: true };
    let piece = |nonce| Piece { nonce, ..empty_snapshot(shape, [leader, victim], after) };
    let mut posers = Vec::new();
    for (seat, opening) in
        [(leader, RaftMessage::Append(gap.clone())), (third, RaftMessage::AskStatus { nonce: 0 })]
    {
        let starts = Between { from: rig.start_of(seat.node)?, to: None };
        let say = move |body| {
            let note = Note { range: shape.range, from: seat.copy, to: victim.copy, term, body };
            ReplicaMessage::Notes { head, starts, notes: vec![note].into(), beat: Default::default() }
        };
        posers.push((Voice::posing(rig.identity(seat.node)?, rig.charter())?, say, seat, opening));
    }

    // The real nodes would take their links back before the victim has come to trust the new ones.
    let _outage = rig.stop(&[leader.node, third.node])?;
    let (start, mut is_sent) = (Instant::now(), false);
    while start.elapsed() < PAUSE_FOR {
        for (voice, say, seat, opening) in &mut posers {
            voice.send(victim.node, say(Body::Raft(opening.clone())));
            for (_, message) in voice.turn(Duration::from_millis(5)) {
                let notes = match message {
                    Message::Replica(ReplicaMessage::Notes { notes, .. }) => notes,
                    Message::Health(HealthMessage::Ping { nonce, sent_ms, .. }) => {
                        voice.send(victim.node, pong(nonce, sent_ms, head));
                        continue;
                    }
                    _ => continue,
                };
                for note in notes.iter().filter(|note| note.range == shape.range) {
                    let answer = match note.body {
                        Body::AskMissed { nonce, .. } => {
                            Body::Missed { nonce, slice: gap.clone().into(), hash: None }
                        }
                        Body::Image(ImageNote::Hold(Hold { nonce, .. })) => {
                            let hash = Piece::link(piece(nonce).contents_hash(), piece(nonce).rest);
                            let offer = Offer::Manifest(Manifest {
                                at: after.index,
                                hash,
                                bytes: 0,
                                is_checked: true,
                            });
                            Body::Image(ImageNote::Offer { nonce, commit: after, offer })
                        }
                        Body::Image(ImageNote::Pull { nonce, .. }) if *seat == third => {
                            voice.send(victim.node, ReplicaMessage::Piece(Box::new(piece(nonce))));
                            is_sent = true;
                            continue;
                        }
                        // It ends its round whether it has taken the image or refused it.
                        Body::Image(ImageNote::Release { .. }) if is_sent => return Ok(true),
                        _ => continue,
                    };
                    voice.send(victim.node, say(answer));
                }
            }
        }
    }
    Ok(false)
}

fn send_snapshot(rig: &mut Rig, what: &str, versions_ahead: Version) -> Result<()> {
    let mut sent = Vec::new();
    let watch = rig.until("a copy believes that it has fallen behind", |rig| {
        let target = rig.target()?;
        let Target { ref shape, term, leader, victim, ref status } = target;
        let watch = rig.watch(Kind::ForgedSnapshot, Some(leader.node))?;
        let after = Position { term, index: status.last.index + REPEATS as u64 };
        let gap = Slice { after, entries: Vec::new().into(), commit: 0, held: 0, oldest: true };
        let opening = rig.note(shape.range, leader, victim, term, Body::Raft(RaftMessage::Append(gap)))?;
        let (version, step) = (shape.version + versions_ahead, Step::Remove { seat: victim, failed: true });
        let warrant = rig.warrant(forge::removal(shape), &[])?.into();
        let change = Change { warrant, version, step, consents: Vec::new() };
        let steps = Vec::from_iter((versions_ahead > 0).then(|| change.into()));
        // The real node may take its link back at any moment, so a question follows the piece to show that it came.
        let proof = u64::from_le_bytes(random());
        let question =
            rig.note(shape.range, leader, victim, 0, Body::Raft(RaftMessage::AskStatus { nonce: proof }))?;
        let mut losses = None;
        let asked = rig.pose(leader.node, victim.node, opening, |note, voice| match note.body {
            Body::Raft(RaftMessage::Busy) if note.range == shape.range => {
                let mut piece = empty_snapshot(&Shape { version, ..shape.clone() }, [leader, victim], after);
                piece.summary.as_mut()?.steps = steps.clone();
                losses = Some(voice.losses());
                voice.send(victim.node, ReplicaMessage::Piece(Box::new(piece)));
                voice.turn(Duration::ZERO);
                voice.send(victim.node, question.clone());
                None
            }
            // Over a later link, it shows nothing.
            Body::Raft(RaftMessage::Status { nonce, .. }) => {
                (nonce == proof && losses == Some(voice.losses())).then_some(())
            }
            _ => None,
        })?;
        sent.extend(losses.map(|_| target));
        Ok(asked.map(|()| watch))
    })?;
    rig.judge(what, &watch, |rig| sent.iter().try_fold(false, |any, it| Ok(any || rig.has_strayed(it)?)))?;
    outlast_shunning(rig)
}

fn empty_snapshot(shape: &Shape, mut voters: [Seat; 2], applied: Position) -> Piece {
    voters.sort_unstable();
    let forged = Shape { version: shape.version + 1, voters: voters[..].into(), ..shape.clone() };
    Piece {
        range: shape.range,
        summary: Some(Summary { applied, shape: forged, ..Summary::default() }),
        ..Piece::default()
    }
}

fn repeated(action: &Action, term: Term, after: Position) -> Vec<Entry> {
    let entry = |index| Entry::new(Position { term, index }, action.to_payload().into());
    (after.index + 1..).take(REPEATS).map(entry).collect()
}

pub fn trespass(rig: &mut Rig) -> Result<()> {
    let target = rig.target()?;
    let Target { ref shape, term, victim, ref status, .. } = target;
    let stranger = Seat { node: rig.stranger_to(shape)?, copy: CopyId::added_at(shape.version) };
    let (term, action) = (term + 1, write([&shape.span.start[..], b"!trespass"].concat()));
    let slice = Slice {
        after: status.last,
        entries: repeated(&action, term, status.last).into(),
        commit: 0,
        held: 0,
        oldest: false,
    };
    let watch = rig.watch(Kind::Trespass, Some(stranger.node))?.saying("does not hold");
    rig.send(
        stranger.node,
        &[victim.node],
        rig.note(shape.range, stranger, victim, term, Body::Raft(RaftMessage::Append(slice)))?,
    )?;
    judge_entries(rig, "lead a range that the node does not hold, and write to it", &watch, |rig| {
        rig.linger()?;
        // The copies may have passed the entries on, so a comparison among them would show nothing.
        let (_, now) = rig.interview(shape, victim)?;
        Ok(now.last.term >= term && now.last.index >= status.last.index + REPEATS as u64)
    })?;

    let target = rig.target()?;
    let beyond = target.shape.span.end.as_deref().unwrap_or_default().to_vec();
    let what = "as one range's leader, write a key of another";
    append_as_leader(rig, what, &target, write(beyond), Kind::Trespass, "outside the range")?;
    outlast_shunning(rig)
}

/// Sets a key inside the range, which only the lack of a router's seal stands against.
pub fn forged_write(rig: &mut Rig) -> Result<()> {
    let sender = rig.charter().with_role(Role::Router).next().context("the charter lists no router")?;
    for (what, is_sealed) in [
        (
            "as a range's leader, log a write under a router's name, with tags made from the node's own key",
            true,
        ),
        ("log a write's bare effects, as earlier releases did", false),
    ] {
        let target = rig.target()?;
        let (key, value) = (target.shape.span.start.clone(), Bytes::from("forged"));
        let ticket = Ticket { session: u64::from_le_bytes(random()), number: 1 << 60, floor: 0 };
        let (subject, identity) =
            (Subject::set(ticket, None, &key, &value), rig.identity(target.leader.node)?);
        let tag = |seat: &Seat| {
            Some((seat.node, Key::between(&identity, &rig.charter().member(seat.node)?.key).tag(&subject)))
        };
        let tags = target.shape.voters.iter().filter_map(tag).collect();
        let seal = Seal { sender, charter: rig.charter().number, former: None, tags };
        let effects = vec![Effect { space: Space::Data, key, value: Some(value) }];
        let written =
            Arc::new(Written { client: Some((ticket, Reply::One(Value::Ok))), clock_ms: 0, effects });
        let (authors, once_ms) = ([target.leader.copy][..].into(), rig.charter().limits.once_ms);
        let run = Run { authors, meaning: countersign_kv::MEANING, once_ms, job: Job::Set, seal };
        let action = if is_sealed { Action::Run(written, run) } else { Action::Write(written) };
        append_as_leader(rig, what, &target, action, Kind::ForgedWrite, "no router sent")?;
        outlast_shunning(rig)?;
    }
    Ok(())
}

fn write(key: Vec<u8>) -> Action {
    let effects = vec![Effect { space: Space::Data, key: key.into(), value: Some("trespass".into()) }];
    Action::Write(Arc::new(Written { client: None, clock_ms: 0, effects }))
}

/// With every voter's consent, so that only the warrant or the rules can stop it.
fn forge_removal(rig: &mut Rig, what: &str, signers: &[ProcessId], rule: &str) -> Result<()> {
    let target = rig.target()?;
    let voters = &target.shape.voters;
    let step = Step::Remove { seat: voters[voters.len() - 1], failed: true };
    let change = change(rig, forge::removal(&target.shape), step, signers, voters)?;
    append_as_leader(rig, what, &target, change, Kind::ForgedMembership, rule)
}

/// The first step of an order that `signers` certify.
fn change(
    rig: &mut Rig,
    order: Order,
    step: Step,
    signers: &[ProcessId],
    consenting: &[Seat],
) -> Result<Action> {
    let (version, consent) = (order.version, Consent::to(&order, order.version, step));
    let sign = |seat: &Seat| Ok((seat.node, rig.identity(seat.node)?.sign(consent.clone()).signature));
    let consents = consenting.iter().map(sign).collect::<Result<_>>()?;
    let warrant = Arc::new(rig.warrant(order, signers)?);
    Ok(Action::Change(Arc::new(Change { warrant, version, step, consents })))
}

fn append_as_leader(
    rig: &mut Rig,
    what: &str,
    target: &Target,
    action: Action,
    kind: Kind,
    words: &str,
) -> Result<()> {
    let Target { ref shape, term, leader, victim, ref status } = *target;
    let watch = rig.watch(kind, Some(leader.node))?.saying(words);
    let entries = repeated(&action, term, status.last).into();
    let append = Body::Raft(RaftMessage::Append(Slice {
        after: status.last,
        entries,
        commit: 0,
        held: 0,
        oldest: false,
    }));
    rig.send(leader.node, &[victim.node], rig.note(shape.range, leader, victim, term, append)?)?;
    judge_entries(rig, what, &watch, |rig| {
        Ok(rig.has_strayed(target)? || rig.has_logged(target, &action.to_payload())?)
    })
}

/// An election can overwrite forged entries or pass them on while the drill waits for an alert. So unless that
/// comes at once, it also looks for them before it waits.
fn judge_entries(
    rig: &mut Rig,
    what: &str,
    watch: &Watch,
    are_held: impl Fn(&mut Rig) -> Result<bool>,
) -> Result<()> {
    let were_held = rig.within(LINGER, |rig| rig.reported(watch))?.is_none() && are_held(rig)?;
    rig.judge(what, watch, |rig| Ok(were_held || are_held(rig)?))
}

/// A node that caught another forging ignores it for the charter's time for a death.
fn outlast_shunning(rig: &mut Rig) -> Result<()> {
    rig.idle(rig.dead_after())
}
