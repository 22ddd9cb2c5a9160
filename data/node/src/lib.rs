//! The storage node: one Raft group per range, over one write-ahead log and one ordered store.
//!
//! A [`Node`] owns its copies, each a `Replica`, and a `Host` with all that they share: the disk, the
//! certified map, the health of other nodes and the outgoing batches. No copy has a timer. A copy with
//! unfinished business asks to be polled, and a change in any peer's health wakes the rest.
//!
//! | To follow | Read |
//! |---|---|
//! | A turn of the event loop | `node`, `route`, `post`, `upkeep` |
//! | What keeps a turn short | `work`, `backlog`, `background`, `walk` |
//! | A write | `serve`, `replica::write`, `replica::replicate`, `replica::follow`, `replica::apply` |
//! | A read | `serve`, `query`, `reads` |
//! | A failover | `heartbeat`, `peers`, `complaints`, `replica::election` |
//! | A move | `placement`, `rush`, `replica::moves`, `replica::consent`, `replica::vet`, `replica::leave`, `trash` |
//! | A copy of a range's data | `intake`, `pace`, `replica::snapshot`, `replica::install` |
//! | A split | `replica::growth`, `replica::moves`, `replica::life` |
//! | A restart | `record`, `checkpoint`, `boot`, `rollback`, `replica::recover` |
//! | A comparison of copies | `replica::inspect`, `replica::verdict`, `replica::vet` |
//! | A backup | `replica::export` |

mod background;
mod backlog;
mod boot;
mod checkpoint;
mod complaints;
mod copies;
mod heartbeat;
mod host;
mod intake;
mod node;
mod pace;
mod peers;
mod placement;
mod post;
mod query;
mod reads;
mod record;
mod replica;
mod rollback;
mod route;
mod rush;
mod serve;
mod slowness;
mod trash;
mod upkeep;
mod walk;
mod work;

pub use boot::{Disks, OpenError, Options};
pub use copies::CopyView;
pub use node::Node;

/// A hash map whose order does not vary between runs, for keys that no client chooses.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
