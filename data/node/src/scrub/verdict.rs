//! Which copies to believe when their digests of one piece differ.
//!
//! Counting votes is not enough. A snapshot hands on whatever is wrong with its source, so one alteration can
//! become two voters, which would outvote the last sound one. Agreement is therefore proof only between copies
//! that owe each other nothing. Without such proof no copy is given up, and operators are told.

use countersign_raft::has_independent;
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::replica::Digest;
use countersign_types::{Hash, ProcessId};

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// More voters must report.
    Open,
    /// This is the right hash, and a copy with another is wrong.
    Agreed(Hash),
    /// A quorum of kin has this hash, and every other voter is absent. That is enough for an answer, but proves nothing.
    Unopposed(Hash),
    /// All have reported, and either side could be the altered one.
    Disputed,
}

pub fn judge<'a>(
    shape: &Shape,
    digests: impl Iterator<Item = (Seat, &'a Digest)> + Clone,
    is_absent: impl Fn(ProcessId) -> bool,
) -> Verdict {
    let members = digests.clone().filter(|(seat, _)| shape.members().any(|member| member == *seat));
    let votes = members.clone().filter(|(seat, _)| shape.voters.contains(seat));
    for (_, &Digest { hash, .. }) in votes.clone() {
        let backers = members.clone().filter(|(_, digest)| digest.hash == hash);
        let backs = |node| backers.clone().any(|(seat, _)| seat.node == node);
        if !shape.is_quorum(backs) {
            continue;
        }
        let kin = backers.clone().map(|(seat, digest)| (seat.copy, &digest.ancestors[..]));
        let is_proven = has_independent(kin);
        // A copy that has left since it reported may have been the only sound one.
        let is_unopposed = digests.clone().all(|(_, digest)| digest.hash == hash);
        let mut others = shape.voters.iter().filter(|seat| !backs(seat.node)).peekable();
        if is_proven || (is_unopposed && others.peek().is_none()) {
            return Verdict::Agreed(hash);
        }
        if is_unopposed && others.all(|seat| is_absent(seat.node)) {
            return Verdict::Unopposed(hash);
        }
    }
    if votes.count() == shape.voters.len() { Verdict::Disputed } else { Verdict::Open }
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

    /// Copies 0 to 2 vote, and copy 3 learns. Each reports a hash and the copies that its data came from.
    fn verdict(reports: &[(Hash, &[usize])]) -> Verdict {
        verdict_without(ProcessId(9), reports)
    }

    fn verdict_without(absent: ProcessId, reports: &[(Hash, &[usize])]) -> Verdict {
        let shape = Shape { voters: (0..3).map(seat).collect(), learner: Some(seat(3)), ..Shape::default() };
        let digest = |&(hash, sources): &(Hash, &[usize])| {
            let ancestors = sources.iter().map(|&source| seat(source).copy).collect();
            Digest { index: 1, hash, ancestors, rows: None, receipt: None }
        };
        let digests: Vec<_> = reports.iter().map(digest).collect();
        judge(&shape, digests.iter().enumerate().map(|(number, digest)| (seat(number), digest)), |node| {
            node == absent
        })
    }

    #[test]
    fn two_independent_voters_settle_it() {
        assert_eq!(verdict(&[(SOUND, &[]), (SOUND, &[])]), Verdict::Agreed(SOUND));
        assert_eq!(verdict(&[(ALTERED, &[]), (SOUND, &[]), (SOUND, &[0])]), Verdict::Agreed(SOUND));
    }

    #[test]
    fn a_copy_and_its_source_never_outvote_a_third() {
        assert_eq!(verdict(&[(ALTERED, &[]), (ALTERED, &[0])]), Verdict::Open);
        assert_eq!(verdict(&[(ALTERED, &[]), (ALTERED, &[0]), (SOUND, &[])]), Verdict::Disputed);
        let learner_too = [(ALTERED, &[][..]), (ALTERED, &[0]), (SOUND, &[]), (ALTERED, &[0, 1])];
        assert_eq!(verdict(&learner_too), Verdict::Disputed);
    }

    #[test]
    fn copies_of_a_source_that_has_left_are_still_kin() {
        assert_eq!(verdict(&[(ALTERED, &[9]), (ALTERED, &[9]), (SOUND, &[])]), Verdict::Disputed);
    }

    #[test]
    fn kin_settle_it_when_no_voter_differs() {
        assert_eq!(verdict(&[(SOUND, &[]), (SOUND, &[0]), (SOUND, &[0])]), Verdict::Agreed(SOUND));
    }

    #[test]
    fn a_digest_from_a_copy_that_has_left_closes_no_comparison() {
        let shape = Shape { voters: (1..4).map(seat).collect(), ..Shape::default() };
        let digests = [SOUND, SOUND, ALTERED].map(|hash| Digest {
            index: 1,
            hash,
            ancestors: vec![],
            rows: None,
            receipt: None,
        });
        assert_eq!(judge(&shape, (0..3).map(seat).zip(&digests), |_| false), Verdict::Open);
    }

    #[test]
    fn kin_do_not_outvote_a_copy_by_its_leaving() {
        let shape = Shape { voters: (1..4).map(seat).collect(), ..Shape::default() };
        let digests = [(SOUND, 0), (ALTERED, 1), (ALTERED, 1), (ALTERED, 1)].map(|(hash, source)| Digest {
            index: 1,
            hash,
            ancestors: vec![CopyId(source)],
            rows: None,
            receipt: None,
        });
        assert_eq!(judge(&shape, (0..4).map(seat).zip(&digests), |_| false), Verdict::Disputed);
    }

    #[test]
    fn kin_do_not_outvote_a_learner_that_differs() {
        let reports = [(ALTERED, &[][..]), (ALTERED, &[0]), (ALTERED, &[0]), (SOUND, &[9])];
        assert_eq!(verdict(&reports), Verdict::Disputed);
    }

    #[test]
    fn kin_prove_nothing_when_the_third_voter_is_lost() {
        assert_eq!(verdict_without(ProcessId(2), &[(SOUND, &[]), (SOUND, &[0])]), Verdict::Unopposed(SOUND));
        assert_eq!(verdict_without(ProcessId(2), &[(SOUND, &[]), (ALTERED, &[0])]), Verdict::Open);
    }
}
