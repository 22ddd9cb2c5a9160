//! Tells a URL when problems begin and end.
//!
//! There is no queue. Each call says how the problems differ from those that the receiver last accepted, so a
//! failed call is repeated with the newest facts, and a receiver that is down for a day costs no memory.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use countersign_types::ClusterId;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, Url};
use serde_json::json;

use super::flapping::Flapping;
use super::limits::{WEBHOOK_PATIENCE, WEBHOOK_PAUSE, WEBHOOK_PROBLEMS_IN_TEXT};
use super::meanings::WEBHOOK_FAILING;
use super::problem::{Health, Problem};
use super::watch::{Feed, SelfReport};
use crate::output::{note, word};

pub struct Webhook {
    /// Often a secret in itself, so it is never printed.
    url: Url,
    client: Client,
}

impl Webhook {
    pub fn load(path: &Path, proxy: Option<&Url>) -> Result<Self> {
        let url = countersign_credentials::read_text(path)?.trim().parse::<Url>().ok();
        let url = url.filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.with_context(|| format!("{} must hold one http:// or https:// URL", path.display()))?;
        let client = crate::http::client(&url, proxy);
        let client = client.with_context(|| format!("cannot use the URL in {}", path.display()))?;
        Ok(Self { url, client: client.timeout(WEBHOOK_PATIENCE).build()? })
    }

    /// The first call is made even if all is well, so a wrong URL shows before it matters.
    pub async fn deliver(self, mut feed: Feed, own: Arc<SelfReport>) {
        let (mut accepted, mut is_failing) = (None::<Vec<Problem>>, false);
        let mut flapping = Flapping::default();
        loop {
            let published = feed.borrow_and_update().clone();
            let (account, good_for) = published.account();
            let problems = flapping.steady(Instant::now(), &account.problems);
            let open = open_problems(accepted.as_deref().unwrap_or_default(), &problems);
            // Only a call that succeeds shows that the receiver is back, so one is made even with no news.
            let Some(message) = message(published.cluster, accepted.as_deref(), &open, is_failing) else {
                let _ = tokio::time::timeout(good_for, feed.changed()).await;
                continue;
            };
            let failure = self.post(message).await.err().map(|error| format!("{error:#}"));
            match &failure {
                None => accepted = Some(open),
                Some(error) if !is_failing => {
                    note(format_args!("the webhook failed, and will be retried: {error}"))
                }
                Some(_) => {}
            }
            is_failing = failure.is_some();
            let problem =
                failure.map(|error| WEBHOOK_FAILING.found("The webhook is failing.").with_detail(error));
            own.set(WEBHOOK_FAILING.code, problem);
            tokio::time::sleep(WEBHOOK_PAUSE).await;
        }
    }

    async fn post(&self, message: String) -> Result<()> {
        let request =
            self.client.post(self.url.clone()).header(CONTENT_TYPE, "application/json").body(message);
        let status = request.send().await.map_err(reqwest::Error::without_url)?.status();
        ensure!(status.is_success(), "it answered {status}");
        Ok(())
    }
}

/// A problem that is not confirmed begins nothing, but stays open if the receiver has been told of it.
fn open_problems(told: &[Problem], problems: &[Problem]) -> Vec<Problem> {
    let is_open = |problem: &&Problem| problem.confirmed || told.iter().any(|old| old.is_same(problem));
    problems.iter().filter(is_open).filter(|problem| problem.code != WEBHOOK_FAILING.code).cloned().collect()
}

fn message(
    cluster: ClusterId,
    accepted: Option<&[Problem]>,
    problems: &[Problem],
    always: bool,
) -> Option<String> {
    let (began, ended) =
        (absent(problems, accepted.unwrap_or_default()), absent(accepted.unwrap_or_default(), problems));
    if accepted.is_some() && began.is_empty() && ended.is_empty() && !always {
        return None;
    }
    let health = Health::of(problems);
    let mut lines = vec![format!("Countersign cluster {cluster:?}: {}", word(&health))];
    for problem in began.iter().take(WEBHOOK_PROBLEMS_IN_TEXT) {
        lines.push(format!("{}: {}", word(&problem.severity), problem.advice.summary));
        lines.extend(problem.advice.lines().map(|line| format!("    {line}")));
    }
    lines.extend(
        ended
            .iter()
            .take(WEBHOOK_PROBLEMS_IN_TEXT)
            .map(|problem| format!("ended: {}", problem.advice.summary)),
    );
    let left_out: usize =
        [&began, &ended].iter().map(|list| list.len().saturating_sub(WEBHOOK_PROBLEMS_IN_TEXT)).sum();
    lines.extend((left_out > 0).then(|| format!("and {left_out} more changes")));
    let message = json!({
        "text": lines.join("\n"), "cluster": cluster, "health": health, "began": began, "ended": ended, "problems": problems,
    });
    Some(message.to_string())
}

fn absent<'a>(these: &'a [Problem], from: &[Problem]) -> Vec<&'a Problem> {
    these.iter().filter(|problem| !from.iter().any(|other| other.is_same(problem))).collect()
}
