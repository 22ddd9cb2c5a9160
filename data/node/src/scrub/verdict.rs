//! Which copies to believe when their digests of one piece differ.
//!
//! Two checked copies share no fault, so their agreement is proof. An unchecked copy outvotes no one. Without proof no
//! copy is given up, and operators are told.

use countersign_types::order::{Seat, Shape};
use countersign_types::wire::replica::Digest;
use countersign_types::{Hash, ProcessId};

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// More voters must report.
    Open,
    /// This is the right hash, and a copy with another is wrong.
    Agreed(Hash),
    /// A quorum has this hash, and no copy has another. That is enough for an answer, but proves nothing.
    Unopposed(Hash),
    /// All that can have reported, and either side could be the altered one.
    Disputed,
}

pub fn judge<'a>(
    shape: &Shape,
    digests: impl Iterator<Item = (Seat, &'a Digest)> + Clone,
    cannot_report: impl Fn(ProcessId) -> bool,
) -> Verdict {
    let members = digests.clone().filter(|(seat, _)| shape.members().any(|member| member == *seat));
    let votes = members.clone().filter(|(seat, _)| shape.voters.contains(seat));
    // A copy that has left since it reported may have been the only sound one.
    let differ = digests.clone().zip(digests.skip(1)).any(|((_, one), (_, next))| one.hash != next.hash);
    for (_, &Digest { hash, .. }) in votes.clone() {
        let backers = members.clone().filter(|(_, digest)| digest.hash == hash);
        if !shape.is_quorum(|node| backers.clone().any(|(seat, _)| seat.node == node)) {
            continue;
        }
        if backers.filter(|(_, digest)| digest.is_checked).count() >= 2 {
            return Verdict::Agreed(hash);
        }
        if !differ {
            return Verdict::Unopposed(hash);
        }
    }
    let is_done = |voter: &Seat| cannot_report(voter.node) || votes.clone().any(|(seat, _)| seat == *voter);
    if differ && shape.voters.iter().all(is_done) { Verdict::Disputed } else { Verdict::Open }
}

#[cfg(test)]
mod tests {
    use countersign_types::CopyId;

    use super::*;

    const SOUND: Hash = Hash([1; 32]);
    const ALTERED: Hash = Hash([2; 32]);

    fn seat(number: usize) -> Seat {
        Seat { node: ProcessId(number as u16), copy: CopyId(number as _) }
    }

    /// Each report is a hash and whether its copy is checked. Three copies vote, from number `first` on, and the next
    /// one learns. Copy `absent` cannot report.
    fn verdict(first: usize, absent: usize, reports: &[(Hash, bool)]) -> Verdict {
        let (voters, learner) = ((first..first + 3).map(seat).collect(), Some(seat(first + 3)));
        let digest =
            |&(hash, is_checked): &_| Digest { index: 1, hash, is_checked, rows: None, confirmation: None };
        let digests: Vec<_> = reports.iter().map(digest).collect();
        let shape = Shape { voters, learner, ..Shape::default() };
        judge(&shape, (0..).map(seat).zip(&digests), |node| node == seat(absent).node)
    }

    #[test]
    fn two_checked_voters_settle_it() {
        assert_eq!(verdict(0, 9, &[(SOUND, true), (SOUND, true)]), Verdict::Agreed(SOUND));
        assert_eq!(verdict(0, 9, &[(ALTERED, true), (SOUND, true), (SOUND, true)]), Verdict::Agreed(SOUND));
    }

    #[test]
    fn an_unchecked_copy_helps_to_answer_but_outvotes_no_one() {
        assert_eq!(verdict(0, 9, &[(ALTERED, true), (ALTERED, false)]), Verdict::Unopposed(ALTERED));
        assert_eq!(verdict(0, 9, &[(ALTERED, true), (ALTERED, false), (SOUND, true)]), Verdict::Disputed);
    }

    #[test]
    fn two_that_differ_wait_for_the_third_unless_it_cannot_report() {
        assert_eq!(verdict(0, 9, &[(SOUND, true), (ALTERED, true)]), Verdict::Open);
        assert_eq!(verdict(0, 2, &[(SOUND, true), (ALTERED, true)]), Verdict::Disputed);
    }

    #[test]
    fn a_copy_that_has_left_closes_no_comparison_and_is_not_outvoted_by_leaving() {
        assert_eq!(verdict(1, 9, &[(SOUND, true), (SOUND, true), (ALTERED, true)]), Verdict::Open);
        let reports = [(SOUND, true), (ALTERED, true), (ALTERED, false), (ALTERED, false)];
        assert_eq!(verdict(1, 9, &reports), Verdict::Disputed);
    }
}
