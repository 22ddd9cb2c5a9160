//! The one place that says what is switched on.
//!
//! Until operators sign an upgrade, this release sends, signs and stores only what the one before can read, so that the two
//! run side by side and a process can go back. Whatever it adds to that is a [`Feature`], and code asks [`Charter::has`].
//!
//! Processes learn of the signing at different moments. So ask before *making* a new kind of thing, and accept one whenever
//! it arrives. Where copies must compute alike, the log's entry says which meaning it has.
//!
//! Code that serves only a cluster that has not signed yet has a comment that begins `UNTIL-SIGNED:`, and the next release
//! deletes it. Code that replays old logs or opens old files stays, and has no such mark.

use super::{Charter, RulesVersion};

/// Something that the release before would misread or refuse. It is never encoded, so the order is free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// A charter may have [`Seventh`](super::Seventh) settings.
    SeventhSettings,

    /// Transactions have [`Op::IdsInAllTags`](crate::command::Op::IdsInAllTags), and leaders abort one that lacks it.
    /// They also log [`Decision::RunAndMarkSteps`](crate::wire::write::Decision::RunAndMarkSteps).
    IdsInAllTags,

    /// Leaders log [`Decision::RunAndPackLocks`](crate::wire::write::Decision::RunAndPackLocks).
    PackedLocks,

    /// A node's notebook may have lines for the node itself, which say how far a copy has spoken ahead of its disk.
    KeptWords,

    /// Voters sign [affidavits](crate::wire::history::Affidavit), and a term's opening carries them.
    Affidavits,

    /// Approvers log deposits, and may say that they hold some which are not synced yet.
    SyncedDeposits,

    /// A copy may ask for a [stream](crate::wire::image::ImageNote::Stream) of its image.
    StreamedImages,

    /// Nodes send the large pieces of images on second links, which they dial as guests.
    CarriedPieces,

    /// A router's threads share their links, whose frames then say which thread a message is from or for.
    SharedLinks,

    /// Routers reach cells through the routers that have addresses.
    Forwarders,

    /// Snapshots are made by [attempts](crate::attempt) that pause routers and no node.
    SnapshotEpochs,

    /// A merge draws a new window whenever the upper range can pay for one.
    MergesDraw,

    /// Leaders say [where a request's time has gone](crate::wire::client::Outcome::Spent), and routers tell approvers how long
    /// their clients [wait](crate::wire::waits).
    Timing,

    /// A restore sends its backup in [`Fill`](crate::restore::Fill)s.
    PackedRestores,

    /// A backup's parts are compressed.
    CompressedBackups,

    /// A background transaction's locks have a [manner](crate::transaction::Manner), and nodes say when one is wanted.
    YieldingLocks,

    /// Data folders are marked with this release's format, so that the one before refuses them.
    NewestFormat,

    /// Messages may hold what only the newest protocol has, so a peer of the one before is [cut off](crate::wire::Protocol::carries).
    NewestProtocol,

    /// A feeder may report that its archive is plain text.
    PlainArchiveAlert,

    /// The manifests of the feed's archive name the feeders' keys that have ended.
    EndedFeederKeys,

    /// A heartbeat's silences count from before the first probe, which approvers of the release before do not allow for.
    SilencesBeforeProbes,
}

impl RulesVersion {
    pub fn has(self, _: Feature) -> bool {
        // Every feature so far came with the same rules.
        self >= Self::V7
    }
}

impl Charter {
    /// Whether the feature is on while this charter is in force.
    pub fn has(&self, feature: Feature) -> bool {
        self.rules.has(feature)
    }
}
