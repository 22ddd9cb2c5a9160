//! A storage node whose key an attacker holds, and which the operator retires in the end.
//!
//! It runs the honest program. The attacker changes that program's data, memory and clock, feeds it requests that no
//! router sent, and rewrites what it says. In [`Mode::Forks`] it also runs [twins](super::twins), and lies in
//! [elections](super::elections) and [promises](super::promises). Another node may fail meanwhile.

use countersign_types::command::{Command, Mark, Op, Reply, Value, Write};
use countersign_types::seal::Tag;
use countersign_types::sessions::{Sessions, Shedding};
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::wire::health::{Fitness, HealthMessage};
use countersign_types::wire::history::Parcel;
use countersign_types::wire::image::{ImageNote, Manifest, Offer};
use countersign_types::wire::raft::{Position, RaftMessage, Slice};
use countersign_types::wire::replica::{Body, Matched, Note, ReplicaMessage, spell_confirmation};
use countersign_types::wire::write::{Sealed, push_tag};
use countersign_types::{Bytes, Hash, Message, Peer, ProcessId, RangeId, Role, Span, codec};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::network::Network;
use crate::process::{Input, Program};
use crate::scenario::pick;
use crate::workload::{self, LETTERS};
use crate::world::World;
use crate::{MS, Mode, SECOND, Verdict};

const REMEMBERED_REQUESTS: usize = 64;
/// More than the life of an id.
const JUMP_MS: u64 = 4 * 86_400 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lie {
    ForgedWrite,
    /// It forgets its sessions, and is sent old requests again.
    Replay,
    /// It says that it has forgotten a write that it has run.
    Renumbering,
    FalseAnswer,
    /// It spoils its confirmations, opinions and digests.
    FalseWitness,
    FalseData,
    /// Followers are told that they need an image or have diverged, and are given false offers and pieces.
    Usurpation,
    ClockJump,
    /// Its messages are dropped, repeated and held up.
    Disorder,
    /// It has routers clear away transactions that are under way, or that it has made up.
    FalseHint,
    Twins,
    /// It votes for anyone, claims the best log, and sets off elections.
    FalseVote,
    /// It tells a copy that has restarted that its own log is empty.
    Denial,
    /// It refuses writes that it has run, and repeats its refusals.
    FalseRefusal,
    /// It hides from routers whom it has left out, and tells its peers that it sits out or has left them out.
    FalseHealth,
    /// It promises and notes whatever it is shown, and denies or invents what it has passed.
    FalsePromise,
    /// It keeps back its promises and answers.
    Silence,
    /// It calls entries synced or committed that its disk lacks, or sends others early than it logs.
    FalseSync,
}

#[derive(Default)]
pub struct NodeLies {
    /// Empty unless it lies now.
    tells: Vec<Lie>,
    /// How many in a hundred messages it rewrites.
    percent: u32,
    requests: Vec<(Peer, ClientMessage)>,
}

