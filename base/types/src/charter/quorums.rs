//! Which approvers may let a node go on without a peer.
//!
//! Any three may, and two such sets share an honest approver. If a site or a rack holds just two, the other two may as well, so
//! that its loss stops nothing. There is never more than one such *pair*, so any two sets that may do so share an approver.

use super::{Charter, Role};
use crate::ProcessId;
use crate::block::QUORUM;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quorums {
    pair: Option<[ProcessId; 2]>,
    /// The two that share a site or a rack.
    others: Option<[ProcessId; 2]>,
}

impl Quorums {
    /// If both pairs of approvers could be lost together, a rack's loss comes first. Then the pair with the oldest goes on.
    pub fn of(charter: &Charter) -> Self {
        let all = Vec::from_iter(charter.with_role(Role::Approver));
        let site = |id| charter.site(id).map(|site| (Some(site), ""));
        let rack = |id| Some((charter.site(id), &charter.member(id)?.rack[..])).filter(|it| !it.1.is_empty());
        for place in [&rack as &dyn Fn(ProcessId) -> _, &site] {
            for there in all.iter().rev().filter_map(|&id| place(id)) {
                let (inside, outside): (Vec<_>, Vec<_>) =
                    all.iter().partition(|&&id| place(id) == Some(there));
                if let (Ok(others), Ok(pair)) = (inside.try_into(), outside.try_into()) {
                    let quorums = Self { pair: Some(pair), others: Some(others) };
                    let is_rival = place(pair[0]).is_some() && place(pair[0]) == place(pair[1]);
                    if !is_rival || pair[0] < others[0] {
                        return quorums;
                    }
                }
            }
        }
        Self::default()
    }

    /// Those that are left for a node that has found these approvers away. It takes the pair's word only in place of three.
    pub fn without(self, is_away: impl Fn(ProcessId) -> bool) -> Self {
        if self.others.is_some_and(|others| others.into_iter().all(is_away)) { self } else { Self::default() }
    }

    /// The size of the smallest.
    pub fn least(self) -> usize {
        self.pair.map_or(QUORUM, |pair| pair.len())
    }

    /// Whether these approvers, each named once, include a quorum.
    pub fn is_among(self, approvers: impl Iterator<Item = ProcessId> + Clone) -> bool {
        let is_there = |id| approvers.clone().any(|it| it == id);
        approvers.clone().count() >= QUORUM || self.pair.is_some_and(|pair| pair.into_iter().all(is_there))
    }

    /// Whether every quorum has one of these approvers, each named once.
    pub fn all_meet(self, mut approvers: impl Iterator<Item = ProcessId> + Clone) -> bool {
        approvers.clone().count() >= 2 && self.pair.is_none_or(|pair| approvers.any(|id| pair.contains(&id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, Member, SecretKey};

    /// Each approver's site and rack, in the order of their ids.
    fn charter(places: [(&str, &str); 4]) -> Charter {
        let key = SecretKey::from_seed([0; 32]).public();
        let member = |(_, rack): (_, &str)| Member {
            rack: rack.into(),
            ..Member::new("a".into(), Role::Approver, key)
        };
        let mut charter = Charter::new([key].into(), 1, places.map(member).into(), Limits::default());
        for (id, (site, _)) in (0..).zip(places) {
            charter.set_site(ProcessId(id), Some(site).filter(|it| !it.is_empty()));
        }
        charter
    }

    fn set(bits: u16) -> impl Iterator<Item = ProcessId> + Clone {
        (0..4).filter(move |id| bits >> id & 1 == 1).map(ProcessId)
    }

    #[test]
    fn however_approvers_are_placed_any_two_quorums_meet_and_so_does_whatever_has_synced() {
        for number in 0..12usize.pow(4) {
            let place = |at: u32| number / 12usize.pow(at) % 12;
            let places =
                [0, 1, 2, 3].map(|at| (["", "x", "y", "z"][place(at) / 3], ["", "r", "s"][place(at) % 3]));
            let quorums = Quorums::of(&charter(places));
            let all = Vec::from_iter((0..16).filter(|&bits| quorums.is_among(set(bits))));
            for bits in 0..16 {
                let meets_all = all.iter().all(|quorum| quorum & bits != 0);
                assert_eq!(quorums.all_meet(set(bits)), meets_all, "{places:?}");
                assert!(meets_all || !all.contains(&bits), "{places:?}");
            }
        }
    }

    #[test]
    fn a_pair_goes_on_only_when_a_site_or_a_rack_has_taken_the_other_two() {
        let pair = |places| Quorums::of(&charter(places)).pair.map(|pair| pair.map(|id| id.0));
        assert_eq!(pair([("x", "a"), ("y", "b"), ("z", "c"), ("w", "d")]), None);
        assert_eq!(pair([("", ""); 4]), None);
        assert_eq!(pair([("x", "a"), ("x", "b"), ("x", "c"), ("y", "d")]), None);
        assert_eq!(pair([("x", "a"), ("y", "b"), ("z", "c"), ("x", "d")]), Some([1, 2]));
        assert_eq!(pair([("", "a"), ("", "a"), ("", "b"), ("", "c")]), Some([2, 3]));
        assert_eq!(pair([("x", "a"), ("y", "b"), ("y", "c"), ("x", "d")]), Some([0, 3]));
        assert_eq!(pair([("x", "a"), ("y", "b"), ("y", "c"), ("x", "a")]), Some([1, 2]));
        let quorums = Quorums::of(&charter([("x", "a"), ("x", "b"), ("y", "c"), ("z", "d")]));
        assert_eq!([1, 2].map(|away| quorums.without(|id| id.0 < away).least()), [3, 2]);
    }
}
