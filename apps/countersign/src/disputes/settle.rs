//! Settlements: `countersign draft settle`, and their part in `review` and `submit`.
//!
//! A settlement holds data, so it goes straight to the ranges and not into the command log. Every copy checks
//! its signatures, and the leader reports it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countersign_types::charter::Endorsed;
use countersign_types::disk::Space;
use countersign_types::dispute::{
    Disclosure, Dispute, Inquiry, MAX_DISPUTES, MAX_SETTLEMENT_BYTES, Settlement, WITHDRAWN,
};
use countersign_types::keys::MAX_VALUE_BYTES;
use countersign_types::{Bytes, Charter, ProcessId, RangeId, Role, codec};
use serde_json::json;

use super::versions::{Held, Versions, id};
use super::{describe, spell};
use crate::inspect::nodes::Nodes;
use crate::inspect::{Access, Panel};
use crate::limits::*;
use crate::output::{note, say, say_json};
use crate::upkeep::selection::serving;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("ruling").required(true))]
pub struct Args {
    /// The disputes, by the ids that `disputes` prints
    #[arg(value_name = "ID", required_unless_present = "range", conflicts_with = "range")]
    ids: Vec<String>,
    /// Instead, every dispute of this range
    #[arg(long, value_name = "NUMBER")]
    range: Option<u32>,
    /// Keep the versions that this node holds
    #[arg(long, value_name = "NODE", group = "ruling")]
    keep: Option<String>,
    /// Or give clients' keys this value, if no version is right
    #[arg(long, value_name = "VALUE", group = "ruling", allow_hyphen_values = true)]
    set: Option<OsString>,
    /// Or delete clients' keys
    #[arg(long, group = "ruling")]
    delete: bool,
}

impl Args {
    pub fn draft(&self, access: &Access, panel: &Panel, charter: &Charter) -> Result<Settlement> {
        self.settlement(&Versions::gather(&mut Nodes::connect(access, panel)?)?, charter)
    }

    fn settlement(&self, Versions { disputes, unheard }: &Versions, charter: &Charter) -> Result<Settlement> {
        let is_chosen = |(dispute, held): &(&Dispute, &Held)| {
            self.ids.contains(&id(dispute)) || self.range.map(RangeId) == held.range()
        };
        let (chosen, left): (Vec<_>, Vec<_>) = disputes.iter().partition(is_chosen);
        for named in &self.ids {
            ensure!(
                chosen.iter().any(|(dispute, _)| id(dispute) == *named),
                "no open dispute has the id {named:?}; `countersign disputes` lists them"
            );
        }
        ensure!(!chosen.is_empty(), "that range has no open dispute; `countersign disputes` lists them");
        // Only a transaction's list of locks frees them, so one node's lock beside another's list could stay for good.
        let range_of_lock =
            |(dispute, held): &(&Dispute, &Held)| held.range().filter(|_| dispute.row.space == Space::Locks);
        let ranges = BTreeSet::from_iter(chosen.iter().filter_map(range_of_lock));
        let parted = left.iter().filter(|it| range_of_lock(it).is_some_and(|range| ranges.contains(&range)));
        let parted = Vec::from_iter(parted.filter(|(_, held)| !held.by.is_empty()).map(|(it, _)| id(it)));
        ensure!(
            parted.is_empty(),
            "the rows of a range's transactions depend on each other, so settle these with them: {}",
            parted.join(" ")
        );
        let rulings = chosen.into_iter().map(|(dispute, held)| {
            let is_lost = held.by.is_empty() && unheard.is_empty();
            Ok((dispute.clone(), self.ruling(dispute, held, is_lost, charter)?))
        });
        let settlement = Settlement { charter: charter.number, rulings: rulings.collect::<Result<_>>()? };
        ensure!(
            settlement.rulings.len() <= MAX_DISPUTES
                && codec::size(&settlement) + SIGNATURES_BYTES <= MAX_SETTLEMENT_BYTES,
            "one settlement holds at most {MAX_DISPUTES} rows and {} MiB; name fewer disputes",
            MAX_SETTLEMENT_BYTES >> 20
        );
        Ok(settlement)
    }

