//! Whose a folder from 0.1.0 or 0.2.0 is, by what it holds. The names and layouts here are those releases', and
//! stay as they are whatever the roles write later.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::block::{Header, Vote};
use countersign_types::disk::Lsn;
use countersign_types::folder::{DataFolder, Part, Stamp};
use countersign_types::order::Shape;
use countersign_types::wire::health::DiskMark;
use countersign_types::wire::raft::{Entry, Index, Term};
use countersign_types::wire::replica::{Action, ShortSummary, Summary};
use countersign_types::{Bytes, CopyId, ProcessId, RangeId, Role, Signed, codec};
use serde::de::DeserializeOwned;

use super::ClaimError;
use crate::{CertificateError, CheckpointError, Ledger, Lineage, Start};

/// The first fields of a record.
fn prefix<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    codec::decode_prefix(bytes, usize::MAX).ok()
}

/// A copy as a node's last checkpoint has it.
struct SavedCopy {
    copy: CopyId,
    summary: Summary,
    tail: Vec<(Term, Action)>,
}

fn saved_copies(folder: &dyn DataFolder) -> Vec<SavedCopy> {
    const TOMBSTONE: u8 = 1;
    let live = folder
        .meta()
        .into_iter()
        .filter(|(key, value)| key.starts_with(b"r") && value.first() != Some(&TOMBSTONE));
    type Head = (u8, CopyId, Term, u8, bool, Index, Index, ShortSummary);
    let decode = |(_, value): (_, Bytes)| {
        let (_, copy, .., summary) = prefix::<Head>(&value)?;
        // A copy shows whose it is even if its entries cannot be read.
        Some(SavedCopy {
            copy,
            summary: summary.into(),
            tail: prefix::<(Head, _)>(&value).map_or(Vec::new(), |(_, tail)| tail),
        })
    };
    live.filter_map(decode).collect()
}

pub(super) fn examine(folder: &dyn DataFolder, start: &Start, unstamped: &[Part]) -> Result<(), ClaimError> {
    let (role, ledger) = (start.role(), saved_ledger(folder, start)?);
    let first_block: Option<Header> = folder.first_record("log").and_then(|block| prefix(&block));
    let marks: BTreeMap<ProcessId, Signed<DiskMark>> = read(folder, "marks");
    let votes: Vec<Signed<Vote>> = read(folder, "votes");
    if let Some(header) = first_block.as_ref().filter(|header| header.cluster != start.identity.cluster) {
        return Err(ClaimError::OtherCluster { found: Some(header.cluster), own: start.identity.cluster });
    }
    let is_approvers = first_block.is_some() || !marks.is_empty() || !votes.is_empty();
    if is_approvers && role != Some(Role::Approver) {
        return Err(start.other_member("an approver"));
    }
    // An approver of today's has a log too, and may have lost its stamps.
    if role == Some(Role::Approver) && unstamped.contains(&Part::Wal) && !unstamped.contains(&Part::Store) {
        if !is_approvers {
            return Err(ClaimError::Unproven("its write-ahead log may be a storage node's"));
        }
    } else if unstamped != [Part::Files] && role != Some(Role::Node) {
        return Err(start.other_member("a storage node"));
    }

    let (cluster, charter) = (&start.identity.cluster, &start.charter);
    let names_cluster = ledger.is_some()
        || first_block.is_some()
        || marks.values().any(|mark| mark.is_authentic(cluster, charter))
        || votes.iter().any(|vote| vote.is_authentic(cluster, charter));
    if role == Some(Role::Node) {
        examine_copies(folder, start, ledger)?;
        if matches!(folder.stamp_on(Part::Files)?, Stamp::Of(_)) {
            return Err(ClaimError::Unproven("its files are newer than its log or its store"));
        }
    }
    // Any approver's log is as good as another's, but it must not take up a round without its own votes.
    if !votes.is_empty() && votes.iter().all(|vote| vote.signer != start.identity.id) {
        return Err(ClaimError::Unproven("none of its votes is this approver's"));
    }
    // All else that these releases kept is checked when it is read, or is only a report.
    let can_mislead = role == Some(Role::Node) || is_approvers || folder.file("halt").is_some();
    if can_mislead && !names_cluster {
        return Err(ClaimError::Unproven("nothing in it names a cluster"));
    }
    Ok(())
}

fn read<T: DeserializeOwned + Default>(folder: &dyn DataFolder, name: &str) -> T {
    folder.file(name).and_then(|bytes| prefix(&bytes)).unwrap_or_default()
}

