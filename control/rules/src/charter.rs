//! What makes a charter usable, and what an amendment may change.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::charter::{Cells, Shortage, UnknownRules, least_cell_size, usual_keep_feed_ms};
use countersign_types::keys::{MAX_KEY_BYTES, group};
use countersign_types::{Charter, Feature, Genesis, Limits, Member, Role, RulesVersion, Standing};
use serde::{Deserialize, Serialize};

use crate::bounds::{
    APPROVERS, FORMER_KEYS, MAX_CELL_WEIGHT, MAX_MEMBERS, MAX_SITES, MAX_WEIGHT, MIN_VOTERS,
};

const MAX_NAME_BYTES: usize = 64;
const MAX_ADDRESS_BYTES: usize = 260;
const YEAR_MS: u64 = 366 * 24 * 3_600_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CharterError {
    #[error("the first charter must have number 0, not {0}")]
    NotFirst(u32),
    #[error("{needed} operators must sign, but it must be from 1 to the {listed} listed")]
    OperatorQuorum { needed: u8, listed: usize },
    #[error("the charter lists {0} members, retired ones included; the most is {MAX_MEMBERS}")]
    TooManyMembers(usize),
    #[error(
        "{0:?} is not a usable name, rack or site: use 1 to {MAX_NAME_BYTES} letters, digits, '.', '_' or '-'"
    )]
    BadName(String),
    #[error("two members, or two operators, are named {0}")]
    DuplicateName(String),
    #[error("the key of {0} is, or was, also someone else's; give each its own")]
    DuplicateKey(String),
    #[error("{name} needs an address of the form host:port, not {address:?}")]
    BadAddress { name: String, address: String },
    #[error("two members listen at {0}")]
    DuplicateAddress(String),
    #[error("node {name} has weight {weight}; it must be from 1 to {MAX_WEIGHT}")]
    BadWeight { name: String, weight: u32 },
    #[error("{0} is not a node, so it cannot be drained")]
    NotDrainable(String),
    #[error("there must be exactly {APPROVERS} approvers, not {0}")]
    ApproverCount(usize),
    #[error("there must be at least one coordinator")]
    NoCoordinator,
    #[error("ranges can have 3 or 5 copies, not {0}")]
    CopyCount(u8),
    #[error("{copies} copies need at least {copies} active nodes, and there would be {nodes}")]
    TooFewNodes { copies: u8, nodes: usize },
    #[error("the limit {name} is {value}; it must be from {least} to {most}")]
    BadLimit { name: String, value: u64, least: u64, most: u64 },
    #[error(
        "split key {0} must come after the one before it, be 1 to {MAX_KEY_BYTES} bytes long, and not lie inside a tag"
    )]
    BadSplit(usize),
    #[error("{0} is missing; a member that leaves keeps its place in the list, as retired")]
    MemberDropped(String),
    #[error("{0} cannot change its name or role; retire it and add a new member")]
    MemberChanged(String),
    #[error("{0} is retired, and cannot return or change; add a new member")]
    MemberUnretired(String),
    #[error("{0} must keep each key that it has had among its former keys")]
    KeyForgotten(String),
    #[error(transparent)]
    UnknownRules(#[from] UnknownRules),
    #[error("version {0} of the rules is in force, and no amendment can lower it")]
    RulesLowered(RulesVersion),
    #[error(
        "it holds settings that version {0} of the rules does not have; `draft upgrade` raises the version"
    )]
    BeyondRules(RulesVersion),
    #[error("the name {0} is given to a key that is no operator's")]
    NoSuchOperator(String),
    #[error("{0} is not a router, so it cannot be let purge")]
    NotARouter(String),
    #[error("{0} is not a node, so it has no disk to vouch for")]
    NotANode(String),
    #[error("it was drafted on another charter than the one in force")]
    OtherPredecessor,
    #[error("node {0} has no site, but other nodes have one; give every node a site, or none")]
    NoSite(String),
    #[error("the rack {0} would be in two sites; give each site's racks names of their own")]
    RackInTwoSites(String),
    #[error("the site {0} must list at least one member, and none that is unknown or in another site")]
    BadSite(String),
    #[error("the charter lists {0} sites; the most is {MAX_SITES}")]
    TooManySites(usize),
    #[error("{0} is not a reader, so it cannot be a feeder")]
    NotAReader(String),
    #[error(
        "cell {0} must come after those of lower numbers, have a weight from 1 to {MAX_CELL_WEIGHT}, and list only \
         nodes that are in no other cell"
    )]
    BadCell(u16),
    #[error("node {0} is in no cell, but other nodes are")]
    NoCell(String),
    #[error("cell {cell} has too few {shortage} to hold ranges safely; choose a larger cell size")]
    UnfitCell { cell: u16, shortage: Shortage },
    #[error("cells of {size} nodes are too small; the least is {least}, and about 15 is usual")]
    CellSize { size: u16, least: usize },
}

