//! The storage node: one Raft group per range, over one write-ahead log and one ordered store.
//!
//! Each module uses only those in its own row or below, and no two use each other.
//!
//! | Layer | Modules |
//! |---|---|
//! | The turn of the event loop | `boot`, `node`, `alterations` |
//! | Taking inputs to copies | `serve`, `plain_reads`, `transactions`, `feed`, `inbox`, `inquiries`, `strays`, `placement`, `rebuild`, `merged`, `statements`, `outlines`, `upkeep`, `fitness`, `restart` |
//! | Calling a copy, and doing what it returns | `executor`, `replicas` |
//! | One copy | `replica` |
//! | A copy's jobs, which each own their state | `range`, `membership`, `leadership`, `transfer`, `scrub`, `split`, `merge`, `gauge`, `trust`, `acts` |
//! | What a job reads, and what it returns | `env`, `action` |
//! | What all copies share | `storage`, `liveness`, `work`, `attempts`, `cuts`, `beats`, `memory`, `burden`, `unread`, `outgoing`, `partners`, `permit`, `presence`, `limits` |
//!
//! `docs/internals/tour.md` follows a write, a read and a move through them.

mod action;
mod acts;
#[cfg(feature = "alterations")]
mod alterations;
mod attempts;
mod beats;
mod boot;
mod burden;
mod cuts;
mod env;
mod executor;
mod feed;
mod fitness;
mod gauge;
mod inbox;
mod inquiries;
mod leadership;
mod limits;
mod liveness;
mod membership;
mod memory;
mod merge;
mod merged;
mod node;
mod outgoing;
mod outlines;
mod partners;
mod permit;
mod placement;
mod plain_reads;
mod presence;
mod range;
mod rebuild;
mod replica;
mod replicas;
mod restart;
mod scrub;
mod serve;
mod split;
mod statements;
mod storage;
mod strays;
mod transactions;
mod transfer;
mod trust;
mod unread;
mod upkeep;
mod work;

#[cfg(feature = "alterations")]
pub use alterations::pretend_sizes;
pub use boot::{Disks, OpenError};
pub use limits::{Options, PINNED_LOG_FACTOR, REVIVED_WITHIN_MS};
pub use node::Node;
pub use node::stop::Stopping;
pub use node::view::CopyView;
pub use range::payload::claim;
#[cfg(feature = "alterations")]
pub use transfer::agreement;
