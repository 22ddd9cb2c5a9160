//! `countersign restore --give-up`.

use anyhow::{Context, Result, ensure};
use countersign_tools::output::{SpanText, say, say_json};
use countersign_tools::slips::{Allowed, Slip};

use super::closure::{Closure, Ending, Overtaken, spell};
use super::cluster::Cluster;
use super::selection::Selection;

pub async fn run(cluster: &Cluster, selection: &Selection, allowed: &Allowed, json: bool) -> Result<()> {
    let (mut found, mut results) = (Closure::find(cluster, &selection.closed()).await?, Vec::new());
    found.retain(|it| it.selection.target().overlaps(&selection.target()));
    ensure!(
        !found.is_empty(),
        "no restore of the keys {} is unfinished",
        SpanText::from(&selection.target())
    );
    for closure in &found {
        let (asked, keys) = (selection.target(), closure.selection.target());
        ensure!(
            asked.covers(&keys),
            "no restore of just the keys {} is unfinished, so nothing was given up: {}",
            SpanText::from(&asked),
            closure.describe().await?
        );
        if closure.follows().await? {
            let reason = "this cluster is a standby, and that would erase its keys and open them to clients";
            allowed.check(&[Slip::new("standby", reason)])?;
        }
    }
    let mut overtaken = Vec::new();
    for closure in found {
        let keys = SpanText::from(&closure.selection.target());
        let mut result = serde_json::json!({ "keys": keys });
        let whole = |words: &str| format!("the restore of the keys {keys} was {words}");
        let ids = if closure.selection.under.is_empty() { "have no ONCE ids" } else { "keep their ONCE ids" };
        let (outcome, words) =
            match closure.give_up().await.context("some keys are still closed; run this again")? {
                Ending::Unchanged => ("unchanged", whole("given up before it had changed anything")),
                Ending::Finished => ("restored", whole("already written whole, so it was finished instead")),
                Ending::Erased => ("erased", whole(&format!("given up; those keys are empty, and {ids}"))),
                Ending::Remains { erased } => {
                    result["erased"] =
                        serde_json::json!(erased.iter().map(SpanText::from).collect::<Vec<_>>());
                    let erased = match &erased[..] {
                        [] => "nothing was erased".to_owned(),
                        spans => format!("the keys {} are empty, and {ids}", spell(spans)),
                    };
                    let rest = "its other keys are served as they were, with whatever it wrote there";
                    ("remains", format!("only part of a restore was still closed: {erased}; {rest}"))
                }
                Ending::Overtaken => {
                    overtaken.push(closure.selection.target());
                    continue;
                }
            };
        if !json {
            say(words);
        }
        result["outcome"] = outcome.into();
        results.push(result);
    }
    if json && !results.is_empty() {
        say_json(&serde_json::json!({ "restores": results }));
    }
    ensure!(overtaken.is_empty(), "this did nothing to the keys {}: {Overtaken}", spell(&overtaken));
    Ok(())
}
