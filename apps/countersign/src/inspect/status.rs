//! `countersign status`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use countersign_credentials::units::parse_time;
use countersign_types::Millis;
use countersign_types::block::QUORUM;
use countersign_types::encryption::Encryption;
use countersign_types::status::{NodeStatus, Status};
use serde::Serialize;

use super::locks::Locks;
use super::{Access, Overview};
use crate::limits::*;
use crate::output::{place, plain, say, say_json, say_table, word};

const UNKNOWN: &str = "unknown";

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

#[derive(Serialize)]
struct Json<'a> {
    #[serde(flatten)]
    overview: &'a Overview,
    locks: Locks,
    feed_lag_ms: Option<Millis>,
    followed_ms: Option<Millis>,
}

pub fn run(args: Args) -> Result<()> {
    let (mut panel, started) = (args.access.connect()?, Instant::now());
    let is_ready = |overview: &Overview| {
        overview.is_serving() && overview.under_replicated == 0 && overview.failing.is_empty()
    };
    let mut answer = Overview::ask_in_full(&mut panel);
    while args.wait.is_some_and(|wait| started.elapsed() < wait) && !answer.as_ref().is_ok_and(is_ready) {
        std::thread::sleep(WATCH_EVERY);
        answer = Overview::ask_in_full(&mut panel);
    }
    let overview = answer?;
    if args.json {
        say_json(&Json {
            overview: &overview,
            locks: overview.locks(),
            feed_lag_ms: overview.feed_lag_ms(),
            followed_ms: overview.followed_ms(),
        })
    } else {
        show(&overview)
    }
    ensure!(
        args.wait.is_none() || is_ready(&overview),
        "some ranges still lack a leader or a copy, or fail requests"
    );
    Ok(())
}

fn age(age_ms: Option<Millis>) -> String {
    age_ms.map_or(UNKNOWN.to_owned(), |ms| format!("{:.1} s", ms as f64 / 1e3))
}

fn version(version: Option<&str>) -> String {
    plain(version.unwrap_or(UNKNOWN))
}

/// By the running nodes' own accounts.
fn encryption(overview: &Overview) -> String {
    let names = |is_meant: fn(&Encryption) -> bool| -> Vec<_> {
        overview
            .running()
            .filter(|node| is_meant(&node.stats.encryption))
            .map(|node| &node.name[..])
            .collect()
    };
    let (plain, converting) = (names(|it| it.key.is_none()), names(|it| it.converting));
    let left =
        overview.running().fold(0_u64, |sum, node| sum.saturating_add(node.stats.encryption.bytes_left));
    let whole = overview.running().count().saturating_sub(plain.len() + converting.len());
    let mut text = format!("{whole} nodes wholly under their newest keys");
    if !converting.is_empty() {
        text += &format!("; {} left to rewrite on {}", ByteSize(left), converting.join(" "));
    }
    if !plain.is_empty() {
        text += &format!("; NOT ENCRYPTED, for want of a disk key: {}", plain.join(" "));
    }
    text
}

