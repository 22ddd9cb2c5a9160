//! Likely slips: what the rules allow, but an operator has more often mistyped than meant.
//!
//! Each is found in the charter itself, not in the command that made it. So an inventory and an amendment get the
//! same checks, and every signer's program repeats them. A slip stops the command until it is confirmed by name.

mod addresses;
mod names;

use std::collections::BTreeSet;

pub use countersign_tools::slips::{Allowed, Slip};
use countersign_types::block::QUORUM;
use countersign_types::{Charter, Member, Millis, Role};
use serde::Serialize;

pub use self::addresses::{check_address, check_addresses};
use super::limits::{self, Time};
use super::summary::{active, consequences, racks, sites};
use crate::limits::*;
use crate::output::{plain, say};

/// What a charter, or a change, would mean.
#[derive(Default, Serialize)]
pub struct Assessment {
    pub consequences: Vec<String>,
    pub warnings: Vec<String>,
    pub slips: Vec<Slip>,
}

impl Assessment {
    /// Adds what `next` brings, which must be valid. A new cluster has no charter that it `was`.
    pub fn add(&mut self, was: Option<&Charter>, next: &Charter, now_ms: Millis) {
        self.consequences.extend(consequences(was, next, now_ms));
        self.slips.extend(limits::unusual(was.map(|was| &was.limits), &next.limits));
        self.slips.extend(names::find(was, next));
        self.slips.extend(addresses::find(was, next));
        self.slips.extend(weights(was, next));
        self.slips.extend(holds(was, next, now_ms));
        self.slips.extend(was.and_then(|was| shrinkage(was, next)));
        if was.is_some_and(|was| sites(was).len() > 1) && sites(next).len() < 2 {
            self.slips.push(Slip::new("sites", "ranges would no longer be spread over sites"));
        }
        let known = was.map(weaknesses).unwrap_or_default();
        for Weakness { name, stops, reason } in
            weaknesses(next).into_iter().filter(|new| !known.contains(new))
        {
            match (stops, was) {
                (Stops::Always, _) | (Stops::AnAmendment, Some(_)) => {
                    self.slips.push(Slip::new(name, reason))
                }
                _ => self.warnings.push(reason.to_owned()),
            }
        }
    }

    pub fn show(&self) {
        self.consequences.iter().for_each(|consequence| say(format_args!("then {}", plain(consequence))));
        self.warnings.iter().for_each(|warning| say(format_args!("warning: {}", plain(warning))));
        self.slips.iter().for_each(|slip| say(format_args!("LIKELY SLIP: {}", plain(&slip.reason))));
    }
}

/// The serving members that are new, or whose `field` has changed.
fn changed<'a, T: PartialEq>(
    was: Option<&'a Charter>,
    next: &'a Charter,
    field: fn(&'a Member) -> T,
) -> impl Iterator<Item = &'a Member> {
    let before = move |id| was.and_then(|was| was.member(id)).map(field);
    next.serving().filter(move |&(id, member)| before(id) != Some(field(member))).map(|(_, member)| member)
}

fn weights(was: Option<&Charter>, next: &Charter) -> Vec<Slip> {
    let mut weights: Vec<_> = active(was.unwrap_or(next), Role::Node).map(|node| node.weight).collect();
    weights.sort_unstable();
    let usual = weights.get(weights.len() / 2).copied().unwrap_or(1);
    let is_far = |node: &&Member| node.weight.max(usual) > MAX_WEIGHT_RATIO * node.weight.min(usual);
    let nodes = changed(was, next, |member| member.weight).filter(|member| member.role == Role::Node);
    let slip = |Member { name, weight, .. }: &Member| {
        Slip::new("weight", format!("{name} has weight {weight}, where {usual} is usual"))
    };
    nodes.filter(is_far).map(slip).collect()
}

