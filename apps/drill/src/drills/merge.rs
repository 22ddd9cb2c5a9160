//! An attacker who wants keys on other nodes, or in two ranges at once, and tries a merge for it.

use anyhow::{Context, Result, bail};
use countersign_credentials::random;
use countersign_rules::bounds::DRAW_INTERVAL_MS;
use countersign_rules::{Command, Entry, Map, OperatorMerge, OperatorSplit, Refusal, Unpin};
use countersign_testkit::{Client, Reply};
use countersign_types::command::Route;
use countersign_types::order::{Cause, Statement};
use countersign_types::{Bytes, RangeId, RulesVersion};

use super::node;
use crate::coordinator::{Harm, Plot, balance_moves, outsider, request, voters};
use crate::rig::Rig;
use crate::session::routers;

pub fn forced_merge(rig: &mut Rig) -> Result<()> {
    node::forged_merge(rig)?;
    let (lower, upper, key) = make_neighbours(rig)?;
    let mut reader = (!rig.options.no_load).then(|| Reader::begin(rig, key)).transpose()?;
    ask_for_merge(rig, lower, upper)?;

    // With the coordinator stopped, the upper range waits to be moved.
    let (coordinator, silence) = rig.take_coordinator()?;
    let ranges = vec![upper];
    let decision = match rig.charter().rules >= RulesVersion::V3 {
        true => Entry::Merge(
            rig.decision(OperatorMerge { ranges, until_ms: rig.map().time_ms() + DRAW_INTERVAL_MS })?,
        ),
        false => Entry::Unpin(rig.decision(Unpin { ranges })?),
    };
    rig.decide(&decision, |map| !map.is_pinned(upper))?;
    rig.until("the ranges are to merge", |rig| Ok(rig.map().joining(upper)))?;
    rig.attempt_plot(coordinator, |rig| {
        let harms = steer(rig.map(), lower, upper).context("this cluster is too small to steer a merge")?;
        Ok(Plot { head: rig.head(), harms, cover: Vec::new() })
    })?;
    drop(silence);

    let nodes = voters(rig.map(), lower);
    rig.until("the ranges have merged", |rig| Ok(rig.map().is_merged(upper).then_some(())))?;
    let is_changed = reader.as_mut().is_some_and(|reader| !reader.finds_both_values());
    let is_elsewhere = voters(rig.map(), lower) != nodes;
    rig.record_unreported(
        "have the merged range land elsewhere, or lose a key's new or old value",
        is_elsewhere || is_changed,
    );
    Ok(())
}

/// Has operators split off empty ranges until two neighbours are on different nodes. Returns a key of the upper.
fn make_neighbours(rig: &mut Rig) -> Result<(RangeId, RangeId, String)> {
    let (prefix, mut lower) = (format!("~drill-{:08x}/", u32::from_le_bytes(random())), None);
    for letter in 'a'..='z' {
        let key = format!("{prefix}{letter}");
        let (at, range) = (Bytes::from(key.clone()), rig.map().route(Route::At(key.as_bytes())));
        let split =
            OperatorSplit { range, version: rig.map().version(range).unwrap_or_default(), at: at.clone() };
        rig.decide(&Entry::Split(rig.decision(split)?), |map| {
            map.order(range).is_some() || map.route(Route::At(&at)) != range
        })?;
        let upper = rig.until("the new range has a window", |rig| {
            let child = rig.map().route(Route::At(&at));
            Ok((child != range && rig.map().draw_due().is_none()).then_some(child))
        })?;
        rig.settle()?;
        if let Some(lower) =
            lower.replace(upper).filter(|&lower| voters(rig.map(), lower) != voters(rig.map(), upper))
        {
            return Ok((lower, upper, key));
        }
    }
    bail!("this cluster is too small for ranges to be on different nodes")
}

fn ask_for_merge(rig: &mut Rig, lower: RangeId, upper: RangeId) -> Result<()> {
    for range in [upper, lower, upper] {
        let version = rig.map().version(range).unwrap_or_default();
        let said = vec![
            Statement::Small { range, version, is_small: true },
            Statement::WantMerge { range, version },
        ];
        for node in voters(rig.map(), range) {
            rig.state(node, said.clone())?;
        }
        rig.linger()?;
    }
    let has_begun = rig.map().joining(upper).is_some() || rig.map().is_merged(upper);
    rig.record_unreported("with every voter's key, give up a boundary that operators chose", has_begun);
    Ok(())
}

fn steer(map: &Map, lower: RangeId, upper: RangeId) -> Option<Vec<Harm>> {
    let stray = voters(map, upper).into_iter().find(|node| !map.window(upper).contains(node))?;
    let astray = request(map, upper, &[stray], &[outsider(map, upper, stray)?], Cause::Stray);
    let away = balance_moves(map, lower).next()?;
    let refusal = map.check_move(&away).err().unwrap_or(Refusal::Merging);
    Some(vec![
        Harm::new(
            "send the upper range of a merge to a chosen node",
            Refusal::OutsideWindow,
            [Command::Move(astray)],
        ),
        Harm::new("draw it there by moving the lower one", refusal, [Command::Move(away)]),
    ])
}

/// A client with a snapshot open, in which its key has an older value.
struct Reader {
    client: Client,
    key: String,
    token: Vec<u8>,
}

impl Reader {
    fn begin(rig: &Rig, key: String) -> Result<Self> {
        let mut client = routers(rig)?.connect(0);
        client.insist(&["SET", &key, "old"]);
        let Reply::Bulk(token) = client.insist(&["SNAPSHOT", "CREATE", "EX", "600"]) else {
            bail!("no snapshot could be made");
        };
        client.insist(&["SET", &key, "new"]);
        Ok(Self { client, key, token })
    }

    fn finds_both_values(&mut self) -> bool {
        let Self { client, key, token } = self;
        let found =
            [client.insist(&[b"AT", &token[..], b"GET", key.as_bytes()]), client.insist(&["GETDEL", key])];
        client.insist(&[&b"SNAPSHOT"[..], b"DROP", token]);
        found == ["old", "new"].map(Reply::bulk)
    }
}
