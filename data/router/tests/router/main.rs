//! The router against nodes that each test plays itself.

mod chaos;
mod convoys;
mod fences;
mod full_network;
mod large;
mod leases;
mod liveness;
mod opinions;
mod overload;
mod refusals;
mod reports;
mod retries;
mod rig;
mod routing;
mod seals;
