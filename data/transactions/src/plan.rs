//! Divides a command into the steps that each of its attempts takes.

use std::collections::BTreeMap;
use std::ops::Range;

use countersign_kv::locks::{self, tag_of};
use countersign_kv::{self as kv, Change, reordered};
use countersign_types::command::{Command, Effect, Op};
use countersign_types::disk::Space;
use countersign_types::transaction::{Ask, Decide, Lock, Mode, Name, Since, TagStep, Want};
use countersign_types::{Bytes, keys};

use crate::heat::{Heat, stands_out};
use crate::limits::{CROWDED_TAGS, HEAT_TOLERANCE, SMALL_COMMAND_BYTES};
use crate::turns;

/// Whether the command names keys of several tags.
pub fn is_across(command: &Command) -> bool {
    let named = command.ops().iter().flat_map(Op::keys).chain(command.watches().iter().map(|(key, _)| key));
    let mut named = named.map(|key| &key[..]).peekable();
    matches!(command, Command::One(_) | Command::Atomic { .. })
        && named.peek().is_some()
        && !kv::are_one_group(named)
}

pub fn step(tag: &Bytes, ask: Ask) -> Command {
    Command::Across(Box::new(TagStep { tag: tag.clone(), ask }))
}

/// A tag with more rows than one step may lock, which must be the home. Each key brings one id at most, so no two are such.
fn too_large_to_lock(wants: &[Want]) -> Option<Bytes> {
    if wants.len() <= kv::MAX_COMMAND_KEYS {
        return None;
    }
    let mut rows = BTreeMap::<_, usize>::new();
    wants.iter().for_each(|want| *rows.entry(tag_of(want.space, &want.key)).or_default() += 1);
    rows.into_iter().find(|(_, rows)| *rows > kv::MAX_COMMAND_KEYS).map(|(tag, _)| tag[..].into())
}

/// Has the operations look for their ids in all their tags, and mark them, if any is an `ATOMIC` under an id.
fn seeking_ids(mut ops: Vec<Op>) -> Vec<Op> {
    ops.extend(ops.iter().any(reordered::has_steps).then_some(Op::IdsInAllTags));
    ops
}

/// The steps have no name yet.
pub struct Plan {
    pub home: Bytes,
    /// The tags with cold keys, and then those with hot ones. A hot key is locked last, so that it is held for least time
    /// and never while a cold range is awaited. One with many hot keys begins with the busiest instead.
    pub rounds: [Vec<(Bytes, Lock)>; 3],
    /// The busiest key that it locks for itself alone. A command with watches has none, since it cannot run
    /// together with others.
    pub contended: Option<Bytes>,
    /// Its home is far busier than all that it locks, and each of its operations locks one tag at most. So it is a bank's payments,
    /// and to run it with commands of another home would lock the bank.
    pub is_anchored: bool,
    pub takes_turns: bool,
    decide: Decide,
    // UNTIL-SIGNED: the release before knows neither that operation nor a shared lock on an id.
    /// Whether the present attempt's steps leave out all that looks for ids in other tags.
    pub omits_other_ids: bool,
}

impl Plan {
    /// Refuses a command that breaks a limit, as far as can be told without its rows.
    pub fn new(command: Command, since: Since, heat: &mut Heat) -> Result<Self, String> {
        kv::check_key_count(kv::command_keys(&command))?;
        let (ops, watches) = match command {
            Command::One(op) => (vec![op], Vec::new()),
            Command::Atomic { watches, ops } => (ops, watches),
            _ => return Err("only commands that name their keys can span tags".into()),
        };
        let (bytes, has_watches) =
            (ops.iter().map(kv::check_op).sum::<Result<usize, _>>()?, !watches.is_empty());
        let ops = seeking_ids(ops);
        let (name, wants) = (Name::default(), locks::wants(&ops, &watches));
        heat.note(ops.iter().flat_map(kv::changes).filter_map(|(key, change)| change.and(Some(key))));
        let home = match (too_large_to_lock(&wants), turns::home(&wants, heat).filter(|_| !has_watches)) {
            (Some(tag), _) => (tag, false),
            (None, Some(tag)) => (tag, true),
            (None, None) => {
                (keys::group(&heat.home(&wants).ok_or("the command names no key")?.key).into(), false)
            }
        };
        let plan = Self::divide(
            home,
            Decide { name, since, ops, watches, given: Vec::new(), only_repeats: false },
            wants,
            heat,
        );
        kv::check_tag_count(plan.tags().count())?;
        // Checking its steps means making them. A small command has no step that could be too large.
        if bytes > SMALL_COMMAND_BYTES || has_watches {
            plan.decide(name, Vec::new())?;
            plan.locks(name, 0..plan.rounds.len()).try_for_each(|(_, lock)| kv::check(&lock))?;
        }
        Ok(plan)
    }

