//! Checks, while a test runs, that each key behaves as a linearizable register.
//!
//! Keep one [`Register`] per key. Call `begin_*` before a request is sent and `end_*` after its answer
//! has come. The order of those calls is the only clock, so threads share a register behind a mutex.
//! Every write of a key must carry a value that no other write of that key carries.
//!
//! ```
//! use countersign_history::{ABSENT, Outcome, Register};
//!
//! let mut key = Register::default();
//! let write = key.begin_write(7);
//! key.end_write(write, Outcome::Applied).unwrap();
//! let read = key.begin_read();
//! assert!(key.end_read(read, ABSENT).is_err());
//! ```
//!
//! [`Trace`] records the same events for a second opinion from `porcupine-rs`, which searches for an
//! order and so manages only short histories. [`Order`] is for operations on several keys.

mod order;
mod register;
mod trace;

pub use order::{Operation, Order};
pub use register::{ABSENT, Outcome, Read, Register, Violation, Write};
pub use trace::Trace;
