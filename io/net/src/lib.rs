//! The event loop and mutually authenticated links.
//!
//! A [`Network`] runs one [`Machine`](countersign_types::Machine) on one thread. From the socket up:
//!
//! | Module | Job |
//! |---|---|
//! | `tls` | TLS 1.3 in which each end proves an Ed25519 key |
//! | `stream` | One socket and its TLS state. A router's clients have them too |
//! | `frame` | Messages cut into frames, so that an urgent one overtakes a long one |
//! | `greeting` | The first frame each way, and who may open a link to whom |
//! | `link` | One link's stages, and the check that it still carries traffic |
//! | `congestion` | When a link must send fewer packets |
//! | `strangers` | Which connection without a proven key makes room for a new one. The console uses it too |
//! | `links` | All links: dialling, accepting, routing, and each key's share of time and memory |
//! | `seats` | Links that several loops share |
//! | `carrier` | A node's second loop, with links of its own for the large pieces of images |
//! | `rounds` | How far apart a busy loop's turns begin |
//! | `network` | The loop |
//!
//! Their bounds stand together in `limits`.

mod carrier;
mod clock;
mod congestion;
pub mod descriptors;
mod error;
mod frame;
mod greeting;
mod knock;
mod limits;
mod link;
mod links;
mod network;
mod observer;
mod resolver;
mod rounds;
mod seats;
mod strangers;
mod stream;
mod tls;

pub use clock::{now, thread_time};
pub use error::LinkError;
pub use greeting::Refusal;
pub use knock::knock;
pub use limits::SEATS;
pub use mio;
pub use network::{FOREIGN_TOKENS, Network};
pub use observer::{Heard, Observer};
pub use resolver::{Lookup, resolve};
pub use strangers::Strangers;
pub use stream::Stream;

const _: () =
    assert!(!countersign_types::crypto::FORGEABLE, "forgeable signatures are for the simulator only");
