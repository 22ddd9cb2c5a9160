//! `countersign locate`.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use countersign_types::Bytes;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::status::Location;
use countersign_types::wire::control::{Answer, Question};

use super::Needed;
use super::{Access, Panel};
use crate::limits::{LOOK_EVERY, STRAGGLER_GRACE};
use crate::output::{SpanText, note, plain, say, say_json};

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

/// The answer that most approvers give. They can differ for a moment, so it asks again before it takes one's word.
fn find(panel: &mut Panel, key: Bytes) -> Result<Location> {
    let deadline = Instant::now() + STRAGGLER_GRACE;
    loop {
        let located = |(id, answer)| if let Answer::Location(it) = answer { Some((id, it)) } else { None };
        let said: Vec<_> =
            panel.ask_all(Question::Locate(key.clone()))?.into_iter().filter_map(located).collect();
        if let Some(location) = Needed(2).commonest(said.iter().map(|(_, location)| location)) {
            return Ok(location.clone());
        }
        if Instant::now() >= deadline {
            let places: Vec<_> = said.iter().map(|(_, it)| (it.range, &it.voters)).collect();
            let support =
                |it: &Location| places.iter().filter(|place| **place == (it.range, &it.voters)).count();
            let best = said.iter().max_by_key(|(_, it)| (support(it), it.version));
            let (source, location) = best.context("no approver gave a location")?;
            note(format_args!(
                "no two approvers agree, so this is only {}'s word",
                panel.charter().name(*source)
            ));
            return Ok(location.clone());
        }
        std::thread::sleep(LOOK_EVERY);
    }
}
