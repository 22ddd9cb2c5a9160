//! Names that look mistyped. To the rules a mistyped rack is another rack, so they would put two copies in the real one.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::{Charter, Role};

use super::Slip;
use crate::limits::*;
use crate::setup::summary::racks;

pub fn find(was: Option<&Charter>, next: &Charter) -> Vec<Slip> {
    let members = |charter: &Charter| charter.serving().map(|(_, member)| member.name.clone()).collect();
    let operators = |charter: &Charter| charter.operator_names.values().cloned().collect();
    let mut slips = lookalikes("name", was.map(members), members(next));
    slips.extend(lookalikes("operator", was.map(operators), operators(next)));
    let sites = |charter: &Charter| {
        charter.serving().filter_map(|(id, _)| charter.site(id)).map(str::to_owned).collect()
    };
    slips.extend(lookalikes("site", was.map(sites), sites(next)));
    for role in [Role::Node, Role::Approver] {
        // A rack that is being drained still has its name.
        let names = |charter: &Charter| {
            let members = charter.serving().filter(|(_, member)| member.role == role);
            members.map(|(_, member)| member.rack.clone()).collect()
        };
        slips.extend(lookalikes("rack", was.map(names), names(next)));
    }
    let (before, after) =
        (was.map(|was| racks(was, Role::Node)).unwrap_or_default(), racks(next, Role::Node));
    for rack in after.keys().filter(|rack| !before.contains_key(*rack)) {
        let name = format!("rack:{rack}");
        if slips.iter().all(|slip| slip.name != name) {
            slips.extend(oddity(rack, &after, &before).map(|reason| Slip::new(name, reason)));
        }
    }
    slips
}

fn lookalikes(kind: &str, was: Option<BTreeSet<String>>, next: BTreeSet<String>) -> Vec<Slip> {
    let was = was.unwrap_or_default();
    let mut seen: BTreeMap<_, _> = next.intersection(&was).map(|name| (skeleton(name), name)).collect();
    // Backwards, lower case comes first, and is taken for the spelling that was meant.
    let added = next.iter().rev().filter(|name| !was.contains(*name));
    let pairs = added.map(|name| (name, *seen.entry(skeleton(name)).or_insert(name)));
    let slip =
        |(name, other)| Slip::new(format!("{kind}:{name}"), format!("the {kind} {name} looks like {other}"));
    pairs.filter(|(name, other)| name != other).map(slip).collect()
}

/// What is left of a name without case, punctuation, leading zeros and the letters that pass for digits.
fn skeleton(name: &str) -> String {
    let mut skeleton = String::new();
    let (mut letters, mut in_number) = (name.chars().peekable(), false);
    while let Some(letter) = letters.next() {
        let is_padding = letter == '0' && !in_number && letters.peek().is_some_and(char::is_ascii_digit);
        // Between numbers, punctuation is all that tells `1-12` from `11-2`.
        let parts_numbers = in_number && letters.peek().is_some_and(char::is_ascii_digit);
        match letter.to_ascii_lowercase() {
            '0' if is_padding => continue,
            '-' | '_' | '.' => skeleton.extend(parts_numbers.then_some('-')),
            'l' | 'i' => skeleton.push('1'),
            'o' => skeleton.push('0'),
            other => skeleton.push(other),
        }
        in_number = letter.is_ascii_digit();
    }
    skeleton
}

/// How a new rack stands out from the others, if it does. Each rack comes with its number of nodes.
fn oddity(rack: &str, all: &BTreeMap<&str, usize>, before: &BTreeMap<&str, usize>) -> Option<String> {
    let others = || all.iter().filter(|(other, _)| **other != rack);
    if others().count() < RACKS_IN_A_PATTERN {
        return None;
    }
    let pattern = |name: &str| name.replace(|letter: char| letter.is_ascii_digit(), "");
    let mut by_pattern = BTreeMap::<_, Vec<_>>::new();
    others().for_each(|(other, _)| by_pattern.entry(pattern(other)).or_default().push(*other));
    let common = by_pattern.values().max_by_key(|names| names.len())?;
    let is_patterned = common.len() >= RACKS_IN_A_PATTERN && 2 * common.len() > others().count();
    if is_patterned && !by_pattern.contains_key(&pattern(rack)) {
        return Some(format!("the rack {rack} is named unlike the others, such as {}", common[0]));
    }
    let mut sizes: Vec<_> = if before.is_empty() { all } else { before }.values().copied().collect();
    sizes.sort_unstable();
    let (size, usual) = (all[rack], sizes[sizes.len() / 2]);
    (MAX_SIZE_RATIO * size < usual)
        .then(|| format!("the rack {rack} has only {size} of the usual {usual} nodes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_that_a_reader_could_confuse_are_alike() {
        for (one, other) in
            [("r2", "R2"), ("r1", "rl"), ("r1", "rI"), ("r10", "r1O"), ("r2", "r-02"), ("1.2", "1_2")]
        {
            assert_eq!(skeleton(one), skeleton(other));
        }
        for (one, other) in [("r1", "r10"), ("r11", "r101"), ("a1", "b1"), ("1-12", "11-2"), ("r0", "r")] {
            assert_ne!(skeleton(one), skeleton(other));
        }
    }

    #[test]
    fn a_rack_stands_out_by_its_name_or_its_size() {
        let before = BTreeMap::from([("r1", 15), ("r2", 15), ("r3", 14)]);
        let stands_out = |rack, nodes| {
            let all = before.clone().into_iter().chain([(rack, nodes)]).collect();
            oddity(rack, &all, &before).is_some()
        };
        assert!(stands_out("rack2", 15) && stands_out("e2", 15) && stands_out("r22", 1));
        assert!(!stands_out("r4", 12));
    }
}
