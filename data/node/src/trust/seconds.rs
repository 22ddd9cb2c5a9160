//! A copy takes an entry that it cannot check only if two other voters hold it.
//!
//! An honest leader may send such an entry: it was sealed for a key that has since been replaced, an earlier release
//! logged it, or an earlier leader spoiled this copy's tag. But an honest copy holds only what it could check when it
//! took it, or took in this way. So of two holders, one has reason to.
//!
//! If the others lack an entry that is not committed, they go on as if its holder were silent, which is always safe. One of them is
//! elected, and the holder drops the entry like any other that was never committed. If they cannot, the copy
//! waits, until operators sign for the one holder as they would for an image.
//!
//! After a power cut they cannot, since either may have lost the entry from its own disk. Such a copy first checks it
//! again as it would have before it stopped, with a [`Leeway`].

use countersign_raft::{Environment, Position, RaftMessage, SliceView};
use countersign_types::order::Seat;
use countersign_types::report::Kind;
use countersign_types::wire::replica::Body;
use countersign_types::{Hash, Millis, ProcessId};

use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::transfer::single_source;
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Seconds {
    wait: Option<Box<Wait>>,
    /// The holder that operators have signed for, and until when the copy takes its word.
    permitted: Option<(Seat, Millis)>,
    /// Its recovery has needed the only holder of an entry.
    leeway: Option<Leeway>,
}

/// How old an entry may be.
#[derive(Clone, Copy)]
pub struct Leeway {
    /// For a sealed write.
    pub oldest_charter: Option<u32>,
    /// The copy may have lost the entry itself. So it also takes the first step of an order that a recent epoch has made void.
    pub needs_holder: bool,
}

struct Wait {
    /// The entry that the copy last refused, who offered it, and since when.
    entry: Position,
    holder: Seat,
    since: Millis,
    /// The end of the copy's log then. If that moves, the wait is over.
    last: Position,
    ask_at: Millis,
    /// What each voter has last shown of the entries that this copy lacks.
    shown: Vec<(ProcessId, Vec<(Position, Hash)>)>,
    /// The voters whose logs end before the entry.
    lacking: Vec<ProcessId>,
    /// The copy takes the holder for silent.
    is_spurned: bool,
    /// Once no second can be expected.
    unsigned: Option<single_source::Wait>,
}

/// The entries of a slice, each with its place, its payload and the length of its encoding.
fn entries<'a>(slice: &SliceView<'a>) -> impl Iterator<Item = (Position, &'a [u8], usize)> {
    let indexed = (slice.after.index.saturating_add(1)..u64::MAX).zip(slice.entries());
    indexed
        .map(|(index, (entry, encoded))| (Position { term: entry.term, index }, entry.payload, encoded.len()))
}

fn lacks(copy: &State, entry: Position) -> bool {
    entry.index > copy.raft.commit().index && !copy.raft.log().holds(entry)
}

impl Wait {
    /// Returns whether the slice has new entries, and comes from a voter.
    fn note(&mut self, copy: &State, from: Seat, slice: &SliceView, env: &Env, out: &mut Actions) -> bool {
        let new = entries(slice).filter(|(entry, ..)| lacks(copy, *entry)).take(SHOWN_ENTRIES);
        let shown = Vec::from_iter(new.map(|(entry, payload, bytes)| {
            out.work += 1 + bytes / NOTE_BYTES_PER_WORK;
            (entry, Hash::of("entry", &serde_bytes::Bytes::new(payload)))
        }));
        let is_voter = copy.latest().voters.contains(&from) || env.map_seats(copy.range(), from);
        let counts = is_voter && !shown.is_empty();
        if counts {
            self.shown.retain(|(node, _)| *node != from.node);
            self.shown.push((from.node, shown));
        }
        counts
    }

    /// Whether the node has shown this entry, and another has shown the same.
    fn is_seconded(&self, node: ProcessId, entry: Position) -> bool {
        let hash_in = |shown: &[(Position, Hash)]| {
            let at = shown.binary_search_by_key(&entry.index, |(it, _)| it.index).ok()?;
            (shown[at].0 == entry).then_some(shown[at].1)
        };
        let hashes = || self.shown.iter().filter_map(|(by, shown)| Some((*by, hash_in(shown)?)));
        let own = hashes().find(|(by, _)| *by == node);
        own.is_some_and(|(_, own)| hashes().any(|(by, hash)| by != node && hash == own))
    }

    /// Whether operators should be asked. A voter that is silent may yet bring the entry, until it is given up.
    fn is_stranded(&self, copy: &State, env: &Env) -> bool {
        let voters = copy.latest().voters.iter().map(|seat| seat.node);
        let others = voters
            .filter(|&node| ![env.me, self.holder.node].contains(&node) && !env.is_lost_as_source(node));
        let patience_ms = match others.map(|node| env.hears(node)).min() {
            _ if self.is_spurned && copy.raft.is_unproved() => SECOND_MS,
            None => SECOND_MS,
            Some(true) => LEAST_PATIENCE_MS,
            Some(false) => return false,
        };
        env.hears(self.holder.node) && env.now() - self.since >= patience_ms
    }

    fn can_do_without_holder(&self, copy: &State, env: &Env) -> bool {
        copy.latest().is_quorum(|node| node == env.me || (self.lacking.contains(&node) && env.hears(node)))
    }
}

impl Seconds {
    #[inline]
    pub fn leeway(&self, copy: &State, env: &Env) -> Leeway {
        let usual = || Leeway { oldest_charter: env.oldest_charter(), needs_holder: false };
        self.leeway.filter(|_| !copy.raft.has_recovered()).unwrap_or_else(usual)
    }

