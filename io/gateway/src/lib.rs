//! The sockets on which a router serves RESP clients.
//!
//! Identical threads each join three things: client connections, each with a RESP session; the router's logic; and
//! a seat at the links to the nodes. The [`Gateway`] gives them their clients, and follows the command log for them.
//!
//! | Module | Job |
//! |---|---|
//! | `connection` | That socket and its session, from first byte to a clean close |
//! | `slots` | All connections, and which need attention |
//! | `admission` | Whose input is read next, and when it is refused instead |
//! | `shard` | One thread's clients |
//! | `thread` | A shard, its router and its links |
//! | `gauges` | What all threads must see |
//! | `gateway` | Shares clients out, and sums up what the threads do |
//! | `spread`, `idle` | How many threads the load and the free cores call for |
//! | `listener` | Accepting |
//! | `limits` | Every bound, and why |
//! | `stats`, `delays` | What `INFO` shows, and whether clients are kept waiting |
//! | `tls`, [`users`] | The certificate's files, and the users file |

mod admission;
mod bystanders;
mod config;
mod connection;
mod delays;
mod gateway;
mod gauges;
mod hellos;
mod idle;
mod limits;
mod listener;
mod shard;
mod shares;
mod slots;
mod spread;
mod stats;
mod thread;
mod tls;
pub mod users;

pub use config::{Config, GatewayError, Threads};
pub use countersign_resp::{ANY_TAG, User, access};
pub use gateway::Gateway;
pub use limits::MAX_THREADS;
pub use tls::{Tls, TlsFiles};
