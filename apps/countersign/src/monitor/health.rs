//! `countersign health`.

use anyhow::Result;

use super::limits::APPROVER_PATIENCE;
use super::problem::Health;
use super::reading::{self, Reading, Recent};
use crate::inspect::Access;
use crate::output::{check_written, note, plain, say, say_json, word};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    recent: Recent,
    #[command(flatten)]
    access: Access,
}

pub fn run(Args { json, recent, access }: Args) -> Result<()> {
    let reading =
        access.connect().and_then(|panel| Reading::take(&mut panel.with_patience(APPROVER_PATIENCE)));
    let problems = match reading {
        Ok(reading) => reading.problems(recent),
        Err(error) => vec![reading::no_answer(&error)],
    };
    let health = Health::of(&problems);
    if json {
        say_json(&serde_json::json!({ "health": health, "problems": problems }));
    } else {
        say(word(&health));
        for alike in problems.chunk_by(|one, next| one.advice.next == next.advice.next) {
            for problem in alike {
                let label = if problem.confirmed { problem.severity } else { Health::Unknown };
                say(format_args!("{:<9} {:<18} {}", word(&label), problem.code, problem.advice.summary));
                for report in problem.detail.lines() {
                    say(format_args!("{:<9} Report: {}", "", plain(report)));
                }
            }
            alike[0].advice.lines().iter().for_each(|line| say(format_args!("{:<9} {line}", "")));
        }
    }
    let is_lost = check_written().inspect_err(|error| note(format_args!("error: {error}"))).is_err();
    std::process::exit(if is_lost && problems.is_empty() { Health::Unknown } else { health } as i32)
}
