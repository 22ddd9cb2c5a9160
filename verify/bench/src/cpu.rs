//! The CPU time of processes on this machine.

use std::fs;

/// Clock ticks used so far by each process that could be read.
pub struct Sample(Vec<Option<u64>>);

impl Sample {
    pub fn of(pids: &[u32]) -> Self {
        Self(pids.iter().map(|&pid| ticks(pid)).collect())
    }

    /// Leaves out a process that ended in between, as happens when a benchmark kills a rack.
    pub fn seconds_since(&self, earlier: &Self) -> f64 {
        let used = self.0.iter().zip(&earlier.0).filter_map(|(now, then)| (*now)?.checked_sub((*then)?));
        used.sum::<u64>() as f64 / rustix::param::clock_ticks_per_second() as f64
    }
}

/// User and system time, with that of children that have ended.
pub fn ticks(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The name, in parentheses, may hold spaces. After it come fields 3 and up; the times are 14 to 17.
    let (_, fields) = stat.rsplit_once(") ")?;
    fields.split(' ').skip(11).take(4).map(|field| field.parse::<u64>().ok()).sum()
}
