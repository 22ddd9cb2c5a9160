//! Rehearses attacks on one's own test cluster, with that cluster's real keys and over its real links.
//!
//! | Module | Job |
//! |---|---|
//! | `drills` | The attacks, one function each |
//! | `rig` | What a drill works with: links under any key, and a view of the cluster |
//! | `attempt` | One harmful act: whether it took effect, and when it was reported |
//! | `coordinator`, `forge`, `intruder`, `operators` | What can be said with each kind of key |
//! | `decoy` | A router that can be lied to |
//! | `played` | A storage node that lies |
//! | `outage` | Taking processes away for a time |
//! | `session` | A drill from start to end, under checked load |
//!
//! A drill believes nothing that it sent. It judges by the certified log, by what processes say of
//! themselves, and by alerts whose evidence it has checked against the charter.

mod attempt;
mod coordinator;
mod decoy;
mod drills;
mod folder;
mod forge;
mod intruder;
mod operators;
mod outage;
mod outcome;
mod played;
mod rig;
mod session;
mod view;
mod voice;

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use clap::builder::{PossibleValue, PossibleValuesParser};

use crate::drills::{DRILLS, HONEST};

/// Rehearses an attack on a test cluster that `countersign dev` or `countersign testbed` made.
///
/// Exits with 0 only if nothing harmful took effect, every refusal was reported within 10 s, every client's
/// answer was right, and the cluster is healthy again.
#[derive(Debug, Parser)]
#[command(name = "countersign-drill", version)]
pub struct Options {
    /// The drill to run
    #[arg(value_parser = names())]
    name: String,
    /// The cluster's folder, with all its keys
    #[arg(long, default_value = "countersign-dev")]
    dir: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Run no client load
    #[arg(long)]
    no_load: bool,
    /// The cluster's routers, for the load [default: those in DIR/cluster.json]
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',', conflicts_with = "no_load")]
    routers: Vec<SocketAddr>,
    /// Pause no process: say what to stop, and wait until someone has. For clusters on several machines
    #[arg(long)]
    outside: bool,
    /// Have one approver's key bear false witness and vote both ways throughout
    #[arg(long)]
    with_approver: bool,
    /// Lose a rack first, and attack once its repair has begun. For drills that stop no process themselves
    #[arg(long)]
    during_rack_loss: bool,
    /// For the project's tests: leave what a played node has claimed, and sign `draft vouch` while its range waits
    #[arg(long, hide = true)]
    leave_claims: bool,
    /// How long to wait for the cluster at any one step, such as a repair
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = humantime::parse_duration)]
    patience: Duration,
}

fn names() -> PossibleValuesParser {
    let list = PossibleValue::new("list").help("Print the drills' names");
    let drills = DRILLS.iter().chain([&HONEST]).map(|drill| PossibleValue::new(drill.name).help(drill.about));
    PossibleValuesParser::new([list].into_iter().chain(drills))
}

/// Tells the person who is watching. Standard output is kept for the result.
fn note(text: impl std::fmt::Display) {
    _ = writeln!(std::io::stderr(), "{text}");
}

fn main() -> ExitCode {
    let options = Options::parse();
    let say = |text: &str| _ = writeln!(std::io::stdout(), "{text}");
    let Some(drill) = DRILLS.iter().chain([&HONEST]).find(|drill| drill.name == options.name) else {
        DRILLS.iter().for_each(|drill| say(drill.name));
        return ExitCode::SUCCESS;
    };
    match session::run(drill, &options) {
        Ok(outcome) => {
            say(&if options.json { outcome.to_json() } else { outcome.to_string() });
            if outcome.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
        }
        Err(error) => {
            note(format_args!("error: {error:#}"));
            ExitCode::from(2)
        }
    }
}
