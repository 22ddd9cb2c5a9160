//! Other approvers' testimony that the rules cannot fault: a repeat, or the silence of a node that everyone hears.

use std::collections::{BTreeMap, VecDeque};

use countersign_chain::{Denial, Handled};
use countersign_rules::bounds::TESTIMONY_LIFETIME_MS;
use countersign_rules::{Entry, Map};
use countersign_types::report::{Kind, Report};
use countersign_types::{Hash, Now, ProcessId};

use crate::limits::REMEMBERED_TESTIMONIES;
use crate::watch::Watch;

/// What each approver has lately sent here itself. The log may have brought it sooner.
#[derive(Default)]
pub struct Hearing(BTreeMap<ProcessId, VecDeque<Hash>>);

impl Hearing {
    /// An honest approver sends each testimony once, and signs it again with a new time if it must.
    pub fn check_new(&mut self, from: ProcessId, encoded: &[u8]) -> Handled {
        let (earlier, hash) = (self.0.entry(from).or_default(), Hash::of("testimony", encoded));
        if earlier.contains(&hash) {
            return Err(Denial::of(Kind::LateStatement, from, "sent the same testimony twice"));
        }
        earlier.truncate(REMEMBERED_TESTIMONIES - 1);
        earlier.push_front(hash);
        Ok(())
    }
}

/// Testimony rests on most nodes' word, and is no older than its lifetime. It is logged all the same, since its signer
/// may hear other nodes than this approver does.
pub fn dispute(now: Now, entry: &Entry, watch: &Watch, map: &Map) -> Option<Report> {
    let Entry::Testimony(signed) = entry else { return None };
    let mut nodes = signed.value.silent.iter().map(|life| life.node);
    let node = map.charter().name(nodes.find(|&id| watch.is_heard_by_all(now, id, TESTIMONY_LIFETIME_MS))?);
    let detail = format!("testified that {node} is silent, though it is heard here and no node misses it");
    Some(Report::observed(Kind::TestimonyDisputed, signed.signer, None, detail))
}
