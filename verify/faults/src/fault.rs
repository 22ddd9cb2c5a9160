//! The faults, and how each is brought about and undone.

use countersign_testkit::eventually;

use crate::board::{Disk, Field};
use crate::{Rig, damage};

/// Further than `ONCE` ids are kept.
const DATE_JUMP_SECONDS: i64 = 100 * 3600;
/// Acknowledged writes that a restored disk lacks.
const WRITES_SINCE_BACKUP: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Fault {
    /// SIGKILL
    Kill,
    /// SIGTERM, on which a node hands over what it leads
    Terminate,
    /// SIGSTOP, which closes no connection
    Pause,
    /// Cut off both ways
    Isolate,
    /// Sends, but hears nothing
    Deafen,
    /// Hears, but is not heard
    Mute,
    /// Cut off together with the last router, whose clients go on asking a deposed leader
    Strand,
    /// Cut off from one other node only
    CutOneLink,
    DateForward,
    DateBackward,
    /// Restarted with nothing on its disk
    EmptyDisk,
    /// Restarted with a copy of its disk that lacks acknowledged writes
    OldDisk,
    /// Restarted with flipped bits in its write-ahead log
    FlipLog,
    /// Restarted with flipped bits in its store
    FlipStore,
    /// Restarted with flipped bits in its saved command log and reports
    FlipFiles,
    /// Dies in a write of which only every other sector lands
    TornWrite,
    /// One sync fails, and the next would succeed
    FailedSync,
    /// Every sync takes 50 ms more
    SlowDisk,
    /// Writes and syncs do not return
    HungDisk,
    /// Writes fail for want of space
    FullDisk,
}

impl Fault {
    fn is_partition(self) -> bool {
        matches!(self, Self::Isolate | Self::Deafen | Self::Mute | Self::Strand | Self::CutOneLink)
    }

    /// The part of a data folder in which it flips bits.
    fn flipped_part(self) -> Option<&'static str> {
        match self {
            Self::FlipLog => Some("wal"),
            Self::FlipStore => Some("store"),
            Self::FlipFiles => Some("files"),
            _ => None,
        }
    }
}

impl Rig {
    /// A node that is new, or had its disk emptied, may have no file to damage yet.
    pub fn can_inject(&self, fault: Fault, victims: &[String]) -> bool {
        let has_files =
            |name, part| !damage::files_under(&self.cluster.member(name).data_dir.join(part)).is_empty();
        fault.flipped_part().is_none_or(|part| victims.iter().all(|victim| has_files(victim, part)))
    }

    /// Returns once the fault has taken hold.
    pub fn inject(&mut self, fault: Fault, victims: &[String]) {
        self.note(format_args!("{fault:?} on {}", victims.join(" ")));
        // A cut is noticed by whoever is sent something first, on either side.
        let witnesses = if fault.is_partition() { self.cluster.names(|_| true) } else { victims.to_vec() };
        let hits_before = self.hits(&witnesses);
        let others = self.cluster.names(|member| !victims.contains(&member.name));
        match fault {
            Fault::Kill => return self.cluster.kill(victims),
            Fault::Terminate => return self.cluster.terminate(victims),
            Fault::Pause => return self.cluster.pause(victims),
            Fault::EmptyDisk | Fault::OldDisk | Fault::FlipLog | Fault::FlipStore | Fault::FlipFiles => {
                return victims.iter().for_each(|victim| self.restart_damaged(fault, victim));
            }
            Fault::Mute => self.cut(victims, &others),
            Fault::Deafen => self.cut(&others, victims),
            Fault::Isolate => self.separate(victims, &others),
            Fault::Strand => {
                let router = self.cluster.with_role("router").pop().expect("there is a router");
                let others: Vec<_> = others.into_iter().filter(|other| *other != router).collect();
                self.separate(&[victims, &[router]].concat(), &others);
            }
            Fault::CutOneLink => {
                let is_peer = |other: &String| {
                    self.cluster.member(other).role == "node" && self.cluster.is_running(other)
                };
                self.separate(victims, &others.into_iter().filter(is_peer).take(1).collect::<Vec<_>>());
            }
            Fault::DateForward => self.set(victims, Field::DateOffsetSeconds, DATE_JUMP_SECONDS),
            Fault::DateBackward => self.set(victims, Field::DateOffsetSeconds, -DATE_JUMP_SECONDS),
            Fault::TornWrite => self.set(victims, Field::Disk, Disk::TearsAWrite as i64),
            Fault::FailedSync => self.set(victims, Field::Disk, Disk::FailsOneSync as i64),
            Fault::SlowDisk => self.set(victims, Field::Disk, Disk::Slow as i64),
            Fault::HungDisk => self.set(victims, Field::Disk, Disk::Hung as i64),
            Fault::FullDisk => self.set(victims, Field::Disk, Disk::Full as i64),
        }
        eventually("the fault has met a system call", || {
            if self.hits(&witnesses) > hits_before {
                Ok(())
            } else {
                Err(format!("{fault:?} has had no effect"))
            }
        });
        if matches!(fault, Fault::TornWrite | Fault::FailedSync) {
            eventually("the victims have ended", || {
                match victims.iter().find(|name| self.cluster.is_running(name)) {
                    Some(name) => Err(format!("{name} goes on after {fault:?}")),
                    None => Ok(()),
                }
            });
        }
    }

