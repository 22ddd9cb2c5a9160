//! All that the gateway remembers of a command in flight fits in the tag that the router hands back.

use countersign_resp::Ticket;

pub const SHARD_BITS: u32 = 4;
pub const SLOT_BITS: u32 = 16;
const TICKET_BITS: u32 = u16::BITS;
/// The clock wraps after two minutes, and no command lasts more than seconds.
const CLOCK_BITS: u32 = u64::BITS - SHARD_BITS - SLOT_BITS - TICKET_BITS - 1;
const CLOCK_MASK: u64 = (1 << CLOCK_BITS) - 1;

/// Whose a command is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub shard: usize,
    pub slot: usize,
    pub ticket: Ticket,
}

#[derive(Clone, Copy)]
pub struct Tag(pub u64);

impl Tag {
    pub fn new(Origin { shard, slot, ticket }: Origin, writes: bool, now_us: u64) -> Self {
        let origin = ((shard << SLOT_BITS | slot) as u64) << TICKET_BITS | u64::from(ticket.0);
        Self((origin << 1 | u64::from(writes)) << CLOCK_BITS | now_us & CLOCK_MASK)
    }

    pub fn origin(self) -> Origin {
        let origin = self.0 >> (CLOCK_BITS + 1);
        let place = (origin >> TICKET_BITS) as usize;
        Origin { shard: place >> SLOT_BITS, slot: place % (1 << SLOT_BITS), ticket: Ticket(origin as u16) }
    }

    pub fn writes(self) -> bool {
        self.0 >> CLOCK_BITS & 1 == 1
    }

    pub fn age_us(self, now_us: u64) -> u64 {
        now_us.wrapping_sub(self.0) & CLOCK_MASK
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_survive_packing_and_the_clock_wrapping() {
        let origin =
            Origin { shard: (1 << SHARD_BITS) - 2, slot: (1 << SLOT_BITS) - 1, ticket: Ticket(0xabcd) };
        let tag = Tag::new(origin, false, CLOCK_MASK);
        assert_eq!((tag.origin(), tag.writes()), (origin, false));
        assert_eq!(tag.age_us(CLOCK_MASK + 70), 70);
        assert!(Tag::new(origin, true, 0).writes());
    }
}
