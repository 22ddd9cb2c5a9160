//! New keys for many processes under one round of signatures.
//!
//! A process is cut off from the moment that its key changes until it restarts with the new one, so one amendment
//! for all would stop the cluster. The proposal is instead a run of amendments, its *steps*, each of which changes
//! only what can be down together.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use countersign_credentials::read_text;
use countersign_rules::{Map, former_keys_kept};
use countersign_types::{Charter, Member, ProcessId, PublicKey, Role};

use crate::upkeep::selection::serving;

/// Reads lines of a name and a public key.
pub fn read_keys(path: &Path, charter: &Charter) -> Result<BTreeMap<ProcessId, PublicKey>> {
    let (text, mut keys) = (read_text(path)?, BTreeMap::new());
    let mut add = |line: &str| {
        let words = line.split(|letter: char| letter.is_whitespace() || ",;\"".contains(letter));
        match words.filter(|word| !word.is_empty()).collect::<Vec<_>>()[..] {
            [] => Ok(()),
            [first, ..] if first.starts_with('#') => Ok(()),
            [name, key] => {
                let key = key.parse().ok().context("its second word is not a public key from `key new`")?;
                ensure!(keys.insert(serving(charter, name)?, key).is_none(), "{name} is listed twice");
                Ok(())
            }
            _ if line.contains('\r') => {
                bail!("it holds a carriage return; save the file with LF or CRLF line ends")
            }
            _ => bail!("write a process's name, a space and its new public key"),
        }
    };
    for (number, line) in (1..).zip(text.lines()) {
        add(line).with_context(|| format!("{}: line {number}", path.display()))?;
    }
    ensure!(!keys.is_empty(), "{} lists no key; write a name and a public key on each line", path.display());
    Ok(keys)
}

/// Each step takes one rack of nodes, and one process of each other role. Members that are as `wanted` are left out, so
/// the same list finishes a rotation that another amendment interrupted.
pub fn steps(map: &Map, was: &Charter, wanted: &BTreeMap<ProcessId, Member>) -> Vec<Charter> {
    let racks_can_stop = !map.ranges().any(|range| map.shares_a_rack(range));
    let mut by_role = BTreeMap::<u8, BTreeMap<&str, Vec<ProcessId>>>::new();
    for (id, member) in
        map.charter().serving().filter(|(id, _)| wanted.get(id).is_some_and(|it| Some(it) != was.member(*id)))
    {
        let group = if member.role == Role::Node && racks_can_stop { &member.rack } else { &member.name };
        by_role.entry(member.role as u8).or_default().entry(group).or_default().push(id);
    }
    let mut next = Charter::clone(was);
    let step = |index| {
        let kept = former_keys_kept(&next);
        for id in by_role.values().filter_map(|groups| groups.values().nth(index)).flatten() {
            let mut member = wanted[id].clone();
            member.former_keys.drain(..member.former_keys.len().saturating_sub(kept(member.role)));
            next.members[usize::from(id.0)] = member;
        }
        next.number += 1;
        next.clone()
    };
    (0..by_role.values().map(BTreeMap::len).max().unwrap_or(0)).map(step).collect()
}

pub fn with_key(member: &Member, key: PublicKey) -> Member {
    let former_keys = member.former_keys.iter().copied().chain((key != member.key).then_some(member.key));
    Member { key, former_keys: former_keys.collect(), ..member.clone() }
}

/// The members that stay, but cannot be reached until they restart with their new key or address.
pub fn cut_off(was: &Charter, next: &Charter) -> Vec<ProcessId> {
    let differs = |id| {
        // A router moves to its new address as it runs.
        let has_moved = |a: &Member, b: &Member| a.address != b.address && a.role != Role::Router;
        was.member(id).zip(next.member(id)).is_some_and(|(a, b)| a.key != b.key || has_moved(a, b))
    };
    next.serving().map(|(id, _)| id).filter(|&id| differs(id)).collect()
}
