//! Whether an archive's cluster may still take writes, which a promoted standby would lack.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_feeder::Fence;
use countersign_net::knock;
use countersign_types::{Charter, PublicKey, Role, Signable};
use futures_util::future::join;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::archive::{self, Archive, End, MANIFESTS, Stored};
use super::limits::*;
use super::moment::describe;

pub const HOSTS: &str = "hosts";

/// Where the nodes listen, and their keys.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Hosts(Vec<(String, PublicKey)>);

impl Signable for Hosts {
    const PURPOSE: &'static str = "feed-hosts";
}

impl Hosts {
    pub fn of(charter: &Charter) -> Self {
        let nodes = charter.serving().filter(|(_, it)| it.role == Role::Node);
        Self(nodes.map(|(_, it)| (it.address.clone(), it.key)).collect())
    }
}

impl Archive {
    async fn next_within(&self, end: &Stored, patience: Duration) -> Result<Option<Arc<Stored>>> {
        let since = Instant::now();
        loop {
            let next = self.next(end).await?;
            if next.is_some() || since.elapsed() > patience {
                return Ok(next);
            }
            tokio::time::sleep(LOOK_AT_END_EVERY).await;
        }
    }

    /// The first manifest from this one on whose fence holds, or is off.
    pub async fn await_fence(&self, mut end: Arc<Stored>) -> Result<Arc<Stored>> {
        while end.fence == Fence::Rising {
            end = self.next_within(&end, MANIFEST_WITHIN).await?.with_context(|| {
                format!(
                    "the archive still ends at {}, and does not show that every range knows of the fence; the first \
                     feeder's log says what it waits for",
                    describe(&end)
                )
            })?;
        }
        Ok(end)
    }

    /// Where the fence stands in a cluster that shows any sign of life. A feeder may have failed alone, and the nodes may
    /// be out of reach from here, so it looks for both.
    pub async fn fence_if_alive(&self, signers: &[PublicKey]) -> Option<Fence> {
        let (is_fed, answers) = join(self.is_fed(), self.has_node_that_answers(signers)).await;
        if !is_fed && !answers {
            return None;
        }
        // Damage to the archive is reported when its turn comes.
        let Ok((_, end)) = self.ends().await else { return Some(Fence::Off) };
        let end = if is_fed { self.await_fence(end.clone()).await.unwrap_or(end) } else { end };
        Some(end.fence)
    }

    /// It takes two signs, since a feeder that has outlived its cluster may still finish a beat.
    async fn is_fed(&self) -> bool {
        let Ok(newest) = self.number_at(End::Newest).await else { return false };
        let (mut number, mut seen) = (newest.map_or(0, |it| it + 1), None);
        let (mut signs, mut since) = (0, Instant::now());
        while signs < 2 && since.elapsed() < SIGN_OF_LIFE_WITHIN {
            while self.vault.has(&archive::name(MANIFESTS, number)).await.unwrap_or(false) {
                number += 1;
            }
            let sign = (number, self.sign_of_work(number).await);
            if seen.replace(sign.clone()).is_some_and(|seen| seen != sign) {
                (signs, since) = (signs + 1, Instant::now());
            }
            tokio::time::sleep(LOOK_AT_END_EVERY).await;
        }
        signs == 2
    }

    async fn has_node_that_answers(&self, signers: &[PublicKey]) -> bool {
        let hosts = self.read::<Hosts>(HOSTS).await.ok().flatten();
        let hosts = hosts.filter(|it| signers.contains(&it.0.signer)).map_or(Vec::new(), |it| it.0.value.0);
        let ((tell, mut answers), step) = (mpsc::unbounded_channel(), hosts.len().div_ceil(NODES_ASKED));
        for (address, key) in hosts.into_iter().step_by(step.max(1)) {
            let tell = tell.clone();
            // No one waits for the thread, since a name may take any time to resolve.
            thread::spawn(move || (knock(&address, SIGN_OF_LIFE_WITHIN) == Some(key)).then(|| tell.send(())));
        }
        drop(tell);
        tokio::time::timeout(SIGN_OF_LIFE_WITHIN, answers.recv()).await == Ok(Some(()))
    }
}