/// Whether a range may begin at `key`. A boundary inside a tag would divide keys that change atomically.
pub fn is_boundary(key: &[u8]) -> bool {
    (1..=MAX_KEY_BYTES).contains(&key.len()) && group(key) == key
}

pub fn check_genesis(genesis: &Genesis) -> Result<(), CharterError> {
    if genesis.charter.number != 0 {
        return Err(CharterError::NotFirst(genesis.charter.number));
    }
    check_charter(&genesis.charter)?;
    let splits = &genesis.splits;
    let misplaced = |&i: &usize| !is_boundary(&splits[i]) || (i > 0 && splits[i - 1] >= splits[i]);
    (0..splits.len()).find(misplaced).map_or(Ok(()), |i| Err(CharterError::BadSplit(i + 1)))
}

pub fn check_charter(charter: &Charter) -> Result<(), CharterError> {
    charter.rules.check_known()?;
    check_operator_names(charter)?;
    check_third_settings(charter)?;
    if charter.rules < RulesVersion::V4 && (charter.follows.is_some() || charter.lapses_ms.is_some()) {
        return Err(CharterError::BeyondRules(charter.rules));
    }
    let (needed, listed) = (charter.operators_needed, charter.operators.len());
    if !(1..=listed).contains(&usize::from(needed)) {
        return Err(CharterError::OperatorQuorum { needed, listed });
    }
    if charter.members.len() > MAX_MEMBERS {
        return Err(CharterError::TooManyMembers(charter.members.len()));
    }
    if charter.rules == RulesVersion::V1 && charter.members.iter().any(|member| member.role == Role::Reader) {
        return Err(CharterError::BeyondRules(charter.rules));
    }
    charter.members.iter().try_for_each(check_member)?;
    check_distinct(charter)?;
    check_fifth_settings(charter)?;
    if !charter.has(Feature::SeventhSettings) && !charter.seventh.is_empty() {
        return Err(CharterError::BeyondRules(charter.rules));
    }
    check_limits(&charter.limits)?;

    let approvers = charter.with_role(Role::Approver).count();
    if approvers != APPROVERS {
        return Err(CharterError::ApproverCount(approvers));
    }
    if charter.with_role(Role::Coordinator).next().is_none() {
        return Err(CharterError::NoCoordinator);
    }
    let active = |member: &&Member| member.role == Role::Node && member.standing == Standing::Active;
    let (copies, nodes) = (charter.limits.copies, charter.members.iter().filter(active).count());
    if nodes < usize::from(copies) {
        return Err(CharterError::TooFewNodes { copies, nodes });
    }
    check_cells(charter)
}

/// How many of its newest former keys a member of each role must still list in the next charter. A feeder's verify its archive
/// and an approver's its votes, so those are kept for good.
pub fn former_keys_kept(charter: &Charter) -> impl Fn(Role) -> usize + use<> {
    let listed = charter.members.iter().map(|member| member.former_keys.len()).sum::<usize>();
    let share = (charter.rules >= RulesVersion::V6 && listed >= FORMER_KEYS)
        .then(|| FORMER_KEYS / charter.members.len());
    move |role| share.filter(|_| !matches!(role, Role::Reader | Role::Approver)).unwrap_or(usize::MAX)
}

