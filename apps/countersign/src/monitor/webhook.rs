//! Tells a URL when problems begin and end.
//!
//! There is no queue. Each call says how the problems differ from those that the receiver last accepted, so a
//! failed call is repeated with the newest facts, and a receiver that is down for a day costs no memory.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, Url};
use serde_json::json;

use super::health::{Health, Problem};
use super::watch::{Feed, Published};
use crate::output::{note, word};

const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// The least time between calls, which gathers a burst of changes into one message.
const REST: Duration = Duration::from_secs(2);
const LINES_OF_TEXT: usize = 20;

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
        Ok(Self { url, client: client.timeout(ANSWER_WITHIN).build()? })
    }

    /// The first call is made even if all is well, so a wrong URL shows before it matters.
    pub async fn deliver(self, mut feed: Feed) {
        let (mut accepted, mut is_failing) = (None::<Vec<Problem>>, false);
        loop {
            let published = feed.borrow_and_update().clone();
            if let Some(message) = message(accepted.as_deref(), &published) {
                let outcome = self.post(message).await;
                match &outcome {
                    Ok(()) => accepted = Some(published.problems.clone()),
                    Err(error) if !is_failing => {
                        note(format_args!("the webhook failed, and will be retried: {error:#}"))
                    }
                    Err(_) => {}
                }
                is_failing = outcome.is_err();
                tokio::time::sleep(REST).await;
            }
            if feed.changed().await.is_err() {
                return;
            }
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

fn message(accepted: Option<&[Problem]>, Published { cluster, problems, .. }: &Published) -> Option<String> {
    let (began, ended) =
        (absent(problems, accepted.unwrap_or_default()), absent(accepted.unwrap_or_default(), problems));
    if accepted.is_some() && began.is_empty() && ended.is_empty() {
        return None;
    }
    let health = Health::of(problems);
    let lines = std::iter::once(format!("Countersign cluster {cluster:?}: {}", word(&health)))
        .chain(began.iter().map(|problem| format!("{}: {}", word(&problem.severity), problem.summary)))
        .chain(ended.iter().map(|problem| format!("ended: {}", problem.summary)));
    let text = lines.take(LINES_OF_TEXT).collect::<Vec<_>>().join("\n");
    let message = json!({
        "text": text, "cluster": cluster, "health": health, "began": began, "ended": ended, "problems": problems,
    });
    Some(message.to_string())
}

fn absent<'a>(these: &'a [Problem], from: &[Problem]) -> Vec<&'a Problem> {
    these.iter().filter(|problem| !from.iter().any(|other| other.is_same(problem))).collect()
}
