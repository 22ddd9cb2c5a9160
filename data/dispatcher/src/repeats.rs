//! Gives a repeat under `ONCE` its first reply, though it could not be run again.
//!
//! A repeat is worked out and logged like any write. So a full disk refuses it, and so does the limit on size if the values
//! that it reads have grown. Before such a refusal is passed on, the command's ids are looked up with a plain read.

use std::collections::BTreeMap;

use countersign_kv::once;
use countersign_types::command::{Command, Fault, Op, Reply, Value};
use countersign_types::encoded::{EncodedCommand, EncodedReply, Form};
use countersign_types::keys::group;
use countersign_types::{Bytes, Failure, Millis};
use foldhash::HashMap;
use slab::Slab;

type Outcome = Result<EncodedReply, Failure>;

/// A refused command whose ids are being looked up.
struct Search {
    tag: u64,
    refusal: Outcome,
    deadline_ms: Millis,
    is_one: bool,
    /// For each operation, its result if that has been found.
    values: Vec<Option<Value>>,
    /// The command's own reads. They run once all its writes are known to have been made, and so see those.
    own_reads: Ops,
    awaited: usize,
}

/// Operations, and their places in the command.
type Ops = (Vec<usize>, Vec<Op>);

#[derive(Default)]
pub struct Repeats {
    /// The writes under way that may have ids, with their deadlines, by their callers' tags.
    sent: HashMap<u64, (EncodedCommand, Millis)>,
    searches: Slab<Search>,
    /// For each read: its search, and the places of its operations.
    reads: Slab<(usize, Vec<usize>)>,
}

pub enum Verdict {
    /// A caller's tag and result.
    Final(u64, Outcome),
    /// Each read's result must go to [`Repeats::absorb`] under its number, by this deadline.
    Read(Vec<(u32, Command)>, Millis),
}

impl Repeats {
    #[inline]
    pub fn note_sent(&mut self, tag: u64, command: &EncodedCommand, deadline_ms: Millis) {
        if command.writes && matches!(command.form, Form::Op | Form::Transaction) {
            self.sent.insert(tag, (command.clone(), deadline_ms));
        }
    }

    /// Sees each caller's result.
    #[inline]
    pub fn judge(&mut self, tag: u64, result: Outcome) -> Verdict {
        match self.sent.remove(&tag) {
            Some((command, deadline_ms)) if is_for_size(&result) || result == Err(Failure::DiskFull) => {
                self.search(tag, &command.decode(), result, deadline_ms)
            }
            _ => Verdict::Final(tag, result),
        }
    }

    fn search(&mut self, tag: u64, command: &Command, refusal: Outcome, deadline_ms: Millis) -> Verdict {
        let (mut tags, mut values, mut own_reads) =
            (BTreeMap::<Bytes, Ops>::new(), Vec::new(), Ops::default());
        for (place, op) in command.ops().iter().enumerate() {
            values.push(matches!(op, Op::Join(_)).then_some(Value::Ok));
            match once::recall(op) {
                Some(recall) => tags.entry(group(recall.key()).into()).or_default().extend([(place, recall)]),
                None if op.writes() => return Verdict::Final(tag, refusal),
                None => own_reads.extend(values[place].is_none().then(|| (place, op.clone()))),
            }
        }
        let is_one = matches!(command, Command::One(_));
        let search =
            self.searches.insert(Search { tag, refusal, deadline_ms, is_one, values, own_reads, awaited: 0 });
        self.read(search, tags.into_values())
    }

    fn read(&mut self, search: usize, each: impl IntoIterator<Item = Ops>) -> Verdict {
        let reads = Vec::from_iter(each.into_iter().map(|(places, ops)| {
            (self.reads.insert((search, places)) as u32, Command::Atomic { watches: Vec::new(), ops })
        }));
        self.searches[search].awaited += reads.len();
        Verdict::Read(reads, self.searches[search].deadline_ms)
    }

    pub fn absorb(&mut self, read: u32, result: Result<Reply, Failure>) -> Verdict {
        let (place, places) = self.reads.remove(read as usize);
        let search = &mut self.searches[place];
        search.awaited -= 1;
        match result {
            Ok(Reply::Each(values)) => places
                .into_iter()
                .zip(values)
                .for_each(|(at, value)| search.values[at] = once::recalled(value)),
            // A refusal for size says that the write was never made, which is not known yet.
            Err(failure) if is_for_size(&search.refusal) && !matches!(failure, Failure::Invalid(_)) => {
                search.refusal = Err(failure)
            }
            _ => {}
        }
        let lacking = search.values.iter().filter(|value| value.is_none()).count();
        if search.awaited > 0 || (lacking > 0 && lacking == search.own_reads.0.len()) {
            let own_reads = (search.awaited == 0).then(|| std::mem::take(&mut search.own_reads));
            return self.read(place, own_reads);
        }
        let Search { tag, refusal, is_one, values, .. } = self.searches.remove(place);
        let first = Option::<Vec<_>>::from_iter(values).and_then(|mut values| {
            if is_one { values.pop().map(Reply::One) } else { Some(Reply::Each(values)) }
        });
        Verdict::Final(tag, first.map_or(refusal, |reply| Ok(reply.into())))
    }
}

#[inline]
fn is_for_size(result: &Outcome) -> bool {
    match result {
        Ok(reply) => matches!(reply.fault(), Some(Fault::ReadsTooMuch | Fault::ReplyTooLarge)),
        Err(failure) => matches!(failure, Failure::Invalid(_)),
    }
}
