//! Gives a repeat under `ONCE` its first reply, though it could not be run again.
//!
//! A repeat is worked out and logged like any write. So a full disk refuses it, and so does the limit on size if the values
//! that it reads have grown. Before such a refusal is passed on, the command's ids are looked up with a plain read.
//!
//! A transaction may be more than a repeat. Its known ids then get their first results, and each other operation the refusal.

use std::collections::BTreeMap;
use std::mem::take;

use countersign_kv::{once, reordered};
use countersign_types::command::{Command, Fault, Lack, Mark, Op, Reply, Value};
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
    lack: Lack,
    /// Whether some id could not be looked up.
    has_failed: bool,
    deadline_ms: Millis,
    is_one: bool,
    /// For each operation, its result if that has been found.
    values: Vec<Option<Value>>,
    /// How many had none at first.
    sought: usize,
    /// The command's own reads and watches. They run once all its writes are known to have been made, and so see those.
    own_reads: Ops,
    watches: Watches,
    awaited: usize,
}

/// Operations, and their places in the command.
type Ops = (Vec<usize>, Vec<Op>);
type Watches = Vec<(Bytes, Mark)>;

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
        if command.writes && matches!(command.form, Form::Op | Form::Transaction | Form::Guarded) {
            self.sent.insert(tag, (command.clone(), deadline_ms));
        }
    }

    /// Sees each caller's result.
    #[inline]
    pub fn judge(&mut self, tag: u64, result: Outcome) -> Verdict {
        match self.sent.remove(&tag) {
            Some((command, deadline_ms)) if let Some(lack) = lack_of(&result) => {
                self.search(tag, &command.decode(), (result, lack), deadline_ms)
            }
            _ => Verdict::Final(tag, result),
        }
    }

    fn search(
        &mut self,
        tag: u64,
        command: &Command,
        (refusal, lack): (Outcome, Lack),
        deadline_ms: Millis,
    ) -> Verdict {
        let (mut tags, mut values, mut own_reads) =
            (BTreeMap::<Bytes, Ops>::new(), Vec::new(), Ops::default());
        for (place, op) in command.ops().iter().enumerate() {
            values.push(matches!(op, Op::Join(_)).then_some(Value::Ok));
            // A refusal for size says that the write was never made, and so not in another order either.
            for tag in reordered::other_tags(op).filter(|_| lack == Lack::Size) {
                tags.entry(tag.into()).or_default().extend(once::recall_in(tag, op).map(|it| (place, it)));
            }
            match once::recall(op) {
                Some(recall) => tags.entry(group(recall.key()).into()).or_default().extend([(place, recall)]),
                None if op.writes() => {}
                None => own_reads.extend(values[place].is_none().then(|| (place, op.clone()))),
            }
        }
        if tags.is_empty() {
            return Verdict::Final(tag, refusal);
        }
        let (is_one, watches) = (matches!(command, Command::One(_)), command.watches().to_vec());
        let search = Search {
            tag,
            refusal,
            lack,
            has_failed: false,
            deadline_ms,
            is_one,
            sought: values.iter().filter(|value| value.is_none()).count(),
            values,
            own_reads,
            watches,
            awaited: 0,
        };
        let search = self.searches.insert(search);
        self.read(search, tags.into_values().map(|ops| (ops, Vec::new())))
    }

    fn read(&mut self, search: usize, each: impl IntoIterator<Item = (Ops, Watches)>) -> Verdict {
        let reads = Vec::from_iter(each.into_iter().map(|((places, ops), watches)| {
            (self.reads.insert((search, places)) as u32, Command::Atomic { watches, ops })
        }));
        self.searches[search].awaited += reads.len();
        Verdict::Read(reads, self.searches[search].deadline_ms)
    }

    pub fn absorb(&mut self, read: u32, result: Result<Reply, Failure>) -> Verdict {
        let (place, places) = self.reads.remove(read as usize);
        let search = &mut self.searches[place];
        let is_own = search.own_reads.0 == places;
        search.awaited -= 1;
        match result {
            Ok(Reply::Each(values)) => {
                for (at, found) in places.into_iter().zip(values.into_iter().map(once::recalled)) {
                    // Only the id's own tag can have its first result, which goes before another tag's word.
                    let known = search.values[at].take();
                    search.values[at] = match found {
                        None | Some(Value::Fault(Fault::IdReused)) => known.or(found),
                        first => first,
                    };
                }
            }
            Ok(Reply::Aborted) if is_own => {
                return Verdict::Final(self.searches.remove(place).tag, Ok(Reply::Aborted.into()));
            }
            Err(failure) if !is_own && !matches!(failure, Failure::Invalid(_)) => {
                search.has_failed = true;
                // A refusal for size says that the write was never made, which is not known yet.
                if search.lack == Lack::Size {
                    search.refusal = Err(failure);
                }
            }
            _ => {}
        }
        if search.awaited > 0 {
            return self.read(place, None);
        }
        let lacking = search.values.iter().filter(|value| value.is_none()).count();
        // An answer in part runs no read, but a changed watch still aborts it.
        if lacking > search.own_reads.0.len() {
            search.own_reads = Ops::default();
        }
        let has_more = !search.own_reads.0.is_empty() || !search.watches.is_empty();
        if !is_own && has_more && !search.has_failed && lacking < search.sought {
            let ops = (search.own_reads.0.clone(), take(&mut search.own_reads.1));
            let watches = take(&mut search.watches);
            return self.read(place, [(ops, watches)]);
        }
        let search = self.searches.remove(place);
        Verdict::Final(search.tag, search.outcome(lacking))
    }
}

impl Search {
    fn outcome(self, lacking: usize) -> Outcome {
        if self.has_failed || lacking == self.sought {
            return self.refusal;
        }
        let left_out = Value::Fault(Fault::LeftOut(self.lack));
        let mut values = Vec::from_iter(self.values.into_iter().map(|it| it.unwrap_or(left_out.clone())));
        Ok(if self.is_one { Reply::One(values.remove(0)) } else { Reply::Each(values) }.into())
    }
}

#[inline]
fn lack_of(result: &Outcome) -> Option<Lack> {
    match result {
        Ok(reply) => {
            matches!(reply.fault(), Some(Fault::ReadsTooMuch | Fault::ReplyTooLarge)).then_some(Lack::Size)
        }
        Err(Failure::Invalid(_)) => Some(Lack::Size),
        Err(Failure::DiskFull) => Some(Lack::Disk),
        Err(Failure::TagFull) => Some(Lack::Tag),
        Err(Failure::Fenced) => Some(Lack::Fence),
        Err(_) => None,
    }
}
