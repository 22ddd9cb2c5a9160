//! The least that can own a Raft copy: a disk, and a check of membership entries by the real rules.

use countersign_raft::{
    Data, Entry, Environment, Index, Link, Output, Position, Raft, RaftMessage, Saved, Slice, Term,
    Unwritten, Verdict,
};
use countersign_rules::step::{self, StepRefusal};
use countersign_types::order::{Cause, Order, Seat, Shape, Step, Task};
use countersign_types::wire::raft::CHAIN_START;
use countersign_types::{Bytes, CopyId, ProcessId, RangeId, Version, codec};

/// Begins the payload of a membership entry.
const CHANGE: u8 = 0xff;

pub fn seat(node: u16) -> Seat {
    Seat { node: ProcessId(node), copy: CopyId(node.into()) }
}

/// Voters numbered from 1.
pub fn first_shape(voters: u16) -> Shape {
    Shape { voters: (1..=voters).map(seat).collect(), ..Shape::default() }
}

/// The order to replace one voter with a new copy.
pub fn move_order(version: Version, remove: u16, add: u16) -> Order {
    let (cause, relies_on) = (Cause::Drain, Default::default());
    let task = Task::Move { add: Some(seat(add)), remove: Some(seat(remove)), cause, relies_on };
    Order { range: RangeId(0), version, task }
}

pub fn decode_change(payload: &[u8]) -> Option<(Order, Step)> {
    codec::decode(payload.strip_prefix(&[CHANGE])?).ok()
}

pub fn change_payload(order: &Order, step: Step) -> Vec<u8> {
    [&[CHANGE][..], &codec::encode(&(order, step))].concat()
}

pub fn check(shape: &Shape, payload: &[u8]) -> Verdict<Shape> {
    let Some((order, step)) = decode_change(payload) else { return Verdict::Accept };
    step::advance(shape, &order, step).map_or(Verdict::Refuse, |next| Verdict::Change(next.shape))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Envelope {
    pub from: Seat,
    pub to: Seat,
    pub term: Term,
    pub message: RaftMessage,
}

/// A checkpoint, and what the write-ahead log has said since.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Disk {
    base: Link,
    shape: Shape,
    data: Data,
    term: Term,
    commit: Index,
    entries: Vec<Entry>,
}

impl Disk {
    pub fn empty(shape: Shape, data: Data) -> Self {
        Self {
            base: Link { hash: CHAIN_START, ..Link::default() },
            shape,
            data,
            term: 0,
            commit: 0,
            entries: Vec::new(),
        }
    }

    /// The commit index is written only along with something else, so a disk may well lack it.
    pub fn forget_commit(&mut self) {
        self.commit = self.base.at.index;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Member {
    pub raft: Raft<Shape>,
    pub disk: Disk,
}

fn entries_after(raft: &Raft<Shape>, index: Index) -> impl Iterator<Item = Entry> {
    let own = |entry: Entry<&[u8]>| Entry {
        term: entry.term,
        payload: Bytes::copy_from_slice(entry.payload),
        seal: entry.seal,
    };
    raft.log().entries_after(index).map(own)
}

impl Member {
    pub fn start(me: Seat, disk: Disk) -> Self {
        let Disk { base, data, term, commit, .. } = disk;
        let mut raft = Raft::new(Saved { me, commit: base, shape: disk.shape.clone(), data });
        let through = base.at.index + disk.entries.len() as Index;
        let entries = disk.entries.iter().map(|entry| Entry {
            term: entry.term,
            payload: &entry.payload[..],
            seal: entry.seal,
        });
        raft.replay(Unwritten { term, commit, after: base.at.index, through }, entries, |shape, payload| {
            if let Verdict::Change(next) = check(shape, payload) { Some(next) } else { None }
        });
        Self { raft, disk }
    }

    /// Calls the copy, and then does an owner's duties. Returns the outputs that concern others.
    pub fn drive(
        &mut self,
        env: &dyn Environment,
        call: impl FnOnce(&mut Raft<Shape>, &mut Vec<Output>),
    ) -> Vec<Output> {
        let mut out = Vec::new();
        call(&mut self.raft, &mut out);
        if self.raft.needs_flush() {
            self.raft.flush(&mut out);
            self.raft.send_early(env, &mut out);
        }
        loop {
            while self.raft.pop_change().is_some() {}
            if let Some(unwritten) = self.raft.take_unwritten().filter(|_| !self.raft.awaits_save()) {
                self.write(unwritten);
            }
            if out.extract_if(.., |output| *output == Output::Save).count() == 0 {
                return out;
            }
            self.save();
            self.raft.handle_saved(env, &mut out);
        }
    }

    fn write(&mut self, Unwritten { term, commit, after, through }: Unwritten) {
        (self.disk.term, self.disk.commit) = (term, self.disk.commit.max(commit));
        if after < through {
            self.disk.entries.truncate((after - self.disk.base.at.index) as usize);
            self.disk.entries.extend(entries_after(&self.raft, after));
        }
    }

    fn committed(&self) -> Link {
        self.raft.log().link_at(self.raft.commit().index).expect("nothing later is trimmed")
    }

    pub fn save(&mut self) {
        let (raft, base) = (&self.raft, self.committed());
        self.disk = Disk {
            base,
            shape: raft.members().committed().clone(),
            data: raft.data(),
            term: raft.term(),
            commit: base.at.index,
            entries: entries_after(raft, base.at.index).collect(),
        };
    }

    pub fn receive(&mut self, envelope: Envelope, env: &dyn Environment) -> Vec<Output> {
        self.drive(env, |raft, out| {
            raft.step((envelope.from, envelope.term), envelope.message, check, env, out)
        })
    }

    pub fn take_step(
        &mut self,
        order: &Order,
        step: Step,
        env: &dyn Environment,
    ) -> Result<Vec<Output>, StepRefusal> {
        let next = step::advance(self.raft.members().latest(), order, step)?.shape;
        let payload = change_payload(order, step);
        Ok(self.drive(env, |raft, _| raft.propose_change(&payload, next, env)))
    }

    /// The state that this copy can give to one that has committed through `position`, and what it then sends.
    pub fn give_image(
        &mut self,
        position: Position,
        env: &dyn Environment,
    ) -> (Option<(Link, Shape)>, Vec<Output>) {
        let out = self.drive(env, |raft, out| raft.hear_commit(position, env, out));
        let (commit, shape) = (self.committed(), self.raft.members().committed().clone());
        (
            (self.raft.data() == Data::Whole && commit.at.index >= position.index).then_some((commit, shape)),
            out,
        )
    }

    pub fn take_committed(
        &mut self,
        sender: (Seat, Term),
        slice: &Slice,
        env: &dyn Environment,
    ) -> Vec<Output> {
        self.drive(env, |raft, out| {
            raft.take_committed(sender, slice, check, env, out);
            raft.end_catch_up(env, out);
        })
    }

    pub fn take_image(&mut self, image: Option<(Link, Shape)>, env: &dyn Environment) -> Vec<Output> {
        self.drive(env, |raft, out| match image {
            Some((at, shape)) => {
                raft.begin_image(at, shape, env, out);
                raft.finish_image(out);
            }
            None => raft.abandon_image(),
        })
    }
}
