//! Clients' commands, which outlast their attempts. Several may run as one transaction.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use countersign_kv as kv;
use countersign_types::command::{Command, Op, Reply, Value};
use countersign_types::disk::Space;
use countersign_types::transaction::{Mode, Since, Want};
use countersign_types::{Bytes, Failure, Millis, keys};
use foldhash::fast::FixedState;
use smallvec::{SmallVec, smallvec};

use crate::heat::Heat;
use crate::limits::{LAST_PARTS, SLOW_LOCKING_MS, SLOW_MS_PER_TAG, SLOWEST_LOCKING_MS};
use crate::plan::Plan;

/// What is needed to answer one command.
#[derive(Clone, Copy)]
pub struct Client {
    pub tag: u64,
    /// How many operations it has, if it is a [`Command::Atomic`].
    pub ops: Option<usize>,
    pub since: Since,
    pub deadline_ms: Millis,
    pub patience_ms: Millis,
    /// Whether it is several commands that their sender can also run apart.
    pub is_batch: bool,
    /// Whether it would take [turns](crate::turns) by itself. Small commands that have met do not, since they are part of a crowd
    /// that takes none, and all their locks at once would be in its way.
    pub takes_turns: bool,
    /// It has started again, after an overloaded node refused a command that it ran with.
    pub has_met_overload: bool,
}

impl Client {
    /// Takes one value for each of its operations.
    pub fn reply(&self, values: &mut impl Iterator<Item = Value>) -> Result<Reply, Failure> {
        match self.ops {
            None => values.next().map(Reply::One).ok_or(Failure::Unknown),
            Some(count) => Ok(Reply::Each(values.take(count).collect())),
        }
    }

    pub fn submitted_ms(&self) -> Millis {
        self.deadline_ms - self.patience_ms
    }

    /// Whether nearly all of its time is left.
    pub fn is_fresh(&self, now_ms: Millis) -> bool {
        self.deadline_ms.saturating_sub(now_ms) >= self.patience_ms - self.patience_ms / LAST_PARTS
    }

    /// With less than a quarter of its time, it might take locks and yet fail.
    pub fn may_begin(&self, now_ms: Millis) -> bool {
        self.deadline_ms.saturating_sub(now_ms) >= self.patience_ms / 4
    }

    /// Whether another round is likely to end before its deadline.
    pub fn has_time(&self, now_ms: Millis) -> bool {
        now_ms + self.patience_ms / LAST_PARTS < self.deadline_ms
    }
}

/// What a batch gets if one of its tags holds it up, since some of its commands may not need that one.
pub fn send_apart() -> Failure {
    Failure::Invalid("one of the batch's tags holds it up".into())
}

/// One command of a call, with its operations.
pub type Member = (Client, Vec<Op>);

/// One transaction. Its commands run in order, as the operations of an `EXEC` do, so one that is refused stops no other.
pub struct Call {
    pub clients: SmallVec<[Client; 1]>,
    pub plan: Plan,
    /// Its doubted ranges have just answered, so its next attempt need not probe them.
    pub has_probed: bool,
    pub has_watches: bool,
}

impl Call {
    /// Refuses a command that breaks a limit, as far as can be told without its rows.
    pub fn new(client: Client, command: Command, heat: &mut Heat) -> Result<Box<Self>, String> {
        let has_watches = !command.watches().is_empty();
        let plan = Plan::new(command, client.since, heat)?;
        let clients = smallvec![Client { takes_turns: plan.takes_turns, ..client }];
        Ok(Self { has_watches, plan, clients, has_probed: false }.into())
    }

    /// One transaction of commands that have no watches, and that fit in one together. It is as old as the oldest.
    pub fn of(members: Vec<Member>, home: &Bytes, heat: &Heat) -> Box<Self> {
        let (clients, ops): (SmallVec<_>, Vec<_>) = members.into_iter().unzip();
        let since = clients.iter().map(|it: &Client| it.since).min().expect("it has a member");
        let ops = ops.into_iter().flatten().collect();
        Self {
            plan: Plan::at((home.clone(), clients.iter().any(|it| it.takes_turns)), ops, since, heat),
            clients,
            has_probed: false,
            has_watches: false,
        }
        .into()
    }

    pub fn members(&self) -> impl Iterator<Item = (&Client, &[Op])> {
        let mut ops = self.plan.ops();
        self.clients.iter().map(move |it| (it, ops.split_off(..it.ops.unwrap_or(1)).unwrap_or_default()))
    }

    pub fn into_members(self) -> impl Iterator<Item = Member> {
        let mut ops = self.plan.into_ops().into_iter();
        self.clients.into_iter().map(move |it| (it, ops.by_ref().take(it.ops.unwrap_or(1)).collect()))
    }

    /// The client whose deadline comes first.
    pub fn most_urgent(&self) -> &Client {
        self.clients.iter().min_by_key(|it| it.deadline_ms).expect("it has a member")
    }

    /// How long one of its rounds may take before it counts as slow.
    pub fn slow_ms(&self) -> Millis {
        let more_tags = self.plan.width().saturating_sub(1) as Millis;
        (SLOW_LOCKING_MS + SLOW_MS_PER_TAG * more_tags).min(SLOWEST_LOCKING_MS)
    }

    /// For each of its commands, whether that names one of these tags which not all of the others name too.
    pub fn needs_alone(&self, tags: &[Bytes]) -> Vec<bool> {
        let naming = |tag: &Bytes| {
            let names = |own: &[Op]| own.iter().flat_map(Op::keys).any(|key| keys::group(key) == tag);
            Vec::from_iter(self.members().map(|(_, own)| names(own)))
        };
        let uncommon = Vec::from_iter(tags.iter().map(naming).filter(|names| names.contains(&false)));
        (0..self.clients.len()).map(|at| uncommon.iter().any(|names| names[at])).collect()
    }

    /// Names the [line](crate::lines) in which it may wait.
    pub fn line(&self) -> Option<u64> {
        let key = Some(self.plan.contended.as_ref()?).filter(|_| !self.plan.takes_turns);
        Some(FixedState::default().hash_one((&self.plan.home, key)) | 1)
    }

    /// If it locks keys of so many tags for itself alone: the hash of each.
    pub fn claims(&self, least_tags: usize) -> impl Iterator<Item = u64> {
        let is_own = |want: &&Want| (want.space, want.mode) == (Space::Data, Mode::Write);
        let locks = || self.plan.rounds.iter().flatten().map(|(_, lock)| lock.wants.iter());
        let is_wide = locks().filter_map(|mut wants| wants.find(is_own)).count() >= least_tags;
        let keys = locks().filter(move |_| is_wide).flatten().filter(is_own);
        keys.map(|want| FixedState::default().hash_one(&want.key))
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.plan.ops().iter().flat_map(Op::keys)
    }

    /// How many tags it adds to these, how many keys and ids it names, and what it counts for against the limit on bytes.
    pub fn size<'a>(&'a self, tags: &mut BTreeSet<&'a Bytes>) -> [usize; 3] {
        let sum = |of: fn(&Op) -> usize| self.plan.ops().iter().map(of).sum();
        [
            self.plan.tags().filter(|&tag| tags.insert(tag)).count(),
            sum(|op| op.key_count() + 1),
            sum(kv::op_bytes),
        ]
    }
}