    /// For operations that are known to be within the limits. They get another home if they write no key of this one,
    /// which may be full or down. So do those with many hot keys, which must choose as other drivers would.
    pub fn at((home, may_take_turns): (Bytes, bool), ops: Vec<Op>, since: Since, heat: &Heat) -> Self {
        let ops = seeking_ids(ops);
        let (wants, (name, watches, given)) = (locks::wants(&ops, &[]), Default::default());
        let home = may_take_turns
            .then(|| turns::home(&wants, heat))
            .flatten()
            .map(|tag| (tag, true))
            .unwrap_or_else(|| {
                let mut written = wants.iter().filter(|want| want.mode != Mode::Read).peekable();
                let is_home = |want: &Want| *tag_of(want.space, &want.key) == *home;
                let is_named =
                    if written.peek().is_some() { written.any(is_home) } else { wants.iter().any(is_home) };
                let own = if is_named && heat.rivals(&wants).len() < CROWDED_TAGS {
                    None
                } else {
                    heat.home(&wants)
                };
                (own.map_or(home, |want| keys::group(&want.key).into()), false)
            });
        Self::divide(home, Decide { name, since, ops, watches, given, only_repeats: false }, wants, heat)
    }

    fn divide((home, takes_turns): (Bytes, bool), mut decide: Decide, wants: Vec<Want>, heat: &Heat) -> Self {
        let (mut locks, name, since) = (BTreeMap::<Bytes, Lock>::new(), decide.name, decide.since);
        let (mut home_heat, mut locked_heat) = (0, 0);
        for want in wants {
            let tag = tag_of(want.space, &want.key);
            let most = if *tag == *home { &mut home_heat } else { &mut locked_heat };
            *most = heat.count(&want).max(*most);
            if *tag != *home {
                let (wants, watches) = Default::default();
                let empty = || Lock {
                    name,
                    since,
                    home: home.clone(),
                    wants,
                    watches,
                    adds_nothing: true,
                    is_only_one: false,
                };
                let lock = locks.entry(tag[..].into()).or_insert_with(empty);
                lock.adds_nothing &= (want.space, want.mode) != (Space::Once, Mode::Write);
                lock.wants.push(want);
            }
        }
        let changes = decide.ops.iter().flat_map(kv::changes);
        for (key, _) in changes.filter(|(_, change)| !matches!(change, None | Some(Change::Delete))) {
            locks.get_mut(keys::group(key)).into_iter().for_each(|lock| lock.adds_nothing = false);
        }
        let may_share = decide.watches.is_empty();
        for watch in decide.watches.extract_if(.., |(key, _)| *keys::group(key) != *home) {
            locks.get_mut(keys::group(&watch.0)).expect("each watched key is wanted").watches.push(watch);
        }
        let exclusive = locks.values().flat_map(|lock| &lock.wants).filter(|it| it.mode == Mode::Write);
        let busiest =
            exclusive.filter(|it| may_share && it.space == Space::Data).max_by_key(|it| heat.count(it));
        let contended = busiest.map(|want| want.key.clone());
        let locks_one = |op: &Op| {
            let mut others = op.keys().map(|key| keys::group(key)).filter(|&tag| *tag != *home);
            others.next().is_none_or(|first| others.all(|tag| tag == first))
        };
        let is_anchored = home_heat / HEAT_TOLERANCE >= locked_heat.max(1)
            && (locks.len() == 1 || decide.ops.iter().all(locks_one));
        let (mut cold, mut hot): (Vec<_>, Vec<_>) =
            locks.into_iter().partition(|(_, lock)| lock.wants.iter().all(|it| heat.of(it) == 0));
        // Transactions that each took some of many hot keys would mostly wait for each other, and start again.
        let gate = hot.iter().position(|(tag, _)| {
            hot.len() >= CROWDED_TAGS && Some(&tag[..]) == contended.as_deref().map(keys::group)
        });
        let mut rounds = match gate {
            // Others may begin with another key, so it takes no cold lock until it has won all the hot ones.
            Some(at)
                if let [top, next, ..] = heat.rivals(hot.iter().flat_map(|it| &it.1.wants))[..]
                    && !stands_out(top, next)
                    && !cold.is_empty() =>
            {
                [vec![hot.remove(at)], hot, cold]
            }
            Some(at) => {
                let first = hot.remove(at);
                cold.append(&mut hot);
                cold.sort_by(|one, other| one.0.cmp(&other.0));
                [vec![first], cold, Vec::new()]
            }
            None => [cold, hot, Vec::new()],
        };
        if let Some([(_, lock)]) = rounds.iter_mut().map(Vec::as_mut_slice).find(|it| !it.is_empty()) {
            lock.is_only_one = true;
        }
        Self { home, rounds, contended, is_anchored, takes_turns, decide, omits_other_ids: false }
    }

