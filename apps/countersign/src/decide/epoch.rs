//! Drafting, checking and announcing an epoch.
//!
//! The block that it goes on from may be far behind the nodes: its approver was down, or the log went on while operators
//! signed. So `draft` and `submit` both ask the nodes. The epoch keeps the amendments that they hold, and leaves room for
//! the range ids that they know. The cluster bears the loss of their orders, but operators must mean it.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use countersign_chain::{Ledger, Lineage};
use countersign_rules::bounds::{IDS_SKIPPED_PER_NUMBER, MAX_IDS_SKIPPED};
use countersign_rules::{check_succession, first_id_after_epoch};
use countersign_types::block::{Epoch, Succession};
use countersign_types::charter::Endorsed;
use countersign_types::{Charter, ProcessId, Role, RulesVersion, Standing};

use super::amend::{admit, set_standing};
use super::diff;
use super::proposal::Proposal;
use crate::inspect::Panel;
use crate::output::note;
use crate::setup::limits::Time;
use crate::setup::slips::Slip;
use crate::upkeep::selection::serving;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The approvers to retire
    #[arg(long, value_name = "NAME", num_args = 1..)]
    retire: Vec<String>,
    /// The entries that `enrol` printed for their successors
    #[arg(long, value_name = "FILE", num_args = 1..)]
    add: Vec<PathBuf>,
    /// Keep this approver's branch of the log [default: the longest]
    #[arg(long, value_name = "NAME")]
    pub branch: Option<String>,
    /// The time in which to sign and submit it. Until then, whoever holds the signed file can put it in force
    #[arg(long, value_name = "TIME", default_value = "1h")]
    lapses_after: Time,
}

/// Also returns what operators must confirm.
pub fn draft(args: &Args, panel: &mut Panel, base: &Ledger) -> Result<(Proposal, Vec<Slip>)> {
    let longest = args.branch.as_ref().and_then(|_| panel.ledger().ok());
    let beyond = Beyond::survey(panel, base, Vec::from_iter(longest));
    let epoch = beyond.draft(args, base)?;
    let slips = beyond.check(panel, base, &epoch.charter)?;
    if args.branch.is_none() {
        check_longest(panel, base, &epoch.charter)?;
    }
    Ok((Proposal::of_epoch(base, &beyond.charters, epoch), slips))
}

/// Fails if an approver that stays has blocks which no other confirms. Only operators can say whether to keep them.
fn check_longest(panel: &mut Panel, base: &Ledger, next: &Charter) -> Result<()> {
    let (heights, mut confirmed) = (panel.heights()?, base.clone());
    panel.catch_up(&mut confirmed)?;
    for (approver, height) in heights.into_iter().filter(|&(id, _)| next.role(id).is_some()) {
        let (name, reached) = (next.name(approver), confirmed.head().height);
        ensure!(
            height <= reached,
            "{name} says that its log has reached block {height}, but no other approver confirms any beyond {reached}; \
             name the approver whose log to keep, as with `--branch {name}`"
        );
    }
    Ok(())
}

/// What is known of the log beyond the block that an epoch goes on from.
pub struct Beyond {
    ledgers: Vec<Ledger>,
    /// The charters up to that block, and the most that follow from them.
    charters: Lineage,
    /// The newest charters of other branches.
    rivals: Vec<Charter>,
    /// Unless most nodes have answered.
    unchecked: Option<Slip>,
}

impl Beyond {
    /// `ledgers` are any that approvers have given.
    pub fn survey(panel: &mut Panel, base: &Ledger, mut ledgers: Vec<Ledger>) -> Self {
        let (of_nodes, answers) = panel.nodes_ledgers(base.head());
        let nodes = panel.charter().with_role(Role::Node).count();
        let heard = format!("only {answers} of {nodes} nodes said how far their logs go");
        if answers < nodes {
            note(format_args!("{heard}"));
        }
        let reason = format!(
            "{heard}, so the epoch may undo amendments that only the others know, such as a revoked key. Start the \
             nodes, or use the newest charter file"
        );
        let unchecked = (2 * answers <= nodes).then(|| Slip::new("silent", reason));
        ledgers.extend(of_nodes);
        let mut lineages: Vec<_> =
            ledgers.iter().map(Ledger::lineage).chain([&panel.charters().lineage]).collect();
        lineages.sort_by_key(|lineage| std::cmp::Reverse(lineage.newest().number));
        let mut charters = base.lineage().clone();
        for lineage in &lineages {
            if lineage.holds(charters.newest()) {
                // It stops at any that does not follow, which then counts as a rival.
                _ = charters.admit_newer(&lineage.revisions());
            }
        }
        let is_rival = |it: &&Charter| !charters.holds(it) && !charters.is_superseded(it.number);
        let rivals = lineages.iter().map(|lineage| lineage.newest()).filter(is_rival).cloned().collect();
        Self { ledgers, charters, rivals, unchecked }
    }

