//! Whether a rebuild, or a restore of some keys only, may undo one side of a transaction across tags.
//!
//! Nothing records which keys a finished transaction tied together. But each range notes whether one has ever written to
//! it, so operators of a cluster that runs none are not asked to confirm anything.

use anyhow::Result;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Message, ProcessId};

use super::nodes::Nodes;
use super::{Access, Panel};
use crate::slips::Slip;

/// The slip `torn`, unless these nodes say that no transaction has written to them. A node that lies can only cause a
/// needless question, since other nodes have copies of its ranges.
pub fn slip(
    access: &Access,
    panel: &Panel,
    live: impl Iterator<Item = ProcessId>,
    reason: &str,
) -> Result<Option<Slip>> {
    let questions = live.map(|node| (node, HealthMessage::AskTransacted.into())).collect();
    let answers =
        Nodes::with_key(&access.key_path()?, panel)?.exchange(questions, |_, message| match message {
            Message::Health(HealthMessage::Transacted(has_transacted)) => Some(Ok(has_transacted)),
            _ => None,
        });
    let is_safe = answers.into_values().flatten().max() == Some(false);
    Ok((!is_safe).then(|| torn(reason)))
}

pub fn torn(reason: &str) -> Slip {
    Slip::new("torn", reason)
}
