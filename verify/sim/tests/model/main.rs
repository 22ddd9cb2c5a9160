//! Explores every state that a range with one altered copy can reach within small bounds, and shows that each
//! guard of the protocol is needed.

mod copy;
mod range;

use foldhash::fast::RandomState;
use indexmap::IndexMap;

use copy::Job::{self, Add, Inspect, Pay, Read, Set};
use range::{NO_SPREAD, RIGHT_ANSWERS, RIGHT_READS, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Guard {
    AnswersWaitForMatches,
    CopiesStoreTheirOwn,
    RestartsVouchForNothingApplied,
    RepeatsAreChecked,
    FollowersKnowWhatIsSettled,
    ImagesNeedTwoCopies,
    OpinionsWaitForRecovery,
    OpinionsWaitForTheLeadersLog,
    OpinionsAreOfTheSameTerm,
    OpinionsAreNewEnough,
    OpinionsRestOnCommits,
    VersionsEndAtTheNextWrite,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    terms: u8,
    /// What each entry in turn may be, besides those that open a term.
    jobs: &'static [&'static [Job]],
    restarts: u8,
    images: u8,
    /// Whether a router asks for a claim and opinions, and whether leaders judge digests.
    reads: bool,
    verdicts: bool,
    without: Option<Guard>,
}

impl Bounds {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }
}

/// Returns the number of states, or a broken property and a shortest way to break it.
fn explore<const N: usize>(bounds: Bounds) -> Result<usize, (&'static str, String)> {
    let mut parents =
        IndexMap::<_, (u32, &str, u8), RandomState>::from_iter([(State::<N>::first(), (0, "", 0))]);
    let (mut at, mut next) = (0, Vec::new());
    while let Some((&state, _)) = parents.get_index(at) {
        if let Err(property) = state.check(&bounds) {
            let path =
                std::iter::successors(Some(at), |&at| Some(parents[at].0 as usize).filter(|&at| at > 0));
            let describe =
                |at: usize| format!("{} {}\n{}", parents[at].2, parents[at].1, parents.keys()[at].describe());
            return Err((property, path.map(describe).fold(String::new(), |later, step| step + &later)));
        }
        state.successors(&bounds, &mut next);
        next.drain(..)
            .for_each(|(what, by, next)| _ = parents.entry(next).or_insert((at as u32, what, by as u8)));
        at += 1;
    }
    Ok(at)
}

fn check<const N: usize>(bounds: Bounds) {
    let states = explore::<N>(bounds)
        .unwrap_or_else(|(property, way)| panic!("it is not true that {property}\n{way}"));
    println!("{N} copies, {bounds:?}: {states} states");
}

const WRITES: Bounds = Bounds {
    terms: 1,
    jobs: &[&[Add], &[Add]],
    restarts: 0,
    images: 0,
    reads: false,
    verdicts: false,
    without: None,
};
const READS: Bounds = Bounds { terms: 2, reads: true, ..WRITES };
const RESTARTS: Bounds = Bounds { jobs: &[&[Add]], restarts: 1, ..READS };
/// A follower may be left with a long tail that changes nothing.
const TAILS: Bounds = Bounds { jobs: &[&[Read], &[Read], &[Add]], ..READS };
const IMAGES: Bounds = Bounds { images: 2, reads: true, verdicts: true, ..WRITES };
const NEW_LEADER: Bounds = Bounds { terms: 2, jobs: &[&[Add]], ..IMAGES };
const SCRUBBING: Bounds =
    Bounds { jobs: &[&[Add], &[Read], &[Set], &[Inspect]], images: 1, verdicts: true, ..WRITES };
const RETRIES: Bounds = Bounds { jobs: &[&[Pay], &[Pay, Set], &[Pay]], verdicts: true, ..WRITES };

#[test]
fn reads_are_right_through_a_change_of_leader() {
    check::<3>(READS);
}

#[test]
fn reads_are_right_through_a_restart_or_an_old_disk() {
    check::<3>(RESTARTS);
}

#[test]
fn images_beside_an_altered_copy_cost_no_answer_and_leave_a_sound_one() {
    check::<3>(IMAGES);
    check::<3>(NEW_LEADER);
    check::<5>(Bounds { jobs: &[&[Add]], reads: false, ..IMAGES });
}

#[test]
fn a_comparison_blames_no_sound_copy() {
    check::<3>(SCRUBBING);
}

#[test]
fn a_write_runs_once_whatever_one_session_holds() {
    check::<3>(RETRIES);
}

/// Each of these takes minutes and gigabytes.
mod larger {
    use super::*;

    #[test]
    #[ignore]
    fn five_copies_and_a_read() {
        check::<5>(Bounds { jobs: &[&[Add]], ..IMAGES });
    }

    #[test]
    #[ignore]
    fn a_stale_tail() {
        check::<3>(TAILS);
    }

    #[test]
    #[ignore]
    fn images_and_a_change_of_leader() {
        check::<3>(Bounds { terms: 2, ..IMAGES });
    }

    #[test]
    #[ignore]
    fn a_restart_and_two_writes() {
        check::<3>(Bounds { jobs: WRITES.jobs, ..RESTARTS });
    }

    #[test]
    #[ignore]
    fn any_four_entries_and_a_comparison() {
        const ANY: &[Job] = &[Read, Set, Inspect];
        check::<3>(Bounds { jobs: &[ANY; 4], ..SCRUBBING });
    }

    #[test]
    #[ignore]
    fn retries_and_a_change_of_leader() {
        check::<3>(Bounds { terms: 2, images: 1, ..RETRIES });
    }
}

#[test]
fn each_guard_is_needed() {
    use Guard::*;
    let cases = [
        (AnswersWaitForMatches, WRITES, RIGHT_ANSWERS),
        (CopiesStoreTheirOwn, WRITES, NO_SPREAD),
        (RestartsVouchForNothingApplied, RESTARTS, RIGHT_ANSWERS),
        (RepeatsAreChecked, RETRIES, RIGHT_ANSWERS),
        (FollowersKnowWhatIsSettled, RETRIES, NO_SPREAD),
        (ImagesNeedTwoCopies, IMAGES, NO_SPREAD),
        (OpinionsWaitForRecovery, RESTARTS, RIGHT_READS),
        (OpinionsWaitForTheLeadersLog, TAILS, RIGHT_READS),
        (OpinionsAreOfTheSameTerm, READS, RIGHT_READS),
        (OpinionsAreNewEnough, READS, RIGHT_READS),
        (OpinionsRestOnCommits, READS, RIGHT_READS),
        (VersionsEndAtTheNextWrite, READS, RIGHT_READS),
    ];
    for (guard, bounds, property) in cases {
        let broken =
            explore::<3>(Bounds { without: Some(guard), ..bounds }).map_err(|(property, _)| property);
        assert_eq!(broken, Err(property), "without {guard:?}");
    }
}
