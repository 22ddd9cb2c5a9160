//! Approvers that agree to every claim and deposit, and keep none. It takes three that lie, or that lose their disks.
//!
//! Tests put them in the real ones' place to reach the defences that lie behind those.

use countersign_types::Message;
use countersign_types::wire::health::{HealthMessage, Rivals};

use crate::cluster::Sent;

pub fn rubber_stamp(Sent { from, to, message }: &Sent) -> Option<Sent> {
    let Message::Health(message) = message else { return None };
    let answer = match message {
        HealthMessage::AskRivals => HealthMessage::Rivals(Box::default()),
        HealthMessage::Claims(claims) => {
            let read = Some((claims.start, claims.serial, claims.sent_ms + claims.lasts_ms));
            let granted = claims.peers.keys().copied().collect();
            HealthMessage::Rivals(Rivals { read, granted, ..Rivals::default() }.into())
        }
        HealthMessage::Deposit(parcels, _) => {
            HealthMessage::Deposited(parcels.iter().map(|it| it.value.id).collect())
        }
        _ => return None,
    };
    Some(Sent { from: (*to).into(), to: from.id, message: answer.into() })
}
