//! The `countersign` program's commands. This crate gives the logic crates their sockets, disks and clocks,
//! and gives operators their view of a cluster.
//!
//! | Module | Commands |
//! |---|---|
//! | [`roles`] | `node`, `approver`, `coordinator`, `router` and `feeder`: one process each |
//! | [`launch`] | `dev`, `testbed` and `host`: many such processes |
//! | [`inspect`] | `status`, `alerts`, `locate` and `audit`: questions to the approvers |
//! | [`setup`] | `key`, `disk-key`, `enrol` and `ceremony`: from hosts' keys to the first charter |
//! | [`decide`] | `draft`, `review`, `sign`, `submit` and `charter`: what only operators can change |
//! | [`disputes`] | `disputes` and `kept`: the versions that copies hold, or have given up |
//! | [`upkeep`] | `can-stop`, `roll` and `wait`: maintenance that fails no request |
//! | [`monitor`] | `health` and `console`: the page, metrics and the webhook |
//! | [`countersign_backup`] | `backup`, `restore`, `standby` and `feed` |
//! | [`users`] | `user`: who may log in to routers |

pub mod decide;
pub mod disputes;
pub mod inspect;
pub mod launch;
mod limits;
pub mod monitor;
pub mod roles;
pub mod setup;
pub mod upkeep;
pub mod users;

use anyhow::Result;
use clap::{Parser, Subcommand};
use countersign_backup::{backup, feed};
use countersign_tools::{escapes, export_file, http};
pub use countersign_tools::{folder, output};
use rustix::fs::Mode;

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
    /// Say what needs attention. Exits with 0 if nothing does, 1 for a warning, 2 if critical, 3 if unknown
    Health(monitor::health::Args),
    /// Serve a read-only web page and Prometheus metrics, and call a webhook
    Console(monitor::Args),
    /// Show which range and nodes hold a key
    Locate(inspect::locate::Args),
    /// Show the rows on which copies differ with nothing to show which is right, and every version
    Disputes(disputes::versions::Args),
    /// List what a node has dropped or replaced on others' word, and still keeps
    Kept(disputes::kept::Args),
    /// Replay the command log under the rules, and search it
    Audit(inspect::audit::Args),
    /// Move a stopped approver's old blocks to a file, which `audit --archive` reads
    Archive(inspect::audit::archive::Args),
    /// Make a secret key, or show its public half
    Key(setup::enrol::KeyArgs),
    /// Make this host's keys, and print its entry for the inventory
    Enrol(setup::enrol::Args),
    /// Make or rotate the key that encrypts a data folder, or see how far that has come
    DiskKey(setup::disk_key::Args),
    /// Turn an inventory into a new cluster's charter, with a seed that no one picks
    Ceremony(setup::ceremony::Args),
    /// Show the charter, or bring the charter file up to date
    Charter(decide::charter::Args),
    /// Draft a change for operators to sign, or try it as a dry run
    Draft(decide::draft::Args),
    /// Show what a drafted change does, offline
    Review(decide::sign::ReviewArgs),
    /// Add an operator's signature to a drafted change, offline
    Sign(decide::sign::Args),
    /// Put a signed change in force
    Submit(decide::submit::Args),
    /// Tell whether processes can be stopped without failing a request
    CanStop(upkeep::can_stop::Args),
    /// Restart or upgrade every process, a rack at a time, with a command of your own
    Roll(upkeep::roll::Args),
    /// Show progress until repairs, drains and resizes are done
    Wait(upkeep::wait::Args),
    /// Back up a live cluster to a folder or an S3-compatible store, or verify a backup
    #[command(subcommand)]
    Backup(backup::Command),
    /// Load a backup into a new, empty cluster, or a part of one into a cluster in use, and go on to a later moment
    Restore(backup::restore::Args),
    /// Keep a second cluster up to date from the change feed's archive, or promote it
    #[command(subcommand)]
    Standby(backup::standby::Command),
    /// Verify or prune the change feed's archive
    #[command(subcommand)]
    Feed(feed::Command),
    /// Add, change, remove or list the users who may log in to routers
    User(users::Args),
    /// Load any RESP server, and check every answer
    Bench(Box<countersign_bench::Args>),
    /// Make the folder for a test cluster that spans several machines
    Testbed(launch::testbed::Args),
    /// Run this machine's share of a cluster
    Host(launch::host::Args),
    /// Vouch for a data folder from 0.2.0 or earlier that cannot show whose it is. If it is really another
    /// cluster's, its data can overwrite this cluster's
    Adopt(roles::ownership::FolderArgs),
    /// Run one storage node
    Node(roles::node::Args),
    /// Run one approver
    Approver(roles::ListenerArgs),
    /// Run one coordinator
    Coordinator(roles::ProcessArgs),
    /// Run one router, which serves Redis and Valkey clients
    Router(roles::router::Args),
    /// Run one feeder, which archives the change feed and answers XREAD
    Feeder(roles::feeder::Args),
}

impl Cli {
    pub fn run(self) -> Result<()> {
        // Whatever a command or a library makes may hold data or secrets, so it is for its owner only.
        rustix::process::umask(Mode::RWXG | Mode::RWXO);
        if matches!(
            self.command,
            Command::Node(_) | Command::Router(_) | Command::Approver(_) | Command::Bench(_)
        ) {
            countersign_net::descriptors::enlarge_table();
        }
        roles::stop::end_at_signals()?;
        match self.command {
            Command::Dev(args) => launch::dev::run(args),
            Command::Status(args) => inspect::status::run(args),
            Command::Alerts(args) => inspect::alerts::run(args),
            Command::Health(args) => monitor::health::run(args),
            Command::Console(args) => monitor::run(args),
            Command::Locate(args) => inspect::locate::run(args),
            Command::Disputes(args) => disputes::versions::run(args),
            Command::Kept(args) => disputes::kept::run(args),
            Command::Audit(args) => inspect::audit::run(args),
            Command::Archive(args) => inspect::audit::archive::run(args),
            Command::Key(args) => setup::enrol::run_key(args),
            Command::Enrol(args) => setup::enrol::run(args),
            Command::DiskKey(args) => setup::disk_key::run(args),
            Command::Ceremony(args) => setup::ceremony::run(args),
            Command::Charter(args) => decide::charter::run(args),
            Command::Draft(args) => decide::draft::run(args),
            Command::Review(args) => decide::sign::run_review(args),
            Command::Sign(args) => decide::sign::run(args),
            Command::Submit(args) => decide::submit::run(args),
            Command::CanStop(args) => upkeep::can_stop::run(args),
            Command::Roll(args) => upkeep::roll::run(args),
            Command::Wait(args) => upkeep::wait::run(args),
            Command::Backup(command) => command.run(),
            Command::Restore(args) => backup::restore::run(args),
            Command::Standby(command) => command.run(),
            Command::Feed(command) => command.run(),
            Command::User(args) => users::run(args),
            Command::Bench(args) => countersign_bench::run(*args),
            Command::Testbed(args) => launch::testbed::run(args),
            Command::Host(args) => launch::host::run(args),
            Command::Adopt(args) => roles::ownership::run_adopt(args),
            Command::Node(args) => args.listener.process.logged(|_| roles::node::run(&args)),
            Command::Approver(args) => args.process.logged(|_| roles::approver::run(&args)),
            Command::Coordinator(args) => args.logged(|_| roles::run_coordinator(&args)),
            Command::Router(args) => args.process.logged(|log| roles::router::run(&args, log)),
            Command::Feeder(args) => args.process.logged(|log| roles::feeder::run(&args, log)),
        }
    }
}
