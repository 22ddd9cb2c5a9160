//! Which image a copy may take, and what the other copies' manifests show about its own data.
//!
//! Two checked copies share no fault, so an image on which two of them agree is sound. Any other image may rest on one
//! copy's data. It is taken only if nothing better can come, and leaves the taker *unchecked*. It still needs two equal
//! manifests, or operators' signatures.

use countersign_types::wire::image::{Manifest, Offer};

/// What one copy has offered in this round.
#[derive(Clone, Copy, Debug)]
pub struct Word {
    pub offer: Offer,
    /// It is a voter, and has not been away for so long that the asker gives it up.
    pub is_awaited: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Asker {
    pub has_data: bool,
    /// It is a voter that may have lost entries which it had acknowledged. No leader can bring that about.
    pub may_have_lost_entries: bool,
    /// It has given up one of the voters, which may have been the only other one that could give an image.
    pub has_lost_a_voter: bool,
    /// Operators have signed for an image that has one source.
    pub is_permitted: bool,
}

pub fn manifests(words: &[Word]) -> impl Iterator<Item = Manifest> + Clone {
    words.iter().filter_map(|word| if let Offer::Manifest(it) = word.offer { Some(it) } else { None })
}

/// What at least two checked copies give, if no other has as many behind it.
fn proven(all: impl Iterator<Item = Manifest> + Clone) -> Option<Manifest> {
    let checked = all.filter(|it| it.is_checked);
    let count = |one: &Manifest| checked.clone().filter(|other| other == one).count();
    let best = checked.clone().max_by_key(count).filter(|best| count(best) >= 2)?;
    checked.clone().all(|other| other == best || count(&other) < count(&best)).then_some(best)
}

pub fn differ(words: &[Word]) -> bool {
    manifests(words).zip(manifests(words).skip(1)).any(|(one, next)| one.hash != next.hash)
}

/// Whether no further manifest can come.
pub fn is_final(words: &[Word]) -> bool {
    !words
        .iter()
        .any(|it| it.is_awaited && matches!(it.offer, Offer::Waiting | Offer::Hashing | Offer::Refused))
}

/// The image to take, given the other copies' words.
///
/// A leader that lies can make a follower seem behind, and can keep a learner or a split's child empty. So none of
/// those is a reason even to ask operators for the leader's image alone.
pub fn choose(asker: Asker, words: &[Word]) -> Option<Manifest> {
    if let Some(manifest) = proven(manifests(words)) {
        return Some(manifest);
    }
    // Among more than three voters, two can both be behind while the rest commit. They must not wait for each other.
    let is_seconded = manifests(words).count() >= 2;
    if !is_seconded && !asker.is_permitted {
        return None;
    }
    let is_stranded = asker.may_have_lost_entries || asker.has_lost_a_voter;
    let has_nothing_better = |word: &Word| match word.offer {
        Offer::Manifest(_) => true,
        _ if !word.is_awaited => true,
        Offer::NoData | Offer::Unborn | Offer::Behind | Offer::OnlyLog if is_seconded => true,
        // The asker may be the sound one of the two that differ.
        Offer::OnlyLog => !asker.has_data,
        Offer::NoData | Offer::Unborn => !asker.has_data || is_stranded,
        Offer::Behind => is_stranded,
        Offer::Waiting | Offer::Hashing | Offer::Refused => false,
    };
    let only = manifests(words).next().filter(|_| !differ(words) && words.iter().all(has_nothing_better))?;
    Some(Manifest { is_checked: false, ..only })
}

/// Whether the data with the manifest `own` is sound, if the words show. They include the copy's own, and `voters` are
/// those of all the voters.
pub fn is_sound(own: Manifest, words: &[Word], mut voters: impl Iterator<Item = Offer>) -> Option<bool> {
    let is_unanimous = voters.all(|offer| matches!(offer, Offer::Manifest(it) if it.hash == own.hash));
    proven(manifests(words).filter(|it| it.at == own.at))
        .map(|it| it.hash == own.hash)
        .or((is_unanimous && !differ(words)).then_some(true))
}

#[cfg(test)]
mod tests {
    use countersign_types::Hash;

