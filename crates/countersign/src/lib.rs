//! The `countersign` program's commands. This crate gives the logic crates their sockets, disks and clocks,
//! and gives operators their view of a cluster.
//!
//! | Module | Commands |
//! |---|---|
//! | [`roles`] | `node`, `approver`, `coordinator` and `router`: one process each |
//! | [`launch`] | `dev`, `testbed` and `host`: many such processes |
//! | [`inspect`] | `status`, `alerts`, `locate` and `audit`: questions to the approvers |
//! | [`users`] | `user`: who may log in to routers |

pub mod folder;
pub mod inspect;
pub mod launch;
pub mod output;
pub mod roles;
pub mod users;

use anyhow::Result;
use clap::{Parser, Subcommand};

/// A replicated key-value cluster whose data stays correct even when its coordinator lies.
#[derive(Parser)]
#[command(name = "countersign", version, after_help = "New here? Try `countersign dev --demo`.")]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine, or resume one
    Dev(launch::dev::Args),
    /// Show ranges, moves and nodes
    Status(inspect::status::Args),
    /// Show what the cluster has refused or found wrong, and check the evidence
    Alerts(inspect::alerts::Args),
    /// Show which range and nodes hold a key
    Locate(inspect::locate::Args),
    /// Replay the whole command log under the rules, and search it
    Audit(inspect::audit::Args),
    /// Add, change, remove or list the users who may log in to routers
    User(users::Args),
    /// Load any RESP server, and check every answer
    Bench(Box<countersign_bench::Args>),
    /// Make the folder for a test cluster that spans several machines
    Testbed(launch::testbed::Args),
    /// Run this machine's share of a cluster
    Host(launch::host::Args),
    /// Run one storage node
    Node(roles::node::Args),
    /// Run one approver
    Approver(roles::ListenerArgs),
    /// Run one coordinator
    Coordinator(roles::ProcessArgs),
    /// Run one router, which serves Redis and Valkey clients
    Router(roles::router::Args),
}

impl Cli {
    pub fn run(self) -> Result<()> {
        match self.command {
            Command::Dev(args) => launch::dev::run(args),
            Command::Status(args) => inspect::status::run(args),
            Command::Alerts(args) => inspect::alerts::run(args),
            Command::Locate(args) => inspect::locate::run(args),
            Command::Audit(args) => inspect::audit::run(args),
            Command::User(args) => users::run(args),
            Command::Bench(args) => countersign_bench::run(*args),
            Command::Testbed(args) => launch::testbed::run(args),
            Command::Host(args) => launch::host::run(args),
            Command::Node(args) => args.listener.process.logged(|| roles::node::run(&args)),
            Command::Approver(args) => args.process.logged(|| roles::run_approver(&args)),
            Command::Coordinator(args) => args.logged(|| roles::run_coordinator(&args)),
            Command::Router(args) => args.process.logged(|| roles::router::run(&args)),
        }
    }
}
