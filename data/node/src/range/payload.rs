//! An entry as a copy reads it. Whichever release logged a job, it is [`Work`] from here on.

use countersign_kv::{self as kv, Clock};
use countersign_types::attempt::Marking;
use countersign_types::codec::{self, DecodeError};
use countersign_types::command::{Command, Effect, Op, Reply, Value};
use countersign_types::disk::Space;
use countersign_types::feed::Stamp;
use countersign_types::seal::Seal;
use countersign_types::sessions::{self, Ticket};
use countersign_types::wire::client::Fingerprint;
use countersign_types::wire::raft::opens_after;
use countersign_types::wire::replica::{Action, Job, Meaning, Purge, Run, Written};
use countersign_types::wire::write::{Claim, Decision, InPlace, Logged, SealedWrite};
use countersign_types::{Bytes, ProcessId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::stamps;

#[expect(clippy::large_enum_variant, reason = "nearly every entry is the large one")]
pub enum Payload {
    Work(Work),
    Other(Box<Action<Written>>),
}

/// What every copy works out for itself.
pub struct Work {
    pub job: Job,
    /// `None` for a read, a reader's write and the range's own upkeep.
    pub ticket: Option<Ticket>,
    /// It serves only for the confirmation.
    pub readers_ticket: Option<Box<Ticket>>,
    /// As the leader states it, until the entry is worked out. Then it is no lower than any earlier entry's.
    pub meaning: Meaning,
    /// As the leader states it. Once the range has had a tick, each copy goes by its own time.
    pub clock: Clock,
    pub sender: ProcessId,
    pub charter: u32,
    pub former: Option<(u64, u64)>,
    /// What its own stamp must follow. Only routers' writes and the openings of snapshots have one.
    pub stamp: Option<Stamp>,
    pub marking: Option<Marking>,
    pub claim: Claim,
    /// The leader's whole result. Upkeep lists its rows so, and 0.3.0 logged every write with it, and with such a seal.
    pub stated: Option<Box<(Written, Seal)>>,
}

impl Payload {
    /// Also returns the bytes that a router has sealed, if the entry has any. Its lists may take `memory_bytes`.
    #[inline]
    pub fn read(
        payload: &[u8],
        memory_bytes: usize,
    ) -> Result<(Self, Option<SealedWrite<InPlace<'_>>>), DecodeError> {
        let action = match payload {
            [<Logged>::KIND, rest @ ..] => return Self::read_sealed(rest),
            _ if payload.is_empty() || opens_after(payload).is_some() => Action::Open,
            _ => codec::decode_within(payload, memory_bytes)?,
        };
        match action {
            Action::Run(written, run) => Ok((Self::Work(Work::stated(written, run)), None)),
            // Its kind is spelled in a roundabout way.
            Action::Sealed(_) => Err(DecodeError::Trailing(payload.len())),
            other => Ok((Self::Other(other.into()), None)),
        }
    }

    #[inline]
    fn read_sealed(bytes: &[u8]) -> Result<(Self, Option<SealedWrite<InPlace<'_>>>), DecodeError> {
        let Logged::<InPlace> { meaning, clock_ms, once_ms, decision, claim, sender, write } =
            codec::decode(bytes)?;
        let sealed = write.open()?;
        let (mut ticket, former, charter) = (Some(sealed.ticket()), sealed.former, write.charter);
        let (readers_ticket, stamp) = match decision {
            Decision::ForReader(beat) => {
                (ticket.take().map(Box::new), Some(stamps::readers(sealed.stamp, beat)))
            }
            _ if meaning == Meaning::FIRST => (None, sealed.stamp),
            _ => (None, Some(stamps::routers(sealed.stamp))),
        };
        let marks_steps =
            decision == Decision::RunAndMarkSteps && kv::reordered::has_steps_in_one_tag(&sealed.command);
        let (packs_locks, marking) = (decision == Decision::RunAndPackLocks, sealed.marking);
        let job = match (decision, sealed.command) {
            (Decision::Abort, command) => Job::Abort(command),
            (Decision::Piece(piece), Command::Purge { span }) => {
                Job::Purge(Purge { span, piece: Some(*piece), deletes_piece: false }.into())
            }
            (Decision::Tags(piece), Command::Purge { span }) => {
                Job::Purge(Purge { span, piece: Some(*piece), deletes_piece: true }.into())
            }
            (_, Command::Purge { span }) => {
                Job::Purge(Purge { span, piece: None, deletes_piece: false }.into())
            }
            (_, command) => Job::Write(command),
        };
        let clock = Clock { now_ms: clock_ms, once_ms, slack_ms: 0, marks_steps, packs_locks };
        let work = Work {
            job,
            ticket,
            readers_ticket,
            meaning,
            clock,
            sender,
            charter,
            former,
            stamp,
            marking,
            claim,
            stated: None,
        };
        Ok((Self::Work(work), Some(write)))
    }

    /// For an entry of this copy's own log.
    pub fn of(payload: &[u8]) -> Option<Self> {
        Self::read(payload, usize::MAX).ok().map(|(payload, _)| payload)
    }

    /// The result that it holds, if it is of a kind that holds one.
    pub fn stated(&self) -> Option<&Written> {
        match self {
            Self::Work(work) => work.stated.as_ref().map(|it| &it.0),
            Self::Other(action) if let Action::Write(written) = &**action => Some(written),
            Self::Other(_) => None,
        }
    }
}

impl Work {
    fn stated(written: Written, Run { meaning, once_ms, job, seal, .. }: Run) -> Self {
        let job = match (job, &written.effects[..]) {
            (Job::Set, [Effect { space: Space::Data, key, value: Some(value) }, ..]) => {
                Job::Write(Command::One(Op::Set { key: key.clone(), value: value.clone() }))
            }
            (Job::Import, rows) => Job::Write(kv::backup::import_of(rows)),
            (job, _) => job,
        };
        let (ticket, reply) = written.client.as_ref().map(|(ticket, reply)| (*ticket, reply)).unzip();
        let claim = match job {
            Job::Read(_, fingerprint, _) => read_claim(fingerprint),
            _ => claim(job.command(), reply, &written.effects),
        };
        let clock =
            Clock { now_ms: written.clock_ms, once_ms, slack_ms: 0, marks_steps: false, packs_locks: false };
        let Seal { sender, charter, former, .. } = seal;
        let stamp = matches!(job, Job::OpenBy(_) | Job::OpenAt(_)).then(Stamp::default);
        let stated = Some((written, seal).into());
        Self {
            job,
            ticket,
            readers_ticket: None,
            meaning,
            clock,
            sender,
            charter,
            former,
            stamp,
            marking: None,
            claim,
            stated,
        }
    }

    /// Whether it names a session that is not its sender's, as the writes of earlier releases do.
    #[inline]
    pub fn is_unowned(&self) -> bool {
        self.ticket.is_some_and(|ticket| !sessions::is_session_of(self.sender, ticket.session))
    }

    /// The rows that upkeep is about.
    pub fn rows(&self) -> &[Effect] {
        self.stated.as_ref().map_or(&[], |it| &it.0.effects)
    }

    /// Whether every copy counts it as a change, whatever it holds. Under the first meaning each went by its own effects.
    #[inline]
    pub fn may_change(&self) -> bool {
        self.job.declines_snapshot()
            || self.meaning > kv::FIRST_MEANING
                && (matches!(self.job, Job::Purge(_))
                    || self.job.command().is_some_and(Command::changes_data)
                    || self.rows().iter().any(kv::snapshot::is_change))
    }

    /// What stands for this result of it.
    #[inline]
    pub fn claim_of(&self, reply: Option<&Reply>, effects: &[Effect]) -> Claim {
        match self.job {
            Job::Read(..) => read_claim(Fingerprint::of(reply, effects)),
            _ => claim(self.job.command(), reply, effects),
        }
    }
}

fn read_claim(fingerprint: Fingerprint) -> Claim {
    Claim { hash: xxh3_64(&fingerprint.0), ..Claim::default() }
}

/// The keys that any copy may change when it runs a write, whatever it holds. `None` stands for all.
#[inline]
pub fn named_keys(command: &Command) -> Option<impl Iterator<Item = &Bytes>> {
    let is_named = matches!(
        command,
        Command::One(_) | Command::Atomic { .. } | Command::Snapshot(_) | Command::Cancel { .. }
    );
    is_named.then(|| command.ops().iter().filter(|op| op.writes()).flat_map(Op::keys))
}

/// Entries store this, so it must never change.
pub fn claim(command: Option<&Command>, reply: Option<&Reply>, effects: &[Effect]) -> Claim {
    let values = effects.iter().map(|it| it.value.as_ref().map_or(0, Bytes::len));
    let bytes = reply.map_or(0, kv::reply_bytes) + values.sum::<usize>();
    let mut claim = Claim { hash: 0, unchanged: 0, rows: effects.len() as u32, bytes: bytes as u32 };
    // A plain `SET` has the effect that its sealed bytes spell out, and a zero takes one byte.
    if matches!((command, reply), (Some(Command::One(Op::Set { .. })), Some(Reply::One(Value::Ok)))) {
        return claim;
    }
    claim.hash = codec::with_encoding(&reply, xxh3_64);
    for Effect { space, key, value } in effects {
        let seed = claim.hash.rotate_left(8) ^ value.as_deref().map_or(0, xxh3_64) ^ *space as u64;
        claim.hash = xxh3_64_with_seed(key, seed);
    }
    if let Some(keys) = command.filter(|_| effects.len() <= 64).and_then(named_keys) {
        for (bit, key) in (0..u64::BITS).zip(keys) {
            let is_changed = effects.iter().any(|it| it.space == Space::Data && it.key == *key);
            claim.unchanged |= u64::from(!is_changed) << bit;
        }
    }
    claim
}
