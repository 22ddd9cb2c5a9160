//! What a node says about itself in its heartbeats.

use countersign_raft::Environment;
use countersign_types::disk::Usage;
use countersign_types::snapshot;
use countersign_types::wire::health::NodeStats;

use super::Node;
use crate::executor::Executor;
use crate::restart;
use crate::scrub::disputes;
use crate::transfer::single_source;

impl Node {
    /// Whether all its copies could stand in for others, as of its last heartbeat, or else why not.
    pub fn readiness(&self) -> Result<(), &'static str> {
        let Executor { env, replicas, .. } = &self.executor;
        let map = env.chain.map();
        let checks = [
            (env.is_sound(), "its disk makes no progress"),
            (env.is_healthy(), "it is cut off from the cluster"),
            (!env.local.disk_full, "its disk is full"),
            (map.height() > 0 || env.chain.head_age_ms(env.clock).is_some(), "it has no map yet"),
            (!map.is_dead(env.me), "it has been declared dead, and is not yet revived"),
            (
                self.survey.has_caught_up && (map.copies_on(env.me) == 0 || replicas.all().next().is_some()),
                "some of its copies are catching up, or have no leader",
            ),
        ];
        checks.into_iter().try_for_each(|(holds, otherwise)| holds.then_some(()).ok_or(otherwise))
    }

    pub(super) fn stats(&mut self) -> NodeStats {
        restart::note_losses(&mut self.executor);
        let mut counted = self.executor.stats().clone();
        let Executor { env, replicas, services, .. } = &self.executor;
        let Usage { stored_bytes, free_bytes, row_bytes, keys, lacks_memory } = services.store.usage();
        let (mut estimated_bytes, mut follows) = (0_u64, None);
        let (last, was_owing) = (std::mem::take(&mut self.survey), std::mem::take(&mut self.owing));
        self.survey = last.next(env);
        let mut waits = Vec::from_iter(env.local.permit.unsigned_losses().map(|(_, it)| it.since_ms));
        // One pass, since each copy is a miss in the processor's cache.
        for replica in replicas.all_prefetched() {
            let copy = &replica.state;
            counted.copies += 1;
            if copy.raft.awaits_silent_voter(env) {
                counted.unproved.get_or_insert((env.starts.saved.history.first_id(), 0)).1 += 1;
            }
            waits.extend(replica.unsigned_wait(env).map(|wait| wait.since_ms));
            self.owing.add(replica, &was_owing, env);
            counted.short_of_sources += u32::from(replica.lacks_a_source(env));
            counted.short_of_witnesses +=
                u32::from(env.starts.awaits_witnesses(env.me, &copy.latest().voters));
            counted.is_settling |= disputes::is_settling(copy);
            counted.leaders += u32::from(copy.serves());
            counted.snapshots.extend(replica.open_snapshots());
            follows = follows.max(copy.follows_feed().then_some(true).or(copy.is_whole().then_some(false)));
            if !copy.summary.closed.is_empty() && copy.serves() {
                let followed_ms =
                    copy.summary.closed.iter().map(|it| Some(it.stage.followed()?.time_ms)).min().flatten();
                counted.restoring += u32::from(followed_ms.is_none());
                counted.followed_ms = followed_ms.into_iter().chain(counted.followed_ms).min();
            }
            self.survey.add(replica, &last, env, &mut counted);
            if env.chain.map().orders().len() > 0 {
                counted.bytes_to_copy = counted.bytes_to_copy.saturating_add(replica.bytes_to_copy(env));
                estimated_bytes = estimated_bytes.saturating_add(copy.estimated_bytes());
            }
        }
        self.survey.finish(env.me, &mut counted);
        counted.follows = follows.filter(|&follows| follows || self.survey.has_caught_up);
        // The copies' estimates count overwrites as growth, and the store knows what all of them come to.
        if estimated_bytes > row_bytes {
            let scaled = u128::from(counted.bytes_to_copy) * u128::from(row_bytes);
            counted.bytes_to_copy = scaled.div_ceil(estimated_bytes.into()) as u64;
        }
        let (waiting, oldest) = (&self.server.waiting, self.server.reminders.oldest.unzip());
        (counted.lock_waits, counted.lock_waiters) = (waiting.waits, waiting.len() as u32);
        (counted.oldest_lock_ms, counted.oldest_lock_ranges) = (oldest.0.unwrap_or(0), oldest.1);
        counted.snapshots = snapshot::gather(counted.snapshots);
        counted.snapshots.truncate(2 * snapshot::MAX_OPEN);
        let (cost, now) = (&self.heartbeats.own.cost, env.now());
        NodeStats {
            counted_at_ms: now,
            disk_full: env.local.disk_full,
            keeps_dropped_writes: services.keep.has_pinned(),
            disputed_versions: env.local.versions.all().count() as u32,
            single_source: single_source::ticket(waits.into_iter(), env),
            owing: self.owing.ticket(env),
            lacks_page: services.wal.page.is_none(),
            lacks_memory,
            feed_lag_ms: self.feed.lag_ms(env),
            stored_bytes,
            free_bytes,
            encryption: services.store.encryption(),
            keys,
            sync_ms: cost.recent_sync_ms(now).max(services.wal.waiting_since.map_or(0, |since| now - since)),
            paused_percent: cost.paused_percent(),
            ..counted
        }
    }
}