    /// Ends the fault, and starts the victims again if it is one that stops a process. Healing any
    /// partition heals all.
    pub fn heal(&mut self, fault: Fault, victims: &[String]) {
        self.note(format_args!("healing {fault:?} on {}", victims.join(" ")));
        self.set(victims, Field::Disk, Disk::Sound as i64);
        self.set(victims, Field::DateOffsetSeconds, 0);
        match fault {
            Fault::Kill | Fault::Terminate | Fault::TornWrite | Fault::FailedSync => self.restart(victims),
            Fault::Pause => self.cluster.resume(victims),
            _ if fault.is_partition() => self.set(&self.cluster.names(|_| true), Field::DeafTo, 0),
            _ => {}
        }
    }

    fn restart_damaged(&mut self, fault: Fault, victim: &String) {
        let victims = std::slice::from_ref(victim);
        let data = self.cluster.member(victim).data_dir.clone();
        let backup = self.cluster.scratch().join("backup");
        if fault == Fault::OldDisk {
            // A copy of a stopped process's files is what a snapshot of its volume would hold.
            self.cluster.pause(victims);
            damage::copy(&data, &backup);
            self.cluster.resume(victims);
            self.load.wait_for_writes(WRITES_SINCE_BACKUP);
        }
        // A page that outlived the process would give another disk away before any peer had to.
        match fault.flipped_part() {
            Some(_) => self.cluster.kill(victims),
            None => self.cluster.lose_power(victims),
        }
        match fault.flipped_part() {
            Some(part) => {
                let flipped = damage::flip_bits(&data.join(part), &mut self.random);
                assert!(flipped > 0, "{victim} has nothing in {part}");
            }
            None if fault == Fault::OldDisk => damage::copy(&backup, &data),
            None => damage::empty(&data),
        }
        self.restart(victims);
    }

    fn separate(&self, one_side: &[String], other_side: &[String]) {
        self.cut(one_side, other_side);
        self.cut(other_side, one_side);
    }

    /// Holds what the senders send to the receivers, until any partition is healed.
    pub fn cut(&self, senders: &[String], receivers: &[String]) {
        let senders = senders.iter().fold(0, |mask, sender| mask | 1 << self.slot(sender));
        for slot in receivers.iter().map(|receiver| self.slot(receiver)) {
            self.board.set(slot, Field::DeafTo, self.board.get(slot, Field::DeafTo) | senders);
        }
    }

    fn set(&self, names: &[String], field: Field, value: i64) {
        names.iter().for_each(|name| self.board.set(self.slot(name), field, value));
    }

    fn hits(&self, names: &[String]) -> i64 {
        names.iter().map(|name| self.board.get(self.slot(name), Field::Hits)).sum()
    }
}