impl World<'_> {
    pub fn endure_a_lying_node(&mut self, liar: ProcessId) -> Verdict {
        use Lie::*;
        let all = [
            ForgedWrite,
            Replay,
            Renumbering,
            FalseAnswer,
            FalseWitness,
            FalseData,
            Usurpation,
            ClockJump,
            Disorder,
            FalseHint,
        ];
        self.trace(format_args!("* node {} will lie", liar.0));
        // A node that has just started counts as a second failure.
        self.run_for(self.scenario.dead_after() + SECOND)?;
        self.harm.storming = true;
        let (forks, parts, mut victim) = (self.mode.forks(), self.mode.parts(), None);
        for _ in 0..self.random.random_range(2..=4) {
            if forks {
                self.lies.node.tells.clear();
                victim = if parts { None } else { self.next_victim(victim)? };
            }
            // Most of the plain lies stop a range, which then has no writes to lose.
            let one_in = if forks { 12 } else { 3 };
            self.lies.node.tells = all.into_iter().filter(|_| self.random.random_ratio(1, one_in)).collect();
            self.lies.node.percent = pick(&mut self.random, &[3, 20, 100]);
            if forks {
                self.begin_forking(liar)?;
            }
            for _ in 0..self.random.random_range(5..30) {
                if self.random.random_ratio(1, 8) {
                    self.decide();
                }
                self.note_altered(liar, &Span::default());
                self.scheme(liar)?;
                if let Some(victim) = victim.filter(|_| self.random.random_ratio(1, 3)) {
                    self.trouble_victim(victim)?;
                }
                if parts && self.random.random_ratio(1, 3) {
                    self.part_honest_nodes()?;
                }
                if self.mode == Mode::Blackouts && self.random.random_ratio(1, 5) {
                    self.black_out_approvers()?;
                }
                let gap = self.random.random_range(0..300 * MS);
                self.run_for(gap)?;
            }
            self.end_twins();
        }
        let victims = if parts { self.honest_nodes() } else { Vec::from_iter(victim) };
        victims.into_iter().try_for_each(|victim| self.relieve(victim))?;
        (self.lies.node.tells, self.harm.storming, self.network) = (Vec::new(), false, Network::default());
        self.retire(liar)?;
        // If it is still there, it has an empty disk and the honest program.
        self.lies.has_strayed = false;
        Ok(())
    }

    fn begin_forking(&mut self, liar: ProcessId) -> Verdict {
        use Lie::*;
        let more = [Twins, FalseVote, Denial, FalseRefusal, FalseHealth, FalsePromise, FalseSync]
            .into_iter()
            .filter(|_| self.random.random_ratio(3, 5));
        self.lies.node.tells.extend(more);
        self.lies.node.tells.extend(self.random.random_ratio(1, 4).then_some(Silence));
        self.lies.has_strayed = true;
        self.note_altered(liar, &Span::default());
        if self.lies.node.tells.contains(&Twins) {
            self.begin_twins(liar)?;
            // Both must recover, and should be handed some ranges to lead.
            let together = self.random.random_range(100 * MS..3 * SECOND);
            self.run_for(together)?;
            self.divide_between_twins();
        }
        Ok(())
    }

    /// What the attacker does unprompted.
    fn scheme(&mut self, liar: ProcessId) -> Verdict {
        let old = self.lies.node.requests.choose(&mut self.random).cloned();
        match (self.lies.node.tells.choose(&mut self.random), old) {
            (Some(Lie::ForgedWrite), Some((router, ClientMessage::Writes { head, writes }))) => {
                let key = workload::key(
                    self.random.random_range(0..LETTERS),
                    pick(&mut self.random, &["register", "counter"]),
                );
                let command = match self.random.random_range(0..3) {
                    0 => Command::One(Op::Set { key, value: "forged".into() }),
                    1 => Command::One(Write::Delete { keys: vec![key] }.into()),
                    _ => Command::Purge { span: Span { start: key, end: None } },
                };
                let mut forged = writes.iter().next().expect("no batch is empty");
                let genuine = forged.write.open().expect("its router is honest");
                let (sealed, mut tags) = (
                    Sealed {
                        number: genuine.number + (1 << 20),
                        above_floor: genuine.above_floor + (1 << 20),
                        command,
                        ..genuine
                    },
                    forged.write.tags.to_vec(),
                );
                self.scenario
                    .with_role(Role::Node)
                    .into_iter()
                    .for_each(|node| push_tag(&mut tags, node, Tag([0; 8])));
                (forged.write.tags, forged.write.bytes) = (tags.into(), codec::encode(&sealed).into());
                self.note("lie: forged write", format_args!("{sealed:?}"));
                self.deceive(liar, router, ClientMessage::Writes { head, writes: vec![forged].into() })
            }
            (Some(Lie::Replay), Some((router, requests))) => {
                self.note("lie: replayed writes", format_args!("{requests:?}"));
                self.change_sessions(liar, |sessions| *sessions = Sessions::default());
                self.deceive(liar, router, requests)
            }
            (Some(Lie::Twins), _) => {
                if self.random.random_ratio(1, 4) {
                    self.divide_between_twins();
                }
                Ok(())
            }
            (Some(Lie::FalseVote), _) => {
                self.incite_an_election(liar);
                Ok(())
            }
            (Some(Lie::FalseData), _) => {
                self.alter_row(liar, &Span::default());
                Ok(())
            }
            (Some(Lie::ClockJump), _) => {
                self.note("lie: clock jump", format_args!(""));
                self.process_mut(liar).steady_origin_ms += JUMP_MS;
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// The replies go to an earlier life of the router, and so nowhere.
    fn deceive(&mut self, liar: ProcessId, router: Peer, requests: ClientMessage) -> Verdict {
        self.feed(liar, Input::Message(Peer { guest: u32::MAX, ..router }, Box::new(requests.into())))
    }

    fn change_sessions(&mut self, liar: ProcessId, change: impl Fn(&mut Sessions)) {
        self.note_altered(liar, &Span::default());
        if let Some(Program::Node(node)) = &mut self.process_mut(liar).program {
            let ranges: Vec<RangeId> = node.copies().map(|copy| copy.shape.range).collect();
            ranges.into_iter().for_each(|range| node.sessions_mut(range).into_iter().for_each(&change));
        }
    }

    pub(super) fn overhear_as_node(&mut self, from: ProcessId, to: Peer, message: &Message) {
        if self.has_strayed(to.id) {
            self.overhear_notes(from, to.id, message);
        }
        if let Message::Client(requests @ (ClientMessage::Requests { .. } | ClientMessage::Writes { .. })) =
            message
            && self.scenario.lying_node == Some(to.id)
        {
            let (from, known) = (self.process(from).peer(), &mut self.lies.node.requests);
            known.insert(self.random.random_range(0..=known.len()), (from, requests.clone()));
            known.truncate(REMEMBERED_REQUESTS);
            if self.lies.node.tells.contains(&Lie::FalseHint) {
                self.give_false_hints(to.id, requests);
            }
        }
    }

    pub(super) fn tells(&mut self, lie: Lie, what: &'static str) -> bool {
        let tells =
            self.lies.node.tells.contains(&lie) && self.random.random_ratio(self.lies.node.percent, 100);
        self.tally.add(what, tells.into());
        tells
    }

    /// For a lie that it tells beside any other.
    pub(super) fn tells_any(&mut self, what: &'static str) -> bool {
        self.lies.node.tells.first().copied().is_some_and(|lie| self.tells(lie, what))
    }

    /// For a lie that would stop every range if it were told each time.
    fn tells_seldom(&mut self, lie: Lie, what: &'static str) -> bool {
        self.lies.node.tells.contains(&lie) && self.random.random_ratio(1, 4) && self.tells(lie, what)
    }

    fn twist_health(&mut self, mut message: HealthMessage) -> HealthMessage {
        match &mut message {
            // It gets its receipts, and leaves nothing that would give it away.
            HealthMessage::Deposit(parcels, _) if self.mode.parts() => {
                self.tally.add("lie: empty deposit", 1);
                for parcel in parcels {
                    let empty = Parcel { deposits: Vec::new(), ..parcel.value.clone() };
                    *parcel = self.scenario.identity(parcel.signer).sign(empty);
                }
            }
            HealthMessage::Lease { lease, .. } if self.lies.node.tells.contains(&Lie::FalseHealth) => {
                self.tally.add("lie: false lease", (!lease.listed.is_empty()).into());
                lease.listed.clear();
            }
            HealthMessage::Pong { word, .. } if self.tells_seldom(Lie::FalseHealth, "lie: false health") => {
                word.fitness = pick(&mut self.random, &[Fitness::Fit, Fitness::Slow, Fitness::Unfit]);
                word.has_left_you_out = self.random.random();
            }
            _ => {}
        }
        message
    }

    pub(super) fn twist_as_node(&mut self, liar: ProcessId, to: Peer, message: Message) -> Option<Message> {
        if !self.is_on_its_side(to.id) {
            return None;
        }
        let message: Message = match message {
            Message::Client(ClientMessage::Responses { head, responses }) => {
                let is_outcome = |it: &Response| !matches!(it.outcome, Outcome::Spent(_));
                let responses = responses
                    .iter()
                    .filter(is_outcome)
                    .map(|response| self.twist_response(liar, response))
                    .collect();
                ClientMessage::Responses { head, responses }.into()
            }
            Message::Replica(ReplicaMessage::Notes { head, starts, notes, beat }) => {
                self.keep_envelope(to.id, head, starts);
                let notes = notes.iter().flat_map(|note| self.twist_note(note)).collect();
                ReplicaMessage::Notes { head, starts, notes, beat }.into()
            }
            Message::Replica(ReplicaMessage::Piece(mut piece))
                if self.tells(Lie::Usurpation, "lie: false piece") =>
            {
                match self.random.random_range(0..4) {
                    0 => piece.items.clear(),
                    1 => piece.items.last_mut().into_iter().for_each(|byte| *byte ^= 1),
                    2 => piece.next = None,
                    _ => return None,
                }
                ReplicaMessage::Piece(piece).into()
            }
            Message::Client(ClientMessage::AttemptToDriver(message)) => {
                ClientMessage::AttemptToDriver(self.twist_attempt(liar, *message).into()).into()
            }
            Message::Feed(message) => self.twist_feed(message)?.into(),
            Message::Health(message) => self.twist_health(message).into(),
            other => other,
        };
        if !self.random.random_ratio(1, 4) || !self.tells(Lie::Disorder, "lie: disorder") {
            return Some(message);
        }
        let repeats = to.guest == 0 || self.lies.node.tells.contains(&Lie::FalseRefusal);
        for _ in 0..self.random.random_range(0..3) * usize::from(repeats) {
            let (delay, from) = (self.random.random_range(0..2 * SECOND), liar.into());
            self.deliver(delay, from, to, message.clone());
        }
        None
    }

    fn twist_response(&mut self, liar: ProcessId, Response { number, outcome }: Response) -> Response {
        let falsified = |reply| match reply {
            Reply::One(Value::Integer(count)) => Reply::One(Value::Integer(count.saturating_add(1000))),
            Reply::One(Value::Bytes(_)) => Reply::One(Value::Bytes(Bytes::from("false"))),
            Reply::One(Value::List(values)) => Reply::One(Value::List(vec![Some("7".into()); values.len()])),
            Reply::Mark(mark) => Reply::Mark(Mark { index: mark.index + 1, ..mark }),
            Reply::Across(told) => super::transactions::falsified(*told),
            _ => Reply::Aborted,
        };
        let outcome = match outcome {
            Outcome::DoneAt(reply, confirmations, stamped) => {
                match self
                    .twist_response(liar, Response { number, outcome: Outcome::Done(reply, confirmations) })
                    .outcome
                {
                    Outcome::Done(reply, confirmations)
                        if let Some(stamped) = self.twist_stamped(stamped) =>
                    {
                        Outcome::DoneAt(reply, confirmations, stamped)
                    }
                    other => other,
                }
            }
            Outcome::Done(Reply::One(Value::Integer(_)), confirmations)
                if self.tells(Lie::Renumbering, "lie: renumbering") =>
            {
                self.change_sessions(liar, |sessions| {
                    sessions.forget(&sessions.ceilings(), Shedding::ByOwner)
                });
                Outcome::Disclaimed(number, confirmations)
            }
            Outcome::Done(..) if self.tells_seldom(Lie::FalseRefusal, "lie: false refusal") => {
                use Outcome::*;
                let refusals =
                    [NotLeader(None), NotHere, Overloaded, DiskFull, TagFull, Restoring, Unproved, NeedsSeal];
                pick(&mut self.random, &refusals)
            }
            Outcome::Done(reply, mut confirmations) if self.tells(Lie::FalseAnswer, "lie: false answer") => {
                confirmations.retain(|_| self.random.random());
                Outcome::Done(falsified(reply), confirmations)
            }
            Outcome::Claim(reply, basis) if self.tells(Lie::FalseAnswer, "lie: false answer") => {
                let reply = falsified(reply);
                if self.random.random() {
                    Outcome::Claim(reply, basis)
                } else {
                    Outcome::Done(reply, Default::default())
                }
            }
            Outcome::Opinion(mut versions)
                if !versions.is_empty() && self.tells(Lie::FalseWitness, "lie: false witness") =>
            {
                versions.iter_mut().for_each(|(fingerprint, _)| fingerprint.0[0] ^= 1);
                Outcome::Opinion(versions)
            }
            honest => honest,
        };
        Response { number, outcome }
    }

    fn twist_note(&mut self, note: Note) -> Vec<Note> {
        let usurps = self.lies.node.tells.contains(&Lie::Usurpation);
        let bodies = match note.body.clone() {
            Body::Raft(RaftMessage::Append(slice)) if self.tells(Lie::Usurpation, "lie: usurpation") => {
                let gap = Slice {
                    after: Position { term: note.term, index: 1 << 40 },
                    oldest: true,
                    ..slice.clone()
                };
                let index = slice.commit.saturating_sub(self.random.random_range(0..3));
                let append = Body::Raft(RaftMessage::Append(slice));
                match self.random.random_range(0..8) {
                    0 => vec![Body::Raft(RaftMessage::Append(gap))],
                    1 => vec![append, Body::Diverged { index }],
                    _ => vec![append],
                }
            }
            Body::Missed { nonce, slice, hash } if usurps => {
                let empty = slice.expand().map(|slice| Slice { entries: Default::default(), ..slice });
                Vec::from_iter(empty.map(|slice| Body::Missed { nonce, slice: slice.into(), hash }))
            }
            Body::Diverged { .. } if usurps => Vec::new(),
            Body::Image(ImageNote::Offer { nonce, commit, .. })
                if self.tells(Lie::Usurpation, "lie: false offer") =>
            {
                let manifest = Offer::Manifest(Manifest {
                    at: commit.index,
                    hash: Hash(self.random.random()),
                    bytes: 0,
                    is_checked: true,
                });
                let offer = pick(&mut self.random, &[Offer::NoData, Offer::Behind, Offer::Hashing, manifest]);
                vec![Body::Image(ImageNote::Offer { nonce, commit, offer })]
            }
            Body::Matched(matched) if self.tells(Lie::FalseWitness, "lie: false witness") => {
                let mut confirmations = Vec::new();
                for (index, mut tag) in matched.confirmations() {
                    tag.0[0] ^= 1;
                    confirmations.extend(spell_confirmation(index, tag));
                }
                vec![Body::Matched(Matched { confirmations: confirmations.into(), ..matched })]
            }
            Body::Digest(mut digest) if self.tells(Lie::FalseWitness, "lie: false witness") => {
                digest.hash = Hash(self.random.random());
                vec![Body::Digest(digest)]
            }
            Body::Raft(RaftMessage::Early(slice)) => {
                self.twist_early(slice).into_iter().map(Body::Raft).collect()
            }
            Body::Raft(message) => {
                let message = self.twist_raft(&note, message);
                Vec::from_iter(self.twist_promise(note.range, message).map(Body::Raft))
            }
            honest => vec![honest],
        };
        bodies.into_iter().map(|body| Note { body, ..note.clone() }).collect()
    }
}