    /// The absence of one of the range's own rows says something too: that an id is unused, a key unchanged since a snapshot,
    /// or a transaction over. So such a row gets what some copy worked out, unless every version `is_lost`.
    fn ruling(
        &self,
        dispute: &Dispute,
        held: &Held,
        is_lost: bool,
        charter: &Charter,
    ) -> Result<Option<Bytes>> {
        let row = describe(&dispute.row);
        if let Some(name) = &self.keep {
            let version = held.by.get(&serving(charter, name)?).cloned();
            return version.with_context(|| {
                format!("{name} has shown no version of {row}; is it running, with a copy?")
            });
        }
        ensure!(
            dispute.row.space == Space::Data || (self.delete && is_lost),
            "--set and --delete are for clients' keys; use --keep for {row}. It can be deleted only once every node \
             answers, and none has a version"
        );
        let Some(value) = &self.set else { return Ok(None) };
        ensure!(value.len() <= MAX_VALUE_BYTES, "a value has at most {MAX_VALUE_BYTES} bytes");
        Ok(Some(Bytes::copy_from_slice(value.as_bytes())))
    }
}

/// What signers are shown. No value is cut short, since they vouch for all of it.
pub fn changes(settlement: &Settlement) -> impl Iterator<Item = String> {
    settlement.rulings.iter().map(|(dispute, value)| {
        let outcome = value.as_ref().map(|value| format!("holds \"{}\"", spell(dispute.row.space, value)));
        format!(
            "settle {}: {} {}",
            id(dispute),
            describe(&dispute.row),
            outcome.as_deref().unwrap_or("is deleted")
        )
    })
}

/// For a dispute that no node lists now. One node alone may only have lost its copy.
fn has_ended<'a>(had_it: impl Iterator<Item = &'a ProcessId>, unheard: &[ProcessId]) -> bool {
    unheard.is_empty() || had_it.filter(|node| !unheard.contains(node)).count() >= 2
}

/// It is done once each of its disputes has ended.
pub fn submit(
    settlement: &Endorsed<Settlement>,
    access: &Access,
    panel: &mut Panel,
    within: Duration,
    json: bool,
) -> Result<()> {
    // Ranges take it though the approvers are down, but the charter file may lack the nodes that have the disputes.
    let confirmed = panel.confirm_charters();
    let (mut nodes, deadline) = (Nodes::connect(access, panel)?, Instant::now() + within);
    let rulings = || settlement.value.rulings.iter().map(|(dispute, _)| dispute);
    let (mut had_it, mut refusal) = (BTreeMap::<&Dispute, BTreeSet<_>>::new(), None);
    let unheard = loop {
        let Versions { disputes, unheard } = Versions::gather(&mut nodes)?;
        let mut holders = BTreeSet::new();
        for (dispute, held) in rulings().filter_map(|dispute| Some((dispute, disputes.get(dispute)?))) {
            holders.extend(held.open_at.keys().copied());
            had_it.entry(dispute).or_default().extend(held.open_at.keys().copied());
        }
        if holders.is_empty() {
            break Vec::from_iter(unheard.into_keys());
        }
        let why = refusal.as_deref().unwrap_or("check that `countersign locate` shows a leader for its rows");
        ensure!(Instant::now() < deadline, "some copies have yet to take it, and still may: {why}");
        let answers =
            nodes.ask(holders.into_iter().map(|node| (node, Inquiry::Settle(settlement.clone()))).collect());
        ensure!(!answers.values().all(|it| it.as_ref().is_err_and(|why| why.contains(WITHDRAWN))), WITHDRAWN);
        refusal = answers.into_values().find_map(Result::err);
        std::thread::sleep(SEND_EVERY);
    };
    let was_open = !had_it.is_empty();
    let is_unsure = |it: &&Dispute| !has_ended(had_it.get(it).into_iter().flatten(), &unheard);
    let unsure = Vec::from_iter(rulings().filter(is_unsure).cloned());
    let asked =
        nodes.charter().with_role(Role::Node).filter(|node| !unsure.is_empty() && !unheard.contains(node));
    for (node, answer) in nodes.ask(asked.map(|node| (node, Inquiry::Ended(unsure.clone()))).collect()) {
        let Ok(Disclosure::Ended(ended)) = answer else { continue };
        rulings()
            .filter(|it| ended.contains(it))
            .for_each(|it| _ = had_it.entry(it).or_default().insert(node));
    }
    ensure!(
        rulings().all(|dispute| has_ended(had_it.get(dispute).into_iter().flatten(), &unheard)),
        "no node that answers has these disputes open, but {} did not answer; submit it again when they do",
        Vec::from_iter(unheard.iter().map(|&node| panel.charter().name(node))).join(" ")
    );
    confirmed
        .context("no node that was asked has these disputes open now, but they may not be today's nodes")?;
    if !was_open {
        note("these disputes had ended already, so nothing was changed");
    }
    if json {
        say_json(&json!({ "in_force": true, "changed": was_open }));
    } else {
        say("the disputes have ended");
    }
    Ok(())
}

