//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail at that assertion alone.

mod answers;
mod delays;
mod repairs;
mod reports;
mod service;
