//! Accepted connections that have not opened a link. Anyone can make these, so there is a fixed number, and a new
//! one pushes out the one that is least likely to be a member's.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};

use super::Slot;

#[derive(Default)]
pub(super) struct Strangers {
    /// Oldest first.
    by_source: BTreeMap<IpAddr, VecDeque<Slot>>,
    count: usize,
}

/// One host commonly has a whole /64 of IPv6 addresses.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Strangers {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn add(&mut self, address: IpAddr, slot: Slot) {
        self.by_source.entry(source(address)).or_default().push_back(slot);
        self.count += 1;
    }

    pub fn remove(&mut self, address: IpAddr, slot: Slot) {
        let Some(slots) = self.by_source.get_mut(&source(address)) else { return };
        let position = slots.iter().position(|&other| other == slot);
        self.count -= usize::from(position.and_then(|position| slots.remove(position)).is_some());
        if slots.is_empty() {
            self.by_source.remove(&source(address));
        }
    }

    /// Of the host that has the most, the oldest that has said nothing, or else the oldest.
    pub fn least_wanted(&self, is_mute: impl Fn(Slot) -> bool) -> Option<Slot> {
        let slots = self.by_source.values().max_by_key(|slots| slots.len())?;
        // The newer half may not have had the time to speak.
        slots.iter().take(slots.len() / 2).find(|&&slot| is_mute(slot)).or(slots.front()).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_host_loses_its_oldest_mute_connection() {
        let mut strangers = Strangers::default();
        strangers.add([10, 0, 0, 1].into(), 0);
        (1..7).for_each(|slot| strangers.add([0xfd00, 0, 0, 0, 0, 0, 0, slot as u16].into(), slot));
        assert_eq!(strangers.least_wanted(|slot| slot != 1), Some(2));
        assert_eq!(strangers.least_wanted(|_| false), Some(1));
        strangers.remove([0xfd00, 0, 0, 0, 0, 0, 0, 1].into(), 1);
        assert_eq!((strangers.count(), strangers.least_wanted(|_| true)), (6, Some(2)));
    }
}