fn show(overview: &Overview) {
    let Status { ranges, under_replicated, without_majority, min_voters, .. } = &overview.merged;
    let Status { moves_open, moves_done, merges_open, merges_done, log_height, charter, .. } =
        &overview.merged;
    let heard: Vec<_> = overview.approvers.iter().map(|approver| approver.name.as_str()).collect();
    say(format_args!(
        "ranges       {ranges}: {under_replicated} short of healthy copies, {without_majority} without a \
         majority; the fewest voters is {min_voters}"
    ));
    say(format_args!(
        "data         about {} keys, {} in all copies",
        overview.keys,
        ByteSize(overview.stored_bytes)
    ));
    say(format_args!("encryption   {}", encryption(overview)));
    let to_copy = (overview.bytes_to_copy > 0)
        .then(|| format!(", at most {} to copy", ByteSize(overview.bytes_to_copy)));
    say(format_args!("moves        {moves_open} open, {moves_done} done{}", to_copy.unwrap_or_default()));
    overview.dial.iter().for_each(|dial| say(format_args!("cells        {dial}")));
    say(format_args!("merges       {merges_open} open, {merges_done} done"));
    say(format_args!("locks        {}", overview.locks()));
    say(format_args!("log          height {log_height}, charter {charter}, heard from {}", heard.join(" ")));
    say(format_args!("coordinator  {}", plain(overview.coordinator.as_deref().unwrap_or("none"))));
    say(format_args!(
        "age          map {}, heartbeats {}",
        age(overview.map_age_ms),
        age(overview.heartbeats_age_ms)
    ));
    overview.backup_lines().iter().for_each(|(label, text)| say(format_args!("{label:<12} {text}")));
    overview.failures().iter().for_each(|text| say(format_args!("FAILING      {text}")));
    for (name, start, copies) in overview.unproved() {
        say(format_args!(
            "WAITING      {name} cannot prove that its disk lost nothing before its start {start:016x}, so {copies} \
             of its copies wait for a silent node; bring that back, or sign `countersign draft vouch`"
        ));
    }
    for (name, ticket, copies) in overview.owing() {
        say(format_args!(
            "WAITING      {name} knows of writes that {copies} of its copies lack and that no voter gives them (ticket \
             {ticket:016x}); see `forked-range` in `countersign alerts`. Bring back silent nodes and revoke any that \
             lies, or give those writes up with `countersign draft vouch`"
        ));
    }
    for (name, ticket, copies) in overview.single_sources() {
        say(format_args!(
            "WAITING      {name} can get the data of {copies} of its copies from only one other copy, which nothing \
             would check (ticket {ticket:016x}); `countersign alerts` names them. Bring back a node that has a second, \
             or sign `countersign draft vouch`"
        ));
    }
    for NodeStatus { name, stats, .. } in overview.running().filter(|node| node.stats.short_of_witnesses > 0)
    {
        say(format_args!(
            "no witness   {name} has lost touch with a voter of {} of its copies, and hears it again only once three \
             approvers, or the other voters, have recorded that; bring back an approver or the silent node",
            stats.short_of_witnesses
        ));
    }
    for NodeStatus { name, stats, .. } in overview.running().filter(|node| node.stats.short_of_sources > 0) {
        say(format_args!(
            "no image     {name} needs one for {} of its copies, and an image takes two other voters; bring back \
             the one that it cannot hear, or mend their link",
            stats.short_of_sources
        ));
    }
    for node in overview.nodes.iter().filter(|node| !node.unreachable_from.is_empty()) {
        say(format_args!("unreachable  {} from {}", node.name, node.unreachable_from.join(" ")));
    }
    for NodeStatus { name, stats, .. } in overview.nodes.iter().filter(|node| node.slow) {
        let (sync_ms, percent) = (stats.sync_ms, stats.paused_percent);
        say(format_args!(
            "slow         {name}: syncs take {sync_ms} ms, and it is held up {percent}% of the time"
        ));
    }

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
        (
            overview.short_of_sites > 0,
            format!("{} ranges would stop if one site were lost", overview.short_of_sites),
        ),
        (!silent.is_empty(), format!("not heard lately: {silent}")),
    ];
    let warnings = warnings.iter().filter(|(applies, _)| *applies).map(|(_, text)| ("warning", text));
    let old_rules = overview.old_rules();
    let warnings = warnings.chain(old_rules.iter().map(|text| ("old rules", text)));
    let blocked = overview.blocked.iter().map(|text| ("blocked", text));
    let blocked = blocked.chain(overview.merges_held.iter().map(|text| ("not merging", text)));
    for (label, text) in warnings.chain(blocked).chain(overview.drift.iter().map(|text| ("drift", text))) {
        say(format_args!("{label:<12} {}", plain(text)));
    }
    for approver in &overview.approvers {
        for text in &approver.alone_says {
            say(format_args!("unconfirmed  only {} says: {}", approver.name, plain(text)));
        }
    }

    say("");
    let nodes = overview.nodes.iter().map(|node| {
        let size = |bytes| node.age_ms.map_or(UNKNOWN.to_owned(), |_| ByteSize(bytes).to_string());
        [
            node.name.clone(),
            place(node.site.as_deref(), &node.rack),
            word(&node.state),
            node.copies.to_string(),
            node.leaders.to_string(),
            size(node.stats.stored_bytes),
            size(node.stats.free_bytes),
            version(node.version.as_deref()),
            age(node.age_ms),
        ]
    });
    say_table(["NODE", "RACK", "STATE", "COPIES", "LEADERS", "STORED", "FREE", "VERSION", "AGE"], nodes);
    say("");
    let others = overview.others.iter().map(|process| {
        [process.name.clone(), word(&process.role), version(process.version.as_deref()), age(process.age_ms)]
    });
    say_table(["PROCESS", "ROLE", "VERSION", "AGE"], others);

    // Operators must see every key that is not served, and those ranges come first.
    let shown = overview.at_risk.iter().filter(|range| !range.has_majority).count().max(RANGES_SHOWN);
    if !overview.at_risk.is_empty() {
        say("");
        let ranges = overview.at_risk.iter().take(shown).map(|range| {
            let majority = if range.has_majority { "yes" } else { "NO" }.to_owned();
            [
                range.range.to_string(),
                majority,
                range.healthy.join(" "),
                range.unhealthy.join(" "),
                range.behind.join(" "),
                range.span.to_string(),
            ]
        });
        say_table(["RANGE AT RISK", "MAJORITY", "HEALTHY", "UNHEALTHY", "BEHIND", "KEYS"], ranges);
    }
    if overview.at_risk.len() > shown {
        say(format_args!("... and {} more, which --json lists", overview.at_risk.len() - shown));
    }
}
