//! Which nodes are there, and how well this one is. Liveness is kept for each pair of nodes, never for a range.
//!
//! Events go in: ticks, answers, closed links, and what routers and approvers say. Verdicts come out. Nothing here knows of a
//! range, a log or a disk.
//!
//! | Verdict | Given by | Resting on |
//! |---|---|---|
//! | A peer is heard, expected back or silent, and how far timeouts stretch | [`Peers`] | Pings, and the [`Scale`] |
//! | A peer is out, so that no range waits for it | [`alone::Alone`] | Routers' leases, and [`claims`] at the approvers |
//! | This node declines to lead, or asks not to be waited for | [`Condition`] | Its [`cost`] beside its peers' |
//! | This node may have been retired | [`touch::Touch`] | Who has answered lately |

pub mod alone;
pub mod claims;
mod condition;
pub mod cost;
mod lessees;
pub mod limits;
mod peers;
mod relapses;
mod scale;
mod suspects;
mod tail;
pub mod touch;
pub mod uncollected;

pub use condition::Condition;
pub use peers::Peers;
pub use scale::Scale;
pub use suspects::Suspects;