#[test]
fn silence_is_not_the_end_of_a_dispute() {
    let [a, b, c] = [1, 2, 3].map(ProcessId);
    assert!(!has_ended([a].iter(), &[a, b]));
    assert!(!has_ended([a, b].iter(), &[b]));
    assert!(has_ended([a, b].iter(), &[c]));
    assert!(has_ended([].iter(), &[]));
}

#[cfg(test)]
mod tests {
    use countersign_types::dispute::Beginning;
    use countersign_types::wire::replica::Cursor;
    use countersign_types::{Limits, Member, PublicKey};

    use super::*;

    const NODE: ProcessId = ProcessId(0);

    /// Two rows of one range.
    fn disputed(space: Space, has_version: bool) -> Versions {
        let disputes = ["a", "b"].map(|key| {
            let (row, since) =
                (Cursor { space, key: key.into() }, Beginning::at(RangeId(1), Default::default()));
            let by = has_version.then(|| (NODE, Some("v".into()))).into_iter().collect();
            (Dispute { row, since }, Held { open_at: [(NODE, RangeId(1))].into(), by })
        });
        Versions { disputes: disputes.into(), ..Versions::default() }
    }

    /// Deletes the first so many rows, or keeps the node's versions.
    fn is_drafted(versions: &Versions, count: usize, delete: bool) -> bool {
        let members = vec![Member::new("n1".into(), Role::Node, PublicKey([1; 32]))];
        let charter = Charter::new(vec![PublicKey([2; 32])], 1, members, Limits::default());
        let ids = versions.disputes.keys().take(count).map(id).collect();
        let args = Args { ids, range: None, keep: (!delete).then(|| "n1".into()), set: None, delete };
        args.settlement(versions, &charter).is_ok()
    }

    #[test]
    fn a_ranges_own_rows_are_deleted_only_once_every_version_is_lost() {
        assert!(is_drafted(&disputed(Space::Data, true), 2, true));
        for space in [Space::Once, Space::Past, Space::Locks] {
            let unheard = [(ProcessId(1), "it is down".into())].into();
            assert!(!is_drafted(&disputed(space, true), 2, true), "{space:?}");
            assert!(!is_drafted(&Versions { unheard, ..disputed(space, false) }, 2, true), "{space:?}");
            assert!(
                is_drafted(&disputed(space, false), 2, true) && is_drafted(&disputed(space, true), 2, false)
            );
        }
    }

    #[test]
    fn the_rows_of_a_ranges_transactions_are_settled_together() {
        assert!(is_drafted(&disputed(Space::Data, true), 1, false));
        assert!(!is_drafted(&disputed(Space::Locks, true), 1, false));
    }
}
