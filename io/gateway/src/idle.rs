//! How many of the cores that the process may use have nothing to do.

use std::time::Instant;

use rustix::thread::CpuSet;

/// When it last looked, and the clock ticks for which they had been idle by then.
#[derive(Default)]
pub struct IdleCores(Option<(Instant, u64)>);

impl IdleCores {
    /// In percent of a core, since the last call. A system that does not tell has none.
    pub fn take_percent(&mut self) -> usize {
        let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks = rustix::thread::sched_getaffinity(None).map_or(0, |cores| idle_ticks(&text, &cores));
        let Some((then, before)) = self.0.replace((Instant::now(), ticks)) else { return 0 };
        let all = then.elapsed().as_secs_f32() * rustix::param::clock_ticks_per_second() as f32;
        (100.0 * ticks.saturating_sub(before) as f32 / all) as usize
    }
}

/// They are the fourth and fifth times of proc_stat(5). A core whose task waits for a disk is free for another.
fn idle_ticks(stat: &str, cores: &CpuSet) -> u64 {
    let of_line = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        words.next()?.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
        words.skip(3).take(2).map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()
    };
    stat.lines().filter_map(of_line).sum()
}

#[test]
fn only_the_cores_that_may_be_used_count() {
    let mut cores = CpuSet::new();
    cores.set(1);
    let stat = "cpu  3 3 3 130 12 3\ncpu0 1 1 1 100 10 1\ncpu1 2 2 2 30 2 2\nctxt 7\n";
    assert_eq!(idle_ticks(stat, &cores), 32);
}
