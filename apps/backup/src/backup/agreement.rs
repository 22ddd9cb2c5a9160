//! Has all the runs of one backup write the same manifest, so that one whose request arrives late changes nothing.
//!
//! Two runs that copied one span make different manifests. Like a [claim](super::claim), the choice between them needs
//! no conditional write. In each round a run *offers* a digest and lists the offers. If it sees no other, it marks its
//! own *firm* and lists them again, and if there is still no other, that digest is chosen. Any other offer is then later
//! than the mark, so whoever sees two offers also finds the mark, and goes on with that digest. Without a mark all go on
//! with the lowest. No run waits for another, so any may stall or die at any point.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use super::cluster::Cluster;
use super::limits::*;
use super::manifest::Manifest;
use super::plan::{self, Plan};
use super::vault::Vault;

/// Fails if the backup has been finished or given up meanwhile.
pub async fn choose(own: Manifest, plan: &Plan, vault: &Vault, cluster: &Cluster) -> Result<Manifest> {
    let (drafts, own_digest) = (Drafts { plan, vault, cluster }, own.digest_text());
    plan::save(vault, &plan.draft_name(&own_digest), &own, cluster).await?;
    let mut digest = own_digest.clone();
    for round in 0.. {
        let (offer, firm) = (format!("{round}-offer-"), format!("{round}-firm-"));
        let mut is_unopposed = true;
        for kind in [&offer, &firm] {
            if is_unopposed {
                drafts.post(&format!("{kind}{digest}")).await?;
                is_unopposed = drafts.digests(&offer).await?.iter().all(|other| *other == digest);
            }
        }
        if is_unopposed {
            break;
        }
        let (marked, offered) = (drafts.digests(&firm).await?, drafts.digests(&offer).await?);
        digest = marked.into_iter().chain(offered).next().unwrap_or(digest);
    }
    // The drafts are deleted once there is a manifest, and a choice that was made after that is void.
    plan.check_under_way(vault, cluster).await?;
    if digest == own_digest {
        return Ok(own);
    }
    let name = plan.draft_name(&digest);
    let is_chosen = |it: &Manifest| it.digest_text() == digest && plan.led_to(it);
    let chosen = plan::load(vault, &name, cluster).await?.filter(is_chosen);
    chosen.with_context(|| format!("{name} of {vault} is missing, or is not this backup's"))
}

struct Drafts<'a> {
    plan: &'a Plan,
    vault: &'a Vault,
    cluster: &'a Cluster,
}

impl Drafts<'_> {
    /// Returns once it is listed. A store whose listings lag has by then listed what was written before it.
    async fn post(&self, mark: &str) -> Result<()> {
        let Self { plan, vault, cluster } = self;
        let (name, started) = (plan.draft_name(mark), Instant::now());
        vault.write(&name, Vec::new()).await?;
        while !plan.drafts(vault).await?.contains(&name) {
            plan.check_under_way(vault, cluster).await?;
            ensure!(started.elapsed() < RETRY_FOR, "{vault} does not list what is written to it");
            tokio::time::sleep(LOOK_AT_DRAFTS_EVERY).await;
        }
        Ok(())
    }

    async fn digests(&self, kind: &str) -> Result<BTreeSet<String>> {
        let (names, prefix) = (self.plan.drafts(self.vault).await?, self.plan.draft_name(kind));
        Ok(names.iter().filter_map(|name| name.strip_prefix(&prefix)).map(str::to_owned).collect())
    }
}
