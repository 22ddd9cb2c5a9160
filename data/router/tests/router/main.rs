//! The router against nodes that each test plays itself.

mod chaos;
mod large;
mod liveness;
mod overload;
mod reports;
mod retries;
mod rig;
mod routing;