/// Checks `next` by itself, and that every id and old signature keeps the meaning it had under `current`.
pub fn check_succession(current: &Charter, next: &Charter) -> Result<(), CharterError> {
    next.rules.check_known()?;
    if next.rules < current.rules {
        return Err(CharterError::RulesLowered(current.rules));
    }
    let kept = former_keys_kept(current);
    for (index, was) in current.members.iter().enumerate() {
        let name = || was.name.clone();
        let now = next.members.get(index).ok_or_else(|| CharterError::MemberDropped(name()))?;
        if now.name != was.name || now.role != was.role {
            return Err(CharterError::MemberChanged(name()));
        }
        if was.standing == Standing::Retired && now != was {
            return Err(CharterError::MemberUnretired(name()));
        }
        let replaced = was.former_keys.iter().chain((now.key != was.key).then_some(&was.key));
        if !replaced.rev().take(kept(was.role)).all(|key| now.former_keys.contains(key)) {
            return Err(CharterError::KeyForgotten(name()));
        }
    }
    check_charter(next)
}

fn check_operator_names(charter: &Charter) -> Result<(), CharterError> {
    // The first encoding has no place for names, so no signature would cover them.
    let unsigned = charter.rules == RulesVersion::V1 && !charter.operator_names.is_empty();
    if unsigned || !charter.extensions.is_empty() {
        return Err(CharterError::BeyondRules(charter.rules));
    }
    let mut names = BTreeSet::new();
    for (key, name) in &charter.operator_names {
        check_name(name)?;
        if !charter.operators.contains(key) {
            return Err(CharterError::NoSuchOperator(name.clone()));
        }
        if !names.insert(name) {
            return Err(CharterError::DuplicateName(name.clone()));
        }
    }
    Ok(())
}

fn check_third_settings(charter: &Charter) -> Result<(), CharterError> {
    let Charter { rules, purgers, vouched_starts, .. } = charter;
    if *rules < RulesVersion::V3 && !(purgers.is_empty() && vouched_starts.is_empty()) {
        return Err(CharterError::BeyondRules(*rules));
    }
    let is_not = |role, id| charter.member(id).is_none_or(|member| member.role != role);
    if let Some(&id) = purgers.iter().find(|&&id| is_not(Role::Router, id)) {
        return Err(CharterError::NotARouter(charter.name(id).to_owned()));
    }
    let stranger = vouched_starts.keys().find(|&&id| is_not(Role::Node, id));
    stranger.map_or(Ok(()), |&id| Err(CharterError::NotANode(charter.name(id).to_owned())))
}

fn check_fifth_settings(charter: &Charter) -> Result<(), CharterError> {
    let Charter { rules, sites, recent, feeders, keep_feed_ms: value, .. } = charter;
    let has_none =
        sites.is_empty() && recent.is_empty() && feeders.is_empty() && *value == usual_keep_feed_ms();
    if *rules < RulesVersion::V5 && !has_none {
        return Err(CharterError::BeyondRules(*rules));
    }
    if let Some(&id) = feeders.iter().find(|&&id| charter.member(id).is_none_or(|it| it.role != Role::Reader))
    {
        return Err(CharterError::NotAReader(charter.name(id).to_owned()));
    }
    if !(1..=YEAR_MS).contains(value) {
        return Err(CharterError::BadLimit {
            name: "keep_feed_ms".into(),
            value: *value,
            least: 1,
            most: YEAR_MS,
        });
    }
    check_sites(charter)
}

fn check_sites(charter: &Charter) -> Result<(), CharterError> {
    if charter.sites.len() > MAX_SITES {
        return Err(CharterError::TooManySites(charter.sites.len()));
    }
    let mut placed = BTreeSet::new();
    for (site, members) in &charter.sites {
        check_name(site)?;
        if members.is_empty() || !members.iter().all(|&id| charter.member(id).is_some() && placed.insert(id))
        {
            return Err(CharterError::BadSite(site.clone()));
        }
    }
    if !charter.with_role(Role::Node).any(|node| placed.contains(&node)) {
        return Ok(());
    }
    let mut site_of_rack = BTreeMap::new();
    for (id, node) in charter.serving().filter(|(_, member)| member.role == Role::Node) {
        let site = charter.site(id).ok_or_else(|| CharterError::NoSite(node.name.clone()))?;
        if *site_of_rack.entry(&node.rack).or_insert(site) != site {
            return Err(CharterError::RackInTwoSites(node.rack.clone()));
        }
    }
    Ok(())
}

/// A size that is too small for five copies is taken, since cells are then dealt larger.
pub fn check_cell_size(size: u16) -> Result<(), CharterError> {
    let least = least_cell_size(MIN_VOTERS as u8);
    if usize::from(size) < least { Err(CharterError::CellSize { size, least }) } else { Ok(()) }
}

