//! `countersign status`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use countersign_credentials::units::parse_time;
use countersign_types::block::QUORUM;
use countersign_types::status::Status;

use super::{Access, Overview};
use crate::output::{plain, say, say_json, say_table, word};

/// The JSON has them all.
const RANGES_SHOWN: usize = 20;
const ASK_EVERY: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Wait up to this long for every range to serve with all its copies, and fail if that does not happen
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    wait: Option<Duration>,
    #[command(flatten)]
    access: Access,
}

pub fn run(args: Args) -> Result<()> {
    let (mut panel, started) = (args.access.connect()?, Instant::now());
    let is_ready = |overview: &Overview| overview.is_serving() && overview.under_replicated == 0;
    let mut answer = Overview::ask_in_full(&mut panel);
    while args.wait.is_some_and(|wait| started.elapsed() < wait) && !answer.as_ref().is_ok_and(is_ready) {
        std::thread::sleep(ASK_EVERY);
        answer = Overview::ask_in_full(&mut panel);
    }
    let overview = answer?;
    if args.json {
        say_json(&overview)
    } else {
        show(&overview)
    }
    ensure!(args.wait.is_none() || is_ready(&overview), "some ranges still lack a leader or a copy");
    Ok(())
}

fn show(overview: &Overview) {
    let Status { ranges, under_replicated, without_majority, min_voters, .. } = &overview.merged;
    let Status { moves_open, moves_done, log_height, charter, .. } = &overview.merged;
    let heard: Vec<_> = overview.approvers.iter().map(|approver| approver.name.as_str()).collect();
    say(format_args!(
        "ranges       {ranges}: {under_replicated} short of healthy copies, {without_majority} without a \
         majority; the fewest voters is {min_voters}"
    ));
    say(format_args!("moves        {moves_open} open, {moves_done} done"));
    say(format_args!("log          height {log_height}, charter {charter}, heard from {}", heard.join(" ")));
    say(format_args!("coordinator  {}", plain(overview.coordinator.as_deref().unwrap_or("none"))));

    let silent = overview.others.iter().filter(|process| !process.live).map(|process| process.name.as_str());
    let silent = silent.collect::<Vec<_>>().join(" ");
    let warnings = [
        (overview.forked, "the log has forked, so no move starts; see `countersign alerts`".to_owned()),
        (!overview.fresh, "the approvers lack a quorum, so these figures may be old".to_owned()),
        (heard.len() < QUORUM, "too few approvers answered to outvote one that lies".to_owned()),
        (
            overview.short_of_racks > 0,
            format!("{} ranges have two copies in one rack", overview.short_of_racks),
        ),
        (!silent.is_empty(), format!("not heard lately: {silent}")),
    ];
    let warnings = warnings.iter().filter(|(applies, _)| *applies).map(|(_, text)| ("warning", text));
    let old_rules = overview.old_rules();
    let warnings = warnings.chain(old_rules.iter().map(|text| ("old rules", text)));
    let blocked = overview.blocked.iter().map(|text| ("blocked", text));
    for (label, text) in warnings.chain(blocked).chain(overview.drift.iter().map(|text| ("drift", text))) {
        say(format_args!("{label:<12} {}", plain(text)));
    }

    say("");
    let nodes = overview.nodes.iter().map(|node| {
        let state = word(&node.state);
        [node.name.clone(), node.rack.clone(), state, node.copies.to_string(), node.leaders.to_string()]
    });
    say_table(["NODE", "RACK", "STATE", "COPIES", "LEADERS"], nodes);

    if !overview.at_risk.is_empty() {
        say("");
        let ranges = overview.at_risk.iter().take(RANGES_SHOWN).map(|range| {
            let majority = if range.has_majority { "yes" } else { "NO" }.to_owned();
            [
                range.range.to_string(),
                majority,
                range.healthy.join(" "),
                range.unhealthy.join(" "),
                range.span.to_string(),
            ]
        });
        say_table(["RANGE AT RISK", "MAJORITY", "HEALTHY", "UNHEALTHY", "KEYS"], ranges);
    }
    if overview.at_risk.len() > RANGES_SHOWN {
        say(format_args!("... and {} more, which --json lists", overview.at_risk.len() - RANGES_SHOWN));
    }
}
