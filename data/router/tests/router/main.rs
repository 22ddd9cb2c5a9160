//! The router against nodes that each test plays itself.

mod chaos;
mod liveness;
mod overload;
mod retries;
mod rig;
mod routing;