    /// Changes it so that it can pass a full tag, and give a repeat its first reply. Returns false if it cannot be a repeat, or
    /// has been changed already.
    pub fn only_repeat(&mut self) -> bool {
        let may = !self.decide.only_repeats && self.decide.ops.iter().all(kv::adds_only_under_id);
        if may {
            self.decide.only_repeats = true;
            self.rounds.iter_mut().flatten().for_each(|(_, lock)| lock.adds_nothing = true);
        }
        may
    }

    /// Has it ask for all its locks at once, and for no turn.
    pub fn join_rounds(&mut self) {
        let mut all = Vec::from_iter(self.rounds.iter_mut().flat_map(std::mem::take));
        all.sort_by(|one, other| one.0.cmp(&other.0));
        let is_only_one = all.len() == 1;
        all.iter_mut().for_each(|(_, lock)| lock.is_only_one = is_only_one);
        (self.rounds[0], self.takes_turns) = (all, false);
    }

    /// The home, and all that it locks.
    pub fn tags(&self) -> impl Iterator<Item = &Bytes> {
        [&self.home].into_iter().chain(self.rounds.iter().flatten().map(|(tag, _)| tag))
    }

    /// How many tags it locks.
    pub fn width(&self) -> usize {
        self.rounds.iter().map(Vec::len).sum()
    }

    /// Those of its commands, and perhaps one more of its own.
    pub fn ops(&self) -> &[Op] {
        let is_omitted = self.omits_other_ids && reordered::are_sought(&self.decide.ops);
        &self.decide.ops[..self.decide.ops.len() - usize::from(is_omitted)]
    }

    pub fn has_watches_at_home(&self) -> bool {
        !self.decide.watches.is_empty()
    }

    pub fn into_ops(self) -> Vec<Op> {
        self.decide.ops
    }

    /// The lock on its home's [turn](turns).
    pub fn turn(&self, name: Name) -> Option<Lock> {
        let other = self.tags().nth(1).filter(|_| self.takes_turns)?;
        Some(turns::lock(name, self.decide.since, &self.home, other.clone()))
    }

    /// Those of these rounds, to be sent together.
    pub fn locks(&self, name: Name, rounds: Range<usize>) -> impl Iterator<Item = (&Bytes, Command)> {
        let is_one_round = rounds.len() == 1;
        self.rounds[rounds].iter().flatten().map(move |(tag, lock)| {
            let mut lock = Lock { name, is_only_one: lock.is_only_one && is_one_round, ..lock.clone() };
            lock.wants.retain(|it| !self.omits_other_ids || (it.space, it.mode) != (Space::Once, Mode::Read));
            (tag, step(tag, Ask::Lock(lock)))
        })
    }

    /// Refuses it if the rows that the locks have `given` make it too large.
    pub fn decide(&self, name: Name, mut given: Vec<Effect>) -> Result<Command, String> {
        let has_rows = !given.is_empty();
        given.sort_unstable_by(|one, other| (one.space, &one.key).cmp(&(other.space, &other.key)));
        let (ops, watches) = (self.ops().to_vec(), self.decide.watches.clone());
        let command = step(&self.home, Ask::Decide(Decide { name, ops, watches, given, ..self.decide }));
        kv::check(&command).map(|()| command).map_err(|why| {
            if has_rows { format!("counting the values that it reads, the {why}") } else { why }
        })
    }
}
