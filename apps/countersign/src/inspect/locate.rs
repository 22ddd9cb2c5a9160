//! `countersign locate`.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use anyhow::{Context, Result, ensure};
use countersign_types::Bytes;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::status::Location;
use countersign_types::wire::control::{Answer, Question};

use super::{Access, Panel};
use crate::output::{SpanText, plain, say, say_json};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The key, which need not exist
    key: OsString,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

pub fn run(args: Args) -> Result<()> {
    let key = args.key.into_vec();
    ensure!(key.len() <= MAX_KEY_BYTES, "the key has {} bytes, and the most is {MAX_KEY_BYTES}", key.len());
    let Location { range, version, span, leader, voters, moving_to } =
        find(&mut args.access.connect()?, key.into())?;
    let span = SpanText::from(&span);
    if args.json {
        say_json(&serde_json::json!({
            "range": range, "leader": leader, "voters": voters,
            "version": version, "span": span, "moving_to": moving_to,
        }));
        return Ok(());
    }
    say(format_args!("range   {range}, at version {version}: keys {span}"));
    say(format_args!("leader  {}", plain(leader.as_deref().unwrap_or("none"))));
    say(format_args!("voters  {}", plain(&voters.join(" "))));
    if let Some(destination) = moving_to {
        say(format_args!("moving  to {}", plain(&destination)));
    }
    Ok(())
}

/// The answer that most approvers give. Among equals it is the newest.
pub fn find(panel: &mut Panel, key: Bytes) -> Result<Location> {
    let answers = panel.ask_all(Question::Locate(key))?;
    let locations = answers.values().filter_map(|answer| match answer {
        Answer::Location(location) => Some(location),
        _ => None,
    });
    let support = |this: &&Location| {
        let same =
            locations.clone().filter(|other| (other.range, &other.voters) == (this.range, &this.voters));
        (same.clone().count(), same.filter(|other| other.leader == this.leader).count(), this.version)
    };
    locations.clone().max_by_key(support).cloned().context("no approver gave a location")
}
