//! Fuzzing: any process may send any message that decodes.
//!
//! Messages made from nothing seldom get past the first check of a range or a term. So these are the
//! cluster's own messages with a few bytes changed, delivered while the real ones flow.

use countersign_types::{Message, Peer, ProcessId, codec};
use rand::RngExt;

use crate::process::Input;
use crate::scenario::pick;
use crate::world::World;
use crate::{Random, Verdict};

const ATTEMPTS: usize = 8;
/// Values at which arithmetic goes wrong.
const EXTREMES: [u64; 7] =
    [0, u16::MAX as u64, u32::MAX as u64, 1 << 62, i64::MAX as u64, u64::MAX - 1, u64::MAX];

fn garbled(random: &mut Random, message: &Message) -> Option<Message> {
    let mut bytes = codec::encode(message);
    for _ in 0..random.random_range(1..=3) {
        let at = random.random_range(0..bytes.len());
        // Numbers are encoded seven bits to a byte, and only their last byte is below 128.
        let length = bytes[at..].iter().take_while(|&&byte| byte >= 128).take(9).count() + 1;
        let number = at..bytes.len().min(at + length);
        match random.random_range(0..4) {
            0 => bytes[at] = bytes[at].wrapping_add(pick(random, &[1, u8::MAX])),
            1 => bytes[at] = random.random_range(0..20),
            2 => drop(bytes.splice(number, codec::encode(&random.random_range(0..300_u64)))),
            _ => drop(bytes.splice(number, codec::encode(&pick(random, &EXTREMES)))),
        }
    }
    codec::decode(&bytes).ok()
}

impl World<'_> {
    /// Now and then delivers a garbled copy of a message, mostly between the same two processes.
    pub fn garble(&mut self, mut from: Peer, mut to: ProcessId, message: &Message) -> Verdict {
        let is_routine = matches!(message, Message::Health(_));
        if !self.random.random_ratio(1, if is_routine { 200 } else { 20 }) {
            return Ok(());
        }
        let anyone = ProcessId(self.random.random_range(0..self.processes.len() as u16));
        match self.random.random_range(0..8) {
            0 => from = self.process(anyone).peer(),
            1 => to = anyone,
            _ => {}
        }
        let lie = (0..ATTEMPTS).find_map(|_| garbled(&mut self.random, message));
        let Some(lie) = lie.filter(|_| from.id != to) else { return Ok(()) };
        self.tally.add("garbled messages", 1);
        self.feed(to, Input::Message(from, Box::new(lie)))
    }

    /// Nodes that lie inside Raft can break any promise, so with garbling only a panic is a failure.
    pub fn judge<T: Default>(&self, violation: String) -> Verdict<T> {
        if self.mode == crate::Mode::Fuzz { Ok(T::default()) } else { Err(violation) }
    }
}
