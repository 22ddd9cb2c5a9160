//! What nodes report of unfinished restores, open snapshots and the change feed.

use std::time::Duration;

use countersign_types::Millis;
use countersign_types::snapshot::{self, Listed};
use countersign_types::status::NodeState;
use countersign_types::wire::health::NodeStats;

use super::{Needed, Overview};
use crate::output::date;

impl Overview {
    fn heard(&self) -> impl Iterator<Item = &NodeStats> {
        let nodes =
            self.nodes.iter().filter(|node| matches!(node.state, NodeState::Live | NodeState::Draining));
        nodes.map(|node| &node.stats)
    }

    /// The ranges in which a restore has closed some keys.
    pub fn restoring(&self) -> u64 {
        self.heard().map(|stats| u64::from(stats.restoring)).sum()
    }

    /// The middle of what nodes say, since one that has just started knows of no lag. `None` while the feed is off.
    pub fn feed_lag_ms(&self) -> Option<Millis> {
        let mut lags: Vec<_> = self.heard().map(|stats| stats.feed_lag_ms).collect();
        lags.sort_unstable();
        *lags.get(lags.len() / 2)?
    }

    /// In a standby, the time before which it has all of the other cluster's writes.
    pub fn followed_ms(&self) -> Option<Millis> {
        self.heard().filter_map(|stats| stats.followed_ms).min()
    }

    /// What nodes last said of that, for when none is left. One approver's word that it was a standby is enough, since
    /// a lie can only cause a needless question.
    pub fn was_standby(&self) -> Option<bool> {
        let said = Vec::from_iter(self.approvers.iter().filter_map(|it| it.heard_of_standby));
        let is_denied = said.len() >= Needed::among(self.approvers.len()).0;
        said.into_iter().max().filter(|&was| was || is_denied)
    }

    /// Whether the approvers could tell that it was a standby if every copy were lost now. A liar cannot hold this up.
    pub fn knows_standby(&self) -> bool {
        let unaware = self.approvers.iter().filter(|it| it.heard_of_standby != Some(true));
        unaware.count() < Needed::among(self.approvers.len()).0
    }

    pub fn snapshots(&self) -> Vec<Listed> {
        snapshot::gather(self.heard().flat_map(|stats| stats.snapshots.iter().copied()))
    }

    /// Those that no one seems to be using: a stopped backup's, and all of a kind of which there can be no more.
    pub fn left_snapshots(&self) -> Vec<String> {
        let open = self.snapshots();
        let alike =
            |it: &Listed| open.iter().filter(|other| other.id.is_backups() == it.id.is_backups()).count();
        open.iter().filter(|it| it.is_abandoned() || alike(it) >= snapshot::MAX_OPEN).map(describe).collect()
    }

    /// Each line that `status` shows, with its label.
    pub fn backup_lines(&self) -> Vec<(&'static str, String)> {
        let ranges = self.restoring();
        let restore =
            (ranges > 0).then(|| format!("unfinished in {ranges} ranges, whose keys clients are refused"));
        let snapshots = self.snapshots().into_iter().map(|it| ("snapshot", describe(&it)));
        let feed =
            self.feed_lag_ms().map(|ms| ("feed", format!("last archived {:.1} s ago", ms as f64 / 1e3)));
        let standby =
            self.followed_ms().map(|ms| ("STANDBY", format!("has the writes from before {}", date(ms))));
        restore
            .map(|text| ("RESTORE", text))
            .into_iter()
            .chain(snapshots)
            .chain(feed)
            .chain(standby)
            .collect()
    }
}

fn describe(listed: &Listed) -> String {
    let owner = match listed.id.is_backups() {
        true if listed.is_abandoned() => "a backup that has stopped",
        true => "a backup",
        false => "a client",
    };
    let [age, left] =
        [listed.age_ms, listed.left_ms].map(|ms| humantime::format_duration(Duration::from_secs(ms / 1_000)));
    format!("{} of {owner}, {age} old, with {left} left", listed.id)
}
