//! What it costs clients that this node leads: how long a request waits here, on an average that fades.
//!
//! A request that comes at a random moment falls into a stall in proportion to its length, and then waits for half of
//! it. So stalls count by their squares. Ticks are such moments, and so nothing is measured for each request.
//!
//! The average is also the back-off. Trouble that is worse, longer or repeated leaves more of it to fade.
//!
//! It is blind to short stalls, and late for a queue that grows. So a node whose [tail](Tail) or network has been far worse
//! than its peers' for a moment has its average raised to the limit.

use countersign_types::Millis;
use countersign_types::machine::TICK_MS;

use crate::limits::*;
use crate::tail::Tail;

/// A mean of waits, and whether it is far above what is usual among peers.
#[derive(Default)]
struct Wait {
    mean_ms: f64,
    /// What that was when it was last judged.
    judged_ms: f64,
    tail: Tail,
    /// Since when its tail or its network has been at the limit.
    acute_since: Option<Millis>,
}

fn limit_ms(usual_ms: Millis) -> Millis {
    SLOW_COST_MS.max(SLOW_COST_FACTOR * usual_ms)
}

impl Wait {
    /// Returns whether that has raised the mean. Only trouble that goes on does.
    fn note_acute(
        &mut self,
        now: Millis,
        stall_ms: Option<Millis>,
        queue_ms: Millis,
        usual_ms: Millis,
    ) -> bool {
        self.tail.note_tick(now, stall_ms);
        let (cost_ms, limit_ms) = (queue_ms.max(self.tail.wait_ms() * 2 / 3), limit_ms(usual_ms));
        self.acute_since = (cost_ms >= limit_ms).then(|| self.acute_since.unwrap_or(now));
        let has_lasted =
            |since| now - since >= *ACUTE_FOR_MS.start().max(&(ACUTE_FOR_MS.end() * limit_ms / cost_ms));
        let is_acute = self.acute_since.is_some_and(has_lasted) && (stall_ms.is_some() || queue_ms > 0);
        if is_acute {
            self.mean_ms = self.mean_ms.max(limit_ms as f64);
        }
        is_acute
    }

    /// A wait that is fading does not become too long, since those of peers may only have faded sooner.
    fn is_too_long(&mut self, was_too_long: bool, usual_ms: Millis) -> bool {
        let limit_ms = limit_ms(usual_ms) as f64;
        let before_ms = std::mem::replace(&mut self.judged_ms, self.mean_ms);
        self.mean_ms >= if was_too_long { limit_ms / 2.0 } else { limit_ms.max(before_ms) }
    }
}

#[derive(Default)]
pub struct Cost {
    whole: Wait,
    /// If that is too long, the node declines to lead.
    pub on_probation: bool,
    /// The part that a promise to a peer waits for too: the event loop and the network. It leaves out the disk and routers'
    /// complaints, which a lying node can bring about.
    for_promises: Wait,
    is_slow: bool,
    /// If that is too long, the node asks its peers not to wait for it. Its ranges then cannot do without another voter, so
    /// it stops that at `well_at`, however much is left to fade.
    pub sits_out: bool,
    well_at: Millis,
    /// Until then a peer's messages may be what holds the loop up, so no wait counts toward sitting out.
    excused_until: Millis,
    /// The event loop's part, over the last few ticks.
    pub late_ms: f64,
    paused_ms: f64,
    ticked_at: Option<Millis>,
    /// A mean that fades only as syncs come, since an idle node's disk is no faster for having nothing to do.
    sync_ms: f64,
    syncs: f64,
    synced_at: Millis,
    last_syncs_ms: [Millis; 2],
    lookups: Lookups,
    /// A mean of what a lookup takes, which stays while there are none.
    lookup_ms: f64,
}

/// Reads of the disk that clients wait for.
#[derive(Default)]
struct Lookups {
    at: Millis,
    running: u64,
    ended: u64,
    /// Since they were last counted: for how long any ran, the sum of their times, and how many had ended before.
    busy_ms: Millis,
    summed_ms: Millis,
    counted: u64,
}

/// What is left of a sum after this long.
fn fade(elapsed_ms: Millis) -> f64 {
    COST_WINDOW_MS as f64 / (COST_WINDOW_MS + elapsed_ms) as f64
}

/// In a longer stall peers take the node's ranges, and clients wait no more for it.
fn stall_cost(length_ms: Millis) -> f64 {
    (length_ms.min(SILENT_AFTER_MS) as f64).powi(2) / 2.0 / COST_WINDOW_MS as f64
}

