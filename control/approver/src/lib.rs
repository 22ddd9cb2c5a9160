//! The approver: gathers evidence, orders the command log with three others, stores it and serves it.
//!
//! A coordinator's batch takes this path:
//!
//! ```text
//! batches ──> pool ──> voting (ballot_box, consensus) ──> the log ──> outcomes ──> alerts
//!    └─> if no block takes it, it is judged alone ──────────────────────┘
//! ```
//!
//! A death takes another: heartbeats reach `watch`, `testimony` signs what it shows, and once three approvers'
//! testimony is in the log a coordinator may declare the death. `neglect` times the coordinator from there.
//!
//! Writes beside a node that is out wait for `claims` and the `depot`. So those are served by the `desk`, on a loop that has
//! the links and passes all else on by `post`.
//!
//! Each job owns its state, and `approver` connects them. `quota` bounds what a sender may cost, and `budget` what
//! it may add to the log. Storing, serving and cross-checking blocks is the work of the embedded
//! [`ChainClient`](countersign_chain::ChainClient), as in every other role.

mod alerts;
mod approver;
mod ballot_box;
mod batches;
mod budget;
mod claims;
mod clock;
pub mod consensus;
mod decisions;
mod depot;
mod depot_log;
mod desk;
mod destinations;
mod draw;
mod hearing;
mod intake;
mod limits;
mod neglect;
mod office;
mod outcomes;
mod past_votes;
mod pool;
mod post;
mod quota;
mod receipts;
mod recovering;
mod rolls;
mod routers;
mod starts;
mod statements;
mod status;
mod symptoms;
mod testimony;
mod voting;
mod watch;

pub use approver::Approver;
pub use desk::Desk;
pub use office::Office;
pub use post::{Errand, News};
