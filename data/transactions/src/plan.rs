//! Divides a command into the steps that each of its attempts takes.

use std::collections::BTreeMap;

use countersign_kv::locks::{self, tag_of};
use countersign_kv::{self as kv, Change};
use countersign_types::command::{Command, Effect, Op, Reply, Value};
use countersign_types::disk::Space;
use countersign_types::transaction::{Ask, Decide, Lock, Name, Since, TagStep};
use countersign_types::{Bytes, keys};

use crate::heat::Heat;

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

/// The steps have no name yet.
pub struct Plan {
    pub home: Bytes,
    /// The tags with cold keys, and then those with hot ones. A hot key is locked last, so that it is held for least time
    /// and never while a cold range is awaited.
    pub rounds: [Vec<(Bytes, Lock)>; 2],
    decide: Decide,
    is_one_op: bool,
}

impl Plan {
    /// Refuses a command that breaks a limit, as far as can be told without its rows.
    pub fn new(command: Command, since: Since, heat: &mut Heat) -> Result<Self, String> {
        kv::check_key_count(kv::command_keys(&command))?;
        let (is_one_op, ops, watches) = match command {
            Command::One(op) => (true, vec![op], Vec::new()),
            Command::Atomic { watches, ops } => (false, ops, watches),
            _ => return Err("only commands that name their keys can span tags".into()),
        };
        let (name, wants) = (Name::default(), locks::wants(&ops, &watches));
        heat.note(&wants);
        let home = Bytes::from(keys::group(&heat.home(&wants).ok_or("the command names no key")?.key));
        let mut locks = BTreeMap::<Bytes, Lock>::new();
        for want in wants {
            let (wants, watches) = Default::default();
            let empty = || Lock { name, since, home: home.clone(), wants, watches, adds_nothing: true };
            let lock = locks.entry(tag_of(want.space, &want.key)[..].into()).or_insert_with(empty);
            lock.adds_nothing &= want.space != Space::Once;
            lock.wants.push(want);
        }
        kv::check_tag_count(locks.len())?;
        for (key, change) in ops.iter().flat_map(kv::changes) {
            let lock = locks.get_mut(keys::group(key)).expect("each key is wanted");
            lock.adds_nothing &= matches!(change, None | Some(Change::Delete));
        }
        for watch in watches {
            locks.get_mut(keys::group(&watch.0)).expect("each watched key is wanted").watches.push(watch);
        }
        let watches = locks.remove(&home).expect("it is the tag of a wanted key").watches;
        let (cold, hot) =
            locks.into_iter().partition(|(_, lock)| lock.wants.iter().all(|it| heat.of(it) == 0));
        let decide = Decide { name, since, ops, watches, given: Vec::new() };
        let plan = Self { home, rounds: [cold, hot], decide, is_one_op };
        plan.decide(name, Vec::new())?;
        (0..2).flat_map(|round| plan.locks(name, round)).try_for_each(|(_, lock)| kv::check(&lock))?;
        Ok(plan)
    }

    pub fn locks(&self, name: Name, round: usize) -> impl Iterator<Item = (&Bytes, Command)> {
        self.rounds[round]
            .iter()
            .map(move |(tag, lock)| (tag, step(tag, Ask::Lock(Lock { name, ..lock.clone() }))))
    }

    /// Refuses it if the rows that the locks have `given` make it too large.
    pub fn decide(&self, name: Name, mut given: Vec<Effect>) -> Result<Command, String> {
        given.sort_unstable_by(|one, other| (one.space, &one.key).cmp(&(other.space, &other.key)));
        let command = step(&self.home, Ask::Decide(Decide { name, given, ..self.decide.clone() }));
        kv::check(&command).map(|()| command)
    }

    /// The client's reply, with one value for each operation.
    pub fn reply(&self, mut values: impl Iterator<Item = Value>) -> Option<Reply> {
        let count = self.decide.ops.len();
        if self.is_one_op {
            values.next().map(Reply::One)
        } else {
            Some(Reply::Each(values.take(count).collect()))
        }
    }
}
