//! What the archive shows of whether its cluster may still take writes, which a promoted standby would lack.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_feeder::Fence;

use super::archive::{Archive, Stored};
use super::limits::*;
use super::moment::describe;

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

    /// Whether beat after beat brings writes that were made after this call. It takes no time unless the archive has just had one.
    pub async fn is_taking_writes(&self) -> Result<bool> {
        let (_, mut end) = self.ends().await?;
        let age = Duration::from_millis(countersign_net::now().unix_ms.saturating_sub(end.latest_ms()));
        let (stored, mut is_present) = (end.beat, false);
        while end.records() > 0 && age < 2 * BUSY_BEAT_WITHIN {
            let Some(next) = self.next_within(&end, BUSY_BEAT_WITHIN).await? else { break };
            if is_present {
                return Ok(next.records() > 0);
            }
            (is_present, end) = (next.closed_after > stored, next);
        }
        Ok(false)
    }
}
