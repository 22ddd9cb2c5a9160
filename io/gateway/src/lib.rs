//! The sockets on which a router serves RESP clients.
//!
//! A [`Gateway`] joins three things: client connections, each with a RESP session; the router's logic; and the
//! links to the cluster. One thread has the last two, so there is one map and one batch for each node. It
//! also serves the first few clients, and workers serve the rest.
//!
//! | Module | Job |
//! |---|---|
//! | `stream` | One client's socket, with or without TLS |
//! | `connection` | That socket and its session, from first byte to a clean close |
//! | `slots` | All connections, and which need attention |
//! | `admission` | Whose input is read next, and when it is refused instead |
//! | `shard` | One thread's clients |
//! | `worker` | A further thread with a shard |
//! | `rounds` | How long a busy worker lets requests gather |
//! | `gauges` | What all threads must see |
//! | `gateway` | The router's thread |
//! | `listener` | Accepting |
//! | `limits` | Every bound, and why |
//! | `stats` | What `INFO` shows |
//! | `tls`, [`users`] | The certificate's files, and the users file |

mod admission;
mod config;
mod connection;
mod gateway;
mod gauges;
mod limits;
mod listener;
mod rounds;
mod shard;
mod slots;
mod stats;
mod stream;
mod tag;
mod tls;
pub mod users;
mod worker;

pub use config::{Config, GatewayError};
pub use countersign_resp::{ANY_TAG, User, access};
pub use gateway::{Gateway, MAX_THREADS};
pub use tls::{Tls, TlsFiles};