fn holds(was: Option<&Charter>, next: &Charter, now_ms: Millis) -> Vec<Slip> {
    let ends = changed(was, next, |member| member.maintenance_until_ms).map(|node| node.maintenance_until_ms);
    let left: BTreeSet<_> = ends.filter(|&end| end > 0).map(|end| end.saturating_sub(now_ms)).collect();
    let slip = |left_ms| match left_ms {
        0 => Slip::new("hold", "the hold would be over already, by this machine's clock"),
        _ => Slip::new(
            "hold",
            format!("the hold lasts {}, where up to a day is usual", Time::rounded(left_ms)),
        ),
    };
    left.into_iter().filter(|left_ms| !USUAL_HOLD_MS.contains(left_ms)).map(slip).collect()
}

fn shrinkage(was: &Charter, next: &Charter) -> Option<Slip> {
    let [before, after] = [was, next].map(|charter| active(charter, Role::Node).count());
    let reason = format!("only {after} of {before} nodes would be left to hold every copy");
    (2 * after < before).then(|| Slip::new("capacity", reason))
}

/// Something that would make one failure or one person count for too much.
#[derive(PartialEq)]
struct Weakness {
    name: &'static str,
    stops: Stops,
    reason: &'static str,
}

#[derive(PartialEq)]
enum Stops {
    Always,
    /// A small cluster may be founded that way on purpose.
    AnAmendment,
    Never,
}

fn weaknesses(charter: &Charter) -> Vec<Weakness> {
    let (needed, operators) = (usize::from(charter.operators_needed), charter.operators.len());
    let count = |role| charter.with_role(role).count();
    let alone = if operators > 1 { Stops::Always } else { Stops::AnAmendment };
    let approvers_share = racks(charter, Role::Approver).len() < count(Role::Approver);
    let is_short_of_racks = racks(charter, Role::Node).len() < charter.limits.copies.into();
    let sites = sites(charter);
    let has_sites = sites.len() > 1;
    // A process that names no site may be in any.
    let left_by_a_site = |role| {
        let placed: Vec<_> = charter.with_role(role).filter_map(|id| charter.site(id)).collect();
        placed.iter().map(|lost| placed.iter().filter(|site| *site != lost).count()).min().unwrap_or(0)
    };
    let weights = sites.values().min().zip(sites.values().max());
    let checks = [
        (
            sites.len() == 2,
            "sites",
            Stops::Always,
            "only two sites would hold copies, so the loss of either stops ranges, and can lose their last writes",
        ),
        (
            weights.is_some_and(|(least, most)| *most > MAX_SITE_RATIO * least),
            "uneven-sites",
            Stops::Always,
            "one site has under half the weight of another, but may have to hold as many copies",
        ),
        (
            has_sites && left_by_a_site(Role::Approver) < QUORUM,
            "approvers",
            Stops::AnAmendment,
            "the loss of one site could stop the approvers, and with them repairs and restarts; give each approver a \
             site of its own, the fourth one outside those of the nodes",
        ),
        (
            has_sites && left_by_a_site(Role::Coordinator) == 0,
            "coordinators",
            Stops::Never,
            "the loss of one site could leave no coordinator",
        ),
        (
            has_sites && left_by_a_site(Role::Router) == 0,
            "routers",
            Stops::Never,
            "the loss of one site could leave no router",
        ),
        (needed == 1, "operators", alone, "one operator alone can change anything"),
        (
            needed == operators,
            "operators",
            Stops::AnAmendment,
            "if one operator's key is lost, the charter can never change",
        ),
        (
            approvers_share,
            "approvers",
            Stops::AnAmendment,
            "two approvers share a rack, whose loss stops repair",
        ),
        (
            is_short_of_racks,
            "racks",
            Stops::Always,
            "there are fewer racks than copies, so copies share a rack",
        ),
        (
            count(Role::Router) == 0,
            "routers",
            Stops::Always,
            "there is no router, so no client can be served",
        ),
        (count(Role::Router) == 1, "routers", Stops::Never, "there is only one router"),
        (count(Role::Coordinator) == 1, "coordinators", Stops::Never, "there is no standby coordinator"),
    ];
    let found =
        |(applies, name, stops, reason): (bool, _, _, _)| applies.then_some(Weakness { name, stops, reason });
    checks.into_iter().filter_map(found).collect()
}
