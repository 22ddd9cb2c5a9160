//! Sessions against an imitation cluster that runs the real commands, and delays or fails them at will.

mod access;
mod across;
mod commands;
mod connecting;
mod failures;
mod greed;
mod insight;
mod known_issues;
mod listing;
mod own_replies;
mod pacing;
mod pipelines;
mod purges;
mod refusing;
mod resending;
mod rights;
mod room;
mod snapshots;
mod stock_clients;
mod transactions;
mod unlogged;
mod watches;
mod world;
mod write_once;
