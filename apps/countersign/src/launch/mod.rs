//! Making a cluster for tests and trials, and running many of its processes on one machine.
//!
//! A `blueprint` becomes a folder of keys with a charter. A `supervisor` starts processes from such a folder
//! and lists them in `cluster.json`. [`dev`] does both; [`testbed`] does the first, and [`host`] the second.

mod adoption;
mod blueprint;
mod demo;
pub mod dev;
pub mod host;
mod identity;
mod probe;
mod supervisor;
pub mod testbed;
