//! All that the gateway remembers of a command in flight fits in the tag that the router hands back.

use countersign_resp::Ticket;

const TICKET_BITS: u32 = u16::BITS;
pub const SLOT_BITS: u32 = 16;
/// The clock wraps after 35 minutes, and no command lasts more than seconds.
const CLOCK_BITS: u32 = u64::BITS - TICKET_BITS - SLOT_BITS - 1;
const CLOCK_MASK: u64 = (1 << CLOCK_BITS) - 1;

#[derive(Clone, Copy)]
pub struct Tag(pub u64);

impl Tag {
    pub fn new(slot: usize, ticket: Ticket, writes: bool, now_us: u64) -> Self {
        let owner = (slot as u64) << TICKET_BITS | u64::from(ticket.0);
        Self((owner << 1 | u64::from(writes)) << CLOCK_BITS | now_us & CLOCK_MASK)
    }

    pub fn slot(self) -> usize {
        (self.0 >> (CLOCK_BITS + 1 + TICKET_BITS)) as usize
    }

    pub fn ticket(self) -> Ticket {
        Ticket((self.0 >> (CLOCK_BITS + 1)) as u16)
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
        let tag = Tag::new((1 << SLOT_BITS) - 1, Ticket(0xabcd), false, CLOCK_MASK);
        assert_eq!((tag.slot(), tag.ticket().0, tag.writes()), ((1 << SLOT_BITS) - 1, 0xabcd, false));
        assert_eq!(tag.age_us(CLOCK_MASK + 70), 70);
        assert!(Tag::new(0, Ticket(0), true, 0).writes());
    }
}