    fn highest_number(&self) -> u32 {
        self.rivals.iter().map(|it| it.number).fold(self.charters.newest().number, u32::max)
    }

    fn next_range_id(&self) -> u32 {
        self.ledgers.iter().map(|ledger| ledger.map().next_range_id().0).max().unwrap_or(0)
    }

    fn draft(
        &self,
        Args { retire, add, lapses_after: Time(life_ms), .. }: &Args,
        base: &Ledger,
    ) -> Result<Epoch> {
        let (was, logged) = (self.charters.newest(), base.map().charter());
        // Old rules do not catch up with a discarded branch. Newer ones than any branch has had could stop a running program.
        let rules = self.rivals.iter().chain([was]).map(|it| it.rules).fold(RulesVersion::SHARED, Ord::max);
        let mut next = Charter { number: self.highest_number() + 1, rules, ..was.successor() };
        next.lapses_ms = Some(countersign_net::now().unix_ms.saturating_add(*life_ms));
        next.purgers =
            was.serving().map(|(id, _)| id).filter(|&id| was.may_purge(id)).chain(next.purgers).collect();
        let named = |name: &String| serving(was, name).or_else(|_| serving(logged, name));
        set_standing(&mut next, &retire.iter().map(named).collect::<Result<Vec<_>>>()?, Standing::Retired);
        admit(&mut next, add)?;
        next.follow_cells(was);
        // The other branch may go on while operators sign.
        let wanted =
            self.next_range_id().saturating_sub(base.map().next_range_id().0) + IDS_SKIPPED_PER_NUMBER / 2;
        next.number =
            next.number.max(logged.number + wanted.min(MAX_IDS_SKIPPED).div_ceil(IDS_SKIPPED_PER_NUMBER));
        Ok(Epoch { parent: base.head(), charter: next })
    }

    /// As [`Self::check`], for an epoch that has been signed since.
    pub fn check_again(
        &self,
        panel: &mut Panel,
        base: &Ledger,
        epoch: &Endorsed<Epoch>,
    ) -> Result<Vec<Slip>> {
        ensure!(
            !epoch.value.charter.has_lapsed(countersign_net::now().unix_ms),
            "this epoch has lapsed, or is from an earlier release and has no date; draft it again, with a longer \
             --lapses-after if operators need more time to sign"
        );
        let mut slips = self.check(panel, base, &epoch.value.charter)?;
        slips.extend(undone(self.charters.newest(), &epoch.value.charter));
        Ok(slips)
    }

    /// What operators must confirm, beyond what each signer's review finds. Fails if the log could not go on.
    fn check(&self, panel: &mut Panel, base: &Ledger, next: &Charter) -> Result<Vec<Slip>> {
        let (map, highest) = (base.map(), self.highest_number());
        let has_the_log = |(id, height): (_, u64)| next.role(id).is_some() && height >= base.head().height;
        ensure!(
            panel.heights()?.into_iter().any(has_the_log),
            "the new approvers need the log, and no approver that stays has answered with it; keep one, even if its key \
             is stolen, and `draft replace` it once the others run"
        );
        ensure!(
            next.number > highest,
            "a charter {highest} has come into force since this epoch was drafted as charter {}; draft it again",
            next.number
        );
        self.check_keeps_nodes(next)?;
        let mut slips = Vec::from_iter(self.rivals.iter().filter_map(|rival| undone(rival, next)));
        slips.extend(self.unchecked.clone());
        let changes = |ledger: &Ledger| {
            let is_new = |order: &&_| {
                map.orders().all(|own| own != *order) && ledger.head().height > base.head().height
            };
            (
                map.lacks(ledger.map()).count() + ledger.map().orders().filter(is_new).count(),
                ledger.head().height,
            )
        };
        if let Some((count @ 1.., height)) = self.ledgers.iter().map(changes).max() {
            let reason = format!(
                "the epoch goes on from block {}, but the log has reached block {height}, and {count} ranges have split, \
                 merged, moved or been ordered to since. The map will catch up with them, and until then their keys may \
                 not be served. If an approver has those blocks, draft the epoch on its log instead",
                base.head().height
            );
            slips.push(Slip::new("discard", reason));
        }
        if self.next_range_id() > first_id_after_epoch(map, next).0 {
            let reason =
                "the discarded blocks give out more range ids than the epoch leaves them; draft it again";
            slips.push(Slip::new("range-ids", reason));
        }
        Ok(slips)
    }