/// Every role saves one soon after the log's first command, and in an idle cluster after some hours.
fn saved_ledger(folder: &dyn DataFolder, start: &Start) -> Result<Option<Ledger>, ClaimError> {
    let Some(bytes) = folder.file("ledger") else { return Ok(None) };
    match Ledger::from_saved(&Lineage::new(&start.genesis), &bytes) {
        Err(CheckpointError::Uncertified(CertificateError::OtherCluster) | CheckpointError::Charters(_)) => {
            Err(ClaimError::OtherCluster { found: None, own: start.identity.cluster })
        }
        opened => Ok(opened.ok()),
    }
}

/// A range never reuses a copy's id, so each copy names the node that it was made for.
fn examine_copies(folder: &dyn DataFolder, start: &Start, ledger: Option<Ledger>) -> Result<(), ClaimError> {
    let Some(ledger) = ledger.or_else(|| Ledger::genesis(&start.genesis).ok()) else { return Ok(()) };
    let (map, copies, me) = (ledger.map(), saved_copies(folder), start.identity.id);
    let is_foreign = |shape: &Shape| {
        let known = map.shape(shape.range);
        shape.version == 0
            && !map.is_replaced(shape.range)
            && known.is_none_or(|known| known.version == 0 && known != *shape)
    };
    if copies.iter().any(|saved| is_foreign(&saved.summary.shape)) {
        return Err(ClaimError::OtherCluster { found: None, own: start.identity.cluster });
    }
    let seats =
        copies.iter().filter_map(|saved| saved.summary.shape.members().find(|seat| seat.copy == saved.copy));
    let nodes: BTreeSet<_> = seats.map(|seat| seat.node).collect();
    if let Some(&other) = nodes.iter().find(|&&node| node != me) {
        return Err(start.other_member(start.charter.name(other)));
    }
    // A new copy names no node until it has applied the step that added it.
    if nodes.is_empty() && !(copies.is_empty() && map.ranges_on(me).is_empty()) {
        return Err(ClaimError::Unproven("it holds none of this node's copies"));
    }
    Ok(())
}

/// For each range in a node's folder: how many copies make a majority, and the routers' sessions that wrote to it.
pub struct Histories(BTreeMap<RangeId, (usize, BTreeSet<u64>)>);

pub fn histories(folder: &dyn DataFolder) -> Histories {
    let writers = |entries: Vec<(Term, Action)>| {
        entries.into_iter().filter_map(|(_, action)| match action {
            Action::Write(written) | Action::Run(written, _) => {
                written.client.as_ref().map(|(ticket, _)| ticket.session)
            }
            Action::Sealed(logged) => logged.write.open().ok().map(|sealed| sealed.session),
            _ => None,
        })
    };
    let mut ranges: BTreeMap<_, (_, BTreeSet<_>)> = BTreeMap::new();
    for SavedCopy { summary, tail, .. } in saved_copies(folder) {
        let sessions = summary.sessions.ids().chain(writers(tail)).collect();
        ranges.insert(summary.shape.range, (summary.shape.voters.len() / 2 + 1, sessions));
    }
    let node = folder.meta().into_iter().find(|(key, _)| key == "node");
    let replay_from: Lsn = node.and_then(|(_, saved)| prefix(&saved)).unwrap_or_default();
    folder.visit_wal(replay_from, &mut |record| {
        // A folder of a later release is read too, since it may have lost its stamps.
        const UNSEALED: u8 = 0;
        const SEALED: u8 = 3;
        type Head = (u8, RangeId, CopyId, Term, Index, Index);
        let Some((layout, range, ..)) = prefix::<Head>(record) else { return };
        let open = |entry: &Entry| Some((entry.term, Action::from_payload(&entry.payload).ok()?));
        let entries = match layout {
            UNSEALED => prefix::<(Head, _)>(record).map(|(_, entries)| entries),
            SEALED => {
                prefix::<(Head, Vec<Entry>)>(record).map(|(_, all)| all.iter().filter_map(open).collect())
            }
            _ => None,
        };
        if let (Some((_, sessions)), Some(entries)) = (ranges.get_mut(&range), entries) {
            sessions.extend(writers(entries));
        }
    });
    Histories(ranges)
}

/// Whether these nodes' folders all come from one cluster. Nothing in a young one's names it, but a session is a
/// random number of 64 bits that only the copies of one cluster have in common.
pub fn vouch_for_each_other(nodes: &[Histories]) -> bool {
    nodes.iter().all(|Histories(own)| {
        let has_majority = |range, needed, agrees: &dyn Fn(&BTreeSet<u64>) -> bool| {
            nodes.iter().filter_map(|other| other.0.get(range)).filter(|(_, theirs)| agrees(theirs)).count()
                >= needed
        };
        let mut ranges = own.iter();
        ranges
            .clone()
            .any(|(range, (needed, ours))| has_majority(range, *needed, &|theirs| !theirs.is_disjoint(ours)))
            || ranges.all(|(range, (needed, ours))| {
                ours.is_empty() && has_majority(range, *needed, &BTreeSet::is_empty)
            })
    })
}
