//! How an entry spells its ticket and reply. A number and its floor are eight bytes each and lie close together, so
//! the floor is given by its distance.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::command::Reply;
use crate::sessions::Ticket;

/// The first two are encoded as the `Option` that earlier releases logged.
#[derive(Serialize, Deserialize)]
enum Spelling<R> {
    None,
    Whole(Ticket, R),
    Short { session: u64, number: u64, above_floor: u64, reply: R },
}

pub fn serialize<S: Serializer>(client: &Option<(Ticket, Reply)>, to: S) -> Result<S::Ok, S::Error> {
    let spelling =
        client.as_ref().map_or(Spelling::None, |&(Ticket { session, number, floor }, ref reply)| {
            Spelling::Short { session, number, above_floor: number.wrapping_sub(floor), reply }
        });
    spelling.serialize(to)
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<(Ticket, Reply)>, D::Error> {
    Ok(match Spelling::deserialize(from)? {
        Spelling::None => None,
        Spelling::Whole(ticket, reply) => Some((ticket, reply)),
        Spelling::Short { session, number, above_floor, reply } => {
            Some((Ticket { session, number, floor: number.wrapping_sub(above_floor) }, reply))
        }
    })
}