    /// A retired node that is only cut off goes on serving for a while, beside any range that operators rebuild without
    /// it. An amendment therefore retires a node only once it is dead or empty, and `submit` waits out the rest. An epoch
    /// can know neither, since its block may be old, and no wait would help: the node may be cut off at the last moment.
    fn check_keeps_nodes(&self, next: &Charter) -> Result<()> {
        let was = self.charters.newest();
        for node in was.with_role(Role::Node).filter(|&node| next.role(node).is_none()) {
            ensure!(
                self.rivals.iter().any(|rival| rival.member(node) == next.member(node)),
                "an epoch cannot retire the node {}, which may still be serving; draft it without that, and use `draft \
                 retire` or `draft rebuild` once the new approvers run",
                was.name(node)
            );
        }
        Ok(())
    }

    /// Has approvers take the epoch together with the amendments that they lack, whose operators have signed it, and which
    /// the nodes' logs still name.
    pub fn hand_over_charters(
        &self,
        panel: &mut Panel,
        base: &Ledger,
        epoch: &Endorsed<Epoch>,
    ) -> Result<()> {
        if self.charters.newest().number > base.map().charter().number {
            let mut charters = self.charters.clone();
            charters.admit(Succession::Epoch(epoch.clone()))?;
            panel.show_charters(&charters, base.map().charter().number);
        }
        Ok(())
    }

    /// Once the epoch has been taken, the charter file gets the charters that lead to it, in place of any from the other side
    /// of a fork. It keeps those if only their operators signed the epoch.
    pub fn drop_rivals(mut self, panel: &mut Panel, epoch: &Endorsed<Epoch>) {
        if self.charters.admit(Succession::Epoch(epoch.clone())).is_ok() {
            panel.correct_earlier_charters(self.charters);
        }
    }
}

/// What an epoch would undo of a charter that has been in force. It should only replace approvers, add members and raise
/// the rules.
pub fn undone(was: &Charter, next: &Charter) -> Option<Slip> {
    let mut kept = Charter { number: was.number, rules: was.rules, follows: was.follows, ..next.clone() };
    (kept.lapses_ms, kept.recent) = (was.lapses_ms, was.recent.clone());
    if was.rules < RulesVersion::V3 {
        kept.purgers.clear();
    }
    (was.members.len()..next.members.len()).for_each(|new| kept.set_site(ProcessId(new as u16), None));
    kept.members.truncate(was.members.len());
    kept.follow_cells(was);
    for (member, before) in
        kept.members.iter_mut().zip(&was.members).filter(|(it, _)| it.role == Role::Approver)
    {
        member.standing = before.standing;
    }
    let changes = match check_succession(was, next) {
        Err(error) => error.to_string(),
        Ok(()) if kept != *was => diff::between(was, &kept)[1..].join("; "),
        Ok(()) => return None,
    };
    Some(Slip::new("undo", format!("the epoch does not keep all of charter {}: {changes}", was.number)))
}

#[test]
fn a_new_approvers_site_undoes_nothing_but_an_old_members_does() {
    let mut was = countersign_testbed::genesis(6, 6, 1).charter;
    countersign_testbed::give_sites(&mut was, 3);
    let (mut next, new) = (was.successor(), ProcessId(was.members.len() as u16));
    let old = was.with_role(Role::Approver).next().unwrap();
    next.members.push(countersign_testbed::member("new".into(), Role::Approver, "new".into()));
    next.members[usize::from(old.0)].standing = Standing::Retired;
    next.set_site(new, Some("s1"));
    assert_eq!(undone(&was, &next).map(|slip| slip.reason), None);
    next.set_site(old, Some("elsewhere"));
    assert!(undone(&was, &next).is_some());
}
