//! The sockets on which a router serves RESP clients.
//!
//! A [`Gateway`] joins three things on one thread: client connections, each with a RESP session; the
//! router's logic; and the links to the cluster. A command crosses no channel and takes no lock.
//!
//! | Module | Job |
//! |---|---|
//! | `stream` | One client's socket, with or without TLS |
//! | `connection` | That socket and its session, from first byte to a clean close |
//! | `slots` | All connections, and which need attention |
//! | `line` | Whose input is read next, and when it is refused instead |
//! | `gateway` | The loop, and the bounds on all connections together |
//! | `listener` | Accepting |
//! | `stats` | What `INFO` shows |
//! | [`users`] | The users file |

mod config;
mod connection;
mod gateway;
mod line;
mod listener;
mod slots;
mod stats;
mod stream;
mod tag;
pub mod users;

pub use config::{Config, GatewayError, TlsFiles};
pub use countersign_resp::User;
pub use gateway::Gateway;