    use super::*;

    #[test]
    fn manifests_of_another_index_show_nothing_about_a_copy() {
        let verdict = |at| {
            let own = Manifest { at: 7, hash: Hash([1; 32]), bytes: 0, is_checked: false };
            let theirs = Offer::Manifest(Manifest { at, hash: Hash([2; 32]), bytes: 0, is_checked: true });
            let offers = [Offer::Manifest(own), theirs, theirs];
            is_sound(own, &offers.map(|offer| Word { offer, is_awaited: true }), offers.into_iter())
        };
        assert_eq!([verdict(7), verdict(6)], [Some(false), None]);
    }

    #[test]
    fn a_holder_keeps_its_data_beside_a_voter_that_has_seen_the_holders_differ() {
        let other = Offer::Manifest(Manifest { at: 1, hash: Hash::default(), bytes: 0, is_checked: true });
        let words = [other, Offer::OnlyLog].map(|offer| Word { offer, is_awaited: true });
        let asker = Asker { may_have_lost_entries: true, is_permitted: true, ..Asker::default() };
        let takes = |has_data| choose(Asker { has_data, ..asker }, &words).is_some();
        assert_eq!([true, false].map(takes), [false, true]);
    }

    /// Each copy has a value and is checked or not. The first compares itself, and the first three vote.
    fn verdict(copies: &[(u8, bool)]) -> Option<bool> {
        let all = copies.iter().map(|&(value, is_checked)| Manifest {
            at: 1,
            hash: Hash([value; 32]),
            bytes: 0,
            is_checked,
        });
        let offers = all.clone().map(Offer::Manifest).chain(std::iter::repeat(Offer::Waiting));
        let words: Vec<_> = offers.clone().take(4).map(|offer| Word { offer, is_awaited: true }).collect();
        is_sound(all.clone().next()?, &words, offers.take(3))
    }

    #[test]
    fn two_checked_copies_settle_it_and_an_unchecked_one_outvotes_no_one() {
        assert_eq!(verdict(&[(1, true), (1, true)]), Some(true));
        assert_eq!(verdict(&[(2, true), (1, true), (1, true)]), Some(false));
        assert_eq!(verdict(&[(1, true), (2, true)]), None);
        assert_eq!(verdict(&[(1, true), (2, true), (2, false)]), None);
        assert_eq!(verdict(&[(2, false), (2, true), (2, false)]), Some(true));
        assert_eq!(verdict(&[(2, false), (2, true), (2, false), (1, true)]), None, "a learner differs");
    }

    #[test]
    fn a_pair_does_not_outvote_as_many_or_more() {
        let five = |values: [u8; 5]| {
            let offers = values.map(|value| {
                Offer::Manifest(Manifest { at: 1, hash: Hash([value; 32]), bytes: 0, is_checked: true })
            });
            let words = offers.map(|offer| Word { offer, is_awaited: true });
            choose(Asker::default(), &words).map(|it| it.hash.0[0])
        };
        assert_eq!([five([2, 2, 1, 1, 1]), five([2, 2, 1, 1, 3])], [Some(1), None]);
    }

    #[test]
    fn two_voters_that_are_behind_do_not_wait_for_each_other_if_two_others_agree() {
        let held =
            |is_checked| Offer::Manifest(Manifest { at: 1, hash: Hash::default(), bytes: 0, is_checked });
        let chosen = |offers: [Offer; 3]| {
            let words = offers.map(|offer| Word { offer, is_awaited: true });
            choose(Asker { has_data: true, is_permitted: true, ..Asker::default() }, &words)
                .map(Offer::Manifest)
        };
        assert_eq!(chosen([held(true), held(false), Offer::Behind]), Some(held(false)));
        assert_eq!(chosen([held(true), Offer::Behind, Offer::Behind]), None);
    }
}