impl Cost {
    /// Any message now loses `network_ms` on its way to the node, or `queue_ms` by the latest signs, and a request
    /// `unreached_ms` besides.
    pub fn note_tick(
        &mut self,
        now: Millis,
        [network_ms, queue_ms, unreached_ms]: [Millis; 3],
        usual_ms: Millis,
    ) {
        let gap_ms = self.ticked_at.replace(now).map_or(0, |at| now - at);
        let late_ms = gap_ms.saturating_sub(TICK_MS);
        let stall_ms = late_ms.min(SILENT_AFTER_MS) as f64;
        self.late_ms += (stall_ms - self.late_ms) / LATE_TICKS;
        self.count_lookups();
        let each_tick = |wait_ms: f64| wait_ms * TICK_MS as f64 / COST_WINDOW_MS as f64;
        let added_ms = stall_cost(late_ms) + each_tick(stall_ms + network_ms as f64);
        self.whole.mean_ms = (self.whole.mean_ms + added_ms + each_tick(unreached_ms as f64)) * fade(gap_ms);
        let is_excused = now < self.excused_until;
        let counted_ms = if is_excused { 0.0 } else { added_ms };
        self.for_promises.mean_ms = (self.for_promises.mean_ms + counted_ms) * fade(gap_ms);
        if late_ms > TICK_MS || self.late_ms + network_ms as f64 >= SLOW_COST_MS as f64 / 2.0 {
            self.well_at = now + OWN_FAILURE_MS;
        }
        // A loop that is merely busy may miss one tick. A stall begins half way between two, on average.
        let stall_ms = (late_ms > TICK_MS).then_some(SILENT_AFTER_MS.min(late_ms + TICK_MS / 2));
        self.paused_ms = (self.paused_ms + stall_ms.unwrap_or(0) as f64) * fade(gap_ms);
        self.on_probation |= self.whole.note_acute(now, stall_ms, queue_ms, usual_ms);
        let (stall_ms, queue_ms) = if is_excused { (None, 0) } else { (stall_ms, queue_ms) };
        if self.for_promises.note_acute(now, stall_ms, queue_ms, usual_ms) {
            (self.is_slow, self.sits_out) = (true, true);
        }
    }

    pub fn note_demanding_peer(&mut self, now: Millis) {
        self.excused_until = now + DEMANDING_PEER_MS;
    }

    pub fn note_sync(&mut self, now: Millis, took_ms: Millis) {
        self.whole.mean_ms += stall_cost(took_ms);
        self.last_syncs_ms = [self.last_syncs_ms[1], took_ms];
        self.syncs = self.syncs * fade(now - std::mem::replace(&mut self.synced_at, now)) + 1.0;
        self.sync_ms += (took_ms as f64 - self.sync_ms) / self.syncs;
    }

    /// For the end of each turn. Those that only queue do not count, since a load is no reason to move leaders.
    pub fn note_lookups(&mut self, now: Millis, [begun, ended]: [u64; 2]) {
        let lookups = &mut self.lookups;
        let elapsed_ms = now - std::mem::replace(&mut lookups.at, now);
        lookups.busy_ms += elapsed_ms * lookups.running.min(1);
        lookups.summed_ms += elapsed_ms * lookups.running.min(LOOKUPS_AT_ONCE);
        (lookups.running, lookups.ended) = (begun - ended, ended);
    }

    fn count_lookups(&mut self) {
        let Lookups { ended, busy_ms, summed_ms, counted, .. } = &mut self.lookups;
        if ended > counted {
            let took_ms = (std::mem::take(summed_ms) / (*ended - *counted)).min(SILENT_AFTER_MS) as f64;
            self.whole.mean_ms +=
                took_ms * std::mem::take(busy_ms).min(SILENT_AFTER_MS) as f64 / COST_WINDOW_MS as f64;
            self.lookup_ms += (took_ms - self.lookup_ms) / LATE_TICKS;
            *counted = *ended;
        }
    }

    pub fn judge(&mut self, usual_ms: Millis) {
        self.on_probation = self.whole.is_too_long(self.on_probation, usual_ms);
    }

    pub fn judge_promises(&mut self, usual_ms: Millis) {
        self.is_slow = self.for_promises.is_too_long(self.is_slow, usual_ms);
        self.sits_out = self.is_slow && self.ticked_at < Some(self.well_at);
    }

    /// For peers to compare theirs with. Where all disks or links are slow, a node that has been busy must not stand
    /// out from one that is idle or has just started.
    pub fn told_ms(&self, network_ms: Millis) -> Millis {
        let mean_ms = self.whole.mean_ms.max(self.sync_ms.max(self.lookup_ms) / 2.0) as Millis;
        network_ms.max(mean_ms).max(self.whole.tail.wait_ms().max(self.steady_sync_ms()) / 2)
    }

    /// What both of its last two syncs took.
    pub fn steady_sync_ms(&self) -> Millis {
        self.last_syncs_ms[0].min(self.last_syncs_ms[1])
    }

