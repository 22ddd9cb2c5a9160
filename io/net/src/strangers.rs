//! Accepted connections that have proved nothing. Anyone can make these, so there is a fixed number, and a new one
//! pushes out the one that is least likely to be honest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};

/// An honest host opens this many at once: a router has a link for each thread.
const FEW: usize = 16;

pub struct Strangers<Name> {
    /// Both have the order of arrival, and `by_source` holds keys of `all`.
    all: BTreeMap<u64, Name>,
    by_source: BTreeMap<IpAddr, VecDeque<u64>>,
    arrivals: u64,
}

/// One host commonly has a whole /64 of IPv6 addresses.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl<Name> Default for Strangers<Name> {
    fn default() -> Self {
        Self { all: BTreeMap::new(), by_source: BTreeMap::new(), arrivals: 0 }
    }
}

impl<Name: Copy + PartialEq> Strangers<Name> {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn add(&mut self, address: IpAddr, name: Name) {
        self.arrivals += 1;
        self.all.insert(self.arrivals, name);
        self.by_source.entry(source(address)).or_default().push_back(self.arrivals);
    }

    pub fn remove(&mut self, address: IpAddr, name: Name) {
        let Some(own) = self.by_source.get_mut(&source(address)) else { return };
        let position = own.iter().position(|arrival| self.all[arrival] == name);
        position.and_then(|position| self.all.remove(&own.remove(position)?));
        if own.is_empty() {
            self.by_source.remove(&source(address));
        }
    }

    /// Whether one host has more than an honest one would.
    pub fn has_hog(&self) -> bool {
        self.by_source.values().any(|own| own.len() > FEW)
    }

    /// The oldest that has said nothing: of a hog if there is one, and otherwise of all. Failing that, the oldest of the
    /// hosts that have the most.
    pub fn least_wanted(&self, is_mute: impl Fn(Name) -> bool) -> Option<Name> {
        let busiest = self.by_source.values().max_by_key(|own| (own.len(), Reverse(own[0])))?;
        // The newer half may not have had the time to speak.
        let mute = match busiest.len() > FEW {
            true => busiest.iter().take(busiest.len() / 2).map(|it| self.all[it]).find(|&it| is_mute(it)),
            false => self.all.values().take(self.count() / 2).copied().find(|&it| is_mute(it)),
        };
        mute.or(Some(self.all[&busiest[0]]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hog_loses_its_oldest_mute_connection() {
        let mut strangers = Strangers::default();
        strangers.add([10, 0, 0, 1].into(), 0);
        (1..20).for_each(|name| strangers.add([0xfd00, 0, 0, 0, 0, 0, 0, name].into(), name));
        assert_eq!(strangers.least_wanted(|name| name != 1), Some(2));
        assert_eq!(strangers.least_wanted(|_| false), Some(1));
        strangers.remove([0xfd00, 0, 0, 0, 0, 0, 0, 1].into(), 1);
        assert_eq!((strangers.count(), strangers.least_wanted(|_| true)), (19, Some(2)));
    }

    #[test]
    fn a_crowd_of_hosts_pushes_out_its_own_oldest_and_none_that_has_spoken() {
        let mut strangers = Strangers::default();
        (0..4).for_each(|name| strangers.add([200, 0, 0, 1].into(), name));
        (4..100).for_each(|name| strangers.add([10, 0, 0, name].into(), name));
        assert_eq!(strangers.least_wanted(|name| name >= 4), Some(4));

        (0..4).for_each(|name| strangers.remove([200, 0, 0, 1].into(), name));
        strangers.add([200, 0, 0, 1].into(), 100);
        assert_eq!(strangers.least_wanted(|_| false), Some(4));
    }
}