    #[inline]
    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// Takes note of entries that a voter has sent. Returns the first of them, if a second voter holds those too.
    #[inline]
    pub fn seconded<'a>(
        &mut self,
        copy: &State,
        from: Seat,
        slice: &SliceView<'a>,
        env: &Env,
        out: &mut Actions,
    ) -> Option<SliceView<'a>> {
        if self.permitted.is_some_and(|(holder, until)| holder == from && env.now() < until) {
            return Some(slice.clone());
        }
        let wait = self.wait.as_mut()?;
        wait.note(copy, from, slice, env, out).then_some(())?;
        let (mut bytes, mut is_any) = (0, false);
        for (entry, _, encoded_bytes) in entries(slice) {
            // Once the copy takes one entry, it drops those of its own that follow.
            let is_new = is_any || lacks(copy, entry);
            if is_new && !wait.is_seconded(from.node, entry) {
                break;
            }
            (bytes, is_any) = (bytes + encoded_bytes, is_new);
        }
        is_any.then(|| slice.with(slice.entries[..bytes].into()))
    }

    /// Takes note of where a voter's log ends. An empty copy could help to elect no one.
    pub fn note_last(&mut self, from: Seat, last: Position) {
        if let Some(wait) = self.wait.as_mut().filter(|wait| wait.holder.node != from.node) {
            wait.lacking.retain(|node| *node != from.node);
            wait.lacking.extend((last < wait.entry && last.index > 0).then_some(from.node));
        }
    }

    /// The copy has taken the slice up to an entry that it cannot check. Returns whether the sender calls that committed.
    #[cold]
    pub fn note_refused(
        &mut self,
        copy: &mut State,
        holder: Seat,
        slice: &SliceView,
        env: &Env,
        out: &mut Actions,
    ) -> bool {
        let Some((entry, ..)) = entries(slice).find(|(entry, ..)| lacks(copy, *entry)) else { return false };
        let is_same = |wait: &Wait| {
            (wait.entry, wait.last) == (entry, copy.raft.log().last())
                && (wait.holder == holder || env.hears(wait.holder.node))
        };
        let wait = match self.wait.take() {
            Some(wait) if is_same(&wait) => wait,
            earlier => {
                let (since, shown) = (env.now(), earlier.map(|it| it.shown).unwrap_or_default());
                let last = copy.raft.log().last();
                Box::new(Wait {
                    entry,
                    holder,
                    since,
                    last,
                    ask_at: 0,
                    unsigned: None,
                    is_spurned: false,
                    shown,
                    lacking: Vec::new(),
                })
            }
        };
        let wait = self.wait.insert(wait);
        wait.note(copy, holder, slice, env, out);
        let is_overdue = env.now() - wait.since >= env.peers.patience(SECOND_MS);
        let is_committed = entry.index <= slice.commit;
        if is_overdue && !is_committed && wait.holder == holder && wait.can_do_without_holder(copy, env) {
            tracing::warn!(
                range = copy.range().0,
                "going on without a copy that alone holds an unchecked entry"
            );
            copy.raft.do_without(Some(holder.node));
            wait.is_spurned = true;
        }
        self.tick(copy, env, out);
        is_committed
    }

    pub fn tick(&mut self, copy: &mut State, env: &Env, out: &mut Actions) {
        let is_signed = |wait: &mut Box<Wait>| wait.unsigned.as_ref().is_some_and(|it| it.is_permitted(env));
        if let Some(wait) = self.wait.take_if(is_signed) {
            self.permitted = Some((wait.holder, env.now() + LAPSE_MS));
        }
        self.wait.take_if(|wait| !lacks(copy, wait.entry) || copy.raft.log().last() != wait.last);
        self.leeway.take_if(|_| copy.raft.has_recovered());
        if self.leeway.is_none()
            && self.wait.take_if(|wait| wait.is_spurned && copy.raft.is_unproved()).is_some()
        {
            self.leeway = Some(Leeway { oldest_charter: Some(env.local.lapse.at_start), needs_holder: true });
        }
        if !self.wait.as_ref().is_some_and(|wait| wait.can_do_without_holder(copy, env)) {
            self.wait.iter_mut().for_each(|wait| wait.is_spurned = false);
            copy.raft.do_without(None);
        }
        let Some(wait) = &mut self.wait else { return };
        out.need(Duty::TickLater);
        if env.now() >= wait.ask_at {
            wait.ask_at = env.now() + env.peers.patience(ASK_HOLD_MS);
            let is_asked =
                |seat: &&Seat| ![env.me, wait.holder.node].contains(&seat.node) && env.hears(seat.node);
            let fetch = || Body::Raft(RaftMessage::Fetch { after: wait.entry.index - 1 });
            copy.latest().voters.iter().filter(is_asked).for_each(|seat| out.send(*seat, fetch()));
        }
        wait.unsigned.take_if(|it| !it.has_source(env));
        if wait.unsigned.is_none() && env.hears(wait.holder.node) && wait.is_stranded(copy, env) {
            wait.unsigned = Some(single_source::Wait::for_entries(copy, wait.holder, env));
            let detail = format!(
                "its copy here cannot check an entry that only {} holds, and waits for a second or for `draft vouch`",
                env.chain.charter().name(wait.holder.node)
            );
            out.report(copy.report(Kind::RepairHeld, None, detail));
        }
    }

    pub fn unsigned_wait(&self, env: &Env) -> Option<&single_source::Wait> {
        self.wait.as_ref()?.unsigned.as_ref().filter(|it| it.is_unsigned(env))
    }
}