fn check_cells(charter: &Charter) -> Result<(), CharterError> {
    let Cells { size, list, .. } = &charter.seventh.cells;
    if *size == 0 && list.is_empty() {
        return Ok(());
    }
    check_cell_size(*size)?;
    let (mut placed, mut last) = (BTreeSet::new(), None);
    for cell in list {
        let is_node = |id| charter.member(id).is_some_and(|member| member.role == Role::Node);
        if last.replace(cell.number) >= Some(cell.number)
            || !(1..=MAX_CELL_WEIGHT).contains(&cell.weight)
            || !cell.nodes.iter().all(|&id| is_node(id) && placed.insert(id))
        {
            return Err(CharterError::BadCell(cell.number));
        }
    }
    let mut active =
        charter.serving().filter(|(_, it)| it.role == Role::Node && it.standing == Standing::Active);
    if let Some((_, node)) = active.find(|(id, _)| !placed.contains(id)) {
        return Err(CharterError::NoCell(node.name.clone()));
    }
    let unfit = charter.unfit_cell();
    unfit.map_or(Ok(()), |(cell, shortage)| Err(CharterError::UnfitCell { cell: cell.number, shortage }))
}

fn listens(member: &Member) -> bool {
    matches!(member.role, Role::Node | Role::Approver)
}

pub fn check_name(name: &str) -> Result<(), CharterError> {
    let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    let usable = plain && (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.starts_with('.');
    if usable { Ok(()) } else { Err(CharterError::BadName(name.to_owned())) }
}

fn check_member(member: &Member) -> Result<(), CharterError> {
    let name = || member.name.clone();
    check_name(&member.name)?;
    let has_port = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok_and(|p| p > 0);
    let reachable =
        member.address.len() <= MAX_ADDRESS_BYTES && member.address.rsplit_once(':').is_some_and(has_port);
    if listens(member) && !reachable {
        return Err(CharterError::BadAddress { name: name(), address: member.address.clone() });
    }
    if member.role == Role::Node {
        check_name(&member.rack)?;
        if !(1..=MAX_WEIGHT).contains(&member.weight) {
            return Err(CharterError::BadWeight { name: name(), weight: member.weight });
        }
    } else if member.standing == Standing::Draining {
        return Err(CharterError::NotDrainable(name()));
    }
    Ok(())
}

/// One key under two names would count twice toward a quorum.
fn check_distinct(charter: &Charter) -> Result<(), CharterError> {
    let mut keys = BTreeSet::new();
    if let Some(index) = charter.operators.iter().position(|key| !keys.insert(key)) {
        return Err(CharterError::DuplicateKey(format!("operator {}", index + 1)));
    }
    for member in &charter.members {
        if !member.former_keys.iter().chain([&member.key]).all(|key| keys.insert(key)) {
            return Err(CharterError::DuplicateKey(member.name.clone()));
        }
    }
    let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for (_, member) in charter.serving() {
        if !names.insert(&member.name) {
            return Err(CharterError::DuplicateName(member.name.clone()));
        }
        if listens(member) && !addresses.insert(&member.address) {
            return Err(CharterError::DuplicateAddress(member.address.clone()));
        }
    }
    Ok(())
}

fn check_limits(limits: &Limits) -> Result<(), CharterError> {
    if ![3, 5].contains(&limits.copies) {
        return Err(CharterError::CopyCount(limits.copies));
    }
    let bounded = [
        ("dead_after_ms", limits.dead_after_ms, 500, YEAR_MS),
        ("delete_after_ms", limits.delete_after_ms, 0, YEAR_MS),
        ("range_bytes", limits.range_bytes, 1, 1 << 40),
        ("range_ops_per_s", limits.range_ops_per_s, 1, u64::MAX),
        ("repair_bytes_per_s", limits.repair_bytes_per_s, 1, 1 << 40),
        ("balance_moves_per_minute", limits.balance_moves_per_minute.into(), 0, 60_000),
        ("once_ms", limits.once_ms, 1, YEAR_MS),
    ];
    match bounded.into_iter().find(|(_, value, least, most)| !(least..=most).contains(&value)) {
        Some((name, value, least, most)) => {
            Err(CharterError::BadLimit { name: name.into(), value, least, most })
        }
        None => Ok(()),
    }
}