    /// For operators. A disk that turns slow ends few syncs, so the quick ones before it hold the mean down for long.
    pub fn recent_sync_ms(&self, now: Millis) -> Millis {
        let sync_ms = self.steady_sync_ms().max(self.sync_ms as Millis);
        if now - self.synced_at < COST_WINDOW_MS { sync_ms } else { 0 }
    }

    pub fn paused_percent(&self) -> u8 {
        (100.0 * self.paused_ms / COST_WINDOW_MS as f64) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in which probation begins and ends, for a node that stalls this long in each period of a minute.
    fn changes(stall_ms: Millis, period_ms: Millis, usual_ms: Millis) -> Vec<Millis> {
        let mut cost = Cost::default();
        let ticks =
            (0..120_000).step_by(20).filter(|now| *now >= 60_000 || now % period_ms < period_ms - stall_ms);
        let changes = ticks.filter(|&now| {
            let was = cost.on_probation;
            cost.note_tick(now, [0; 3], usual_ms);
            cost.judge(usual_ms);
            was != cost.on_probation
        });
        changes.map(|now| now / 1000).collect()
    }

    #[test]
    fn the_worse_a_node_stalls_the_sooner_its_probation_begins_and_the_later_it_ends() {
        assert_eq!([changes(200, 220, 1), changes(1_000, 3_000, 1)], [[1, 90], [6, 78]]);
    }

    #[test]
    fn stalls_that_a_peer_causes_make_a_node_give_up_leading_but_not_sit_out() {
        for is_flooded in [false, true] {
            let mut cost = Cost::default();
            for now in (0..10_000).step_by(100) {
                is_flooded.then(|| cost.note_demanding_peer(now));
                cost.note_tick(now, [0; 3], 0);
                cost.judge(0);
                cost.judge_promises(0);
            }
            assert_eq!((cost.on_probation, cost.sits_out), (true, !is_flooded));
        }
    }

    #[test]
    fn short_stalls_are_a_cause_if_they_set_the_tail_and_it_does_not_flap() {
        assert_eq!([changes(60, 260, 1).len(), changes(100, 2_000, 0).len()], [2, 2]);
    }

    #[test]
    fn a_rare_hitch_is_no_cause_and_nor_are_stalls_that_peers_share() {
        assert_eq!([changes(100, 4_000, 0), changes(5_000, 60_000, 0), changes(200, 220, 40)], [[0; 0]; 3]);
    }

    #[test]
    fn trouble_that_peers_shared_is_no_cause_once_it_is_over() {
        for (outside_ms, is_slow) in [(0, false), (30, true)] {
            let mut cost = Cost::default();
            for now in (0..25_000).step_by(20) {
                let is_shared = now < 20_000;
                cost.note_tick(now, [if is_shared { 30 } else { outside_ms }, 0, 0], 30);
                cost.judge(if now < 21_000 { 30 } else { 1 });
            }
            assert_eq!(cost.on_probation, is_slow);
        }
    }

    /// Whether ten seconds bring probation, if this many lookups always wait for a disk that takes so long for each.
    fn is_slow_with(waiting: u64, each_ms: u64) -> bool {
        let mut cost = Cost::default();
        for now in 0..10_000 {
            let ended = now * waiting.min(LOOKUPS_AT_ONCE) / each_ms;
            cost.note_lookups(now, [ended + waiting, ended]);
            (now % TICK_MS == 0).then(|| cost.note_tick(now, [0; 3], 0));
        }
        cost.judge(0);
        cost.on_probation
    }

    #[test]
    fn a_disk_that_reads_slowly_is_a_cause_and_a_long_queue_at_a_quick_one_is_not() {
        assert_eq!(
            [is_slow_with(1, 100), is_slow_with(200, 100), is_slow_with(4_000, 5)],
            [true, true, false]
        );
    }

    #[test]
    fn an_idle_node_still_tells_peers_how_slow_its_disk_is_but_not_operators() {
        let mut cost = Cost::default();
        cost.note_sync(0, 30);
        (0..60_000).step_by(20).for_each(|now| cost.note_tick(now, [0; 3], 0));
        assert_eq!((cost.told_ms(0), cost.recent_sync_ms(0), cost.recent_sync_ms(60_000)), (15, 30, 0));
    }

    #[test]
    fn operators_are_told_of_a_disk_that_turns_slow_however_many_quick_syncs_came_before() {
        let mut cost = Cost::default();
        (0..10_000).for_each(|now| cost.note_sync(now, 1));
        let told = [(10_600, 600), (11_200, 600), (11_800, 600), (11_801, 1)].map(|(now, took_ms)| {
            cost.note_sync(now, took_ms);
            cost.recent_sync_ms(now)
        });
        assert_eq!(told, [1, 600, 600, 1]);
    }
}
