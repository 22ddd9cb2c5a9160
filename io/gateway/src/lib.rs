//! The sockets on which a router serves RESP clients.
//!
//! A [`Gateway`] joins three things: client connections, each with a RESP session; the router's logic; and the
//! links to the cluster. One thread has the last two, so there is one map and one batch for each node. It
//! also serves the first few clients, and clerks serve the rest.
//!
//! | Module | Job |
//! |---|---|
//! | `stream` | One client's socket, with or without TLS |
//! | `connection` | That socket and its session, from first byte to a clean close |
//! | `slots` | All connections, and which need attention |
//! | `line` | Whose input is read next, and when it is refused instead |
//! | `desk` | One thread's clients |
//! | `clerk` | A further thread with a desk |
//! | `board` | What all threads must see |
//! | `gateway` | The router's thread |
//! | `listener` | Accepting |
//! | `stats` | What `INFO` shows |
//! | [`users`] | The users file |

mod board;
mod clerk;
mod config;
mod connection;
mod desk;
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
pub use gateway::{Gateway, MAX_THREADS};
