//! Starts and signals processes so that none outlives its test, and no stranger is ever hit.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// A process group that is killed when this value goes away, even if the test itself is killed: its
/// leader is a shell that waits for the test's end of a pipe to close.
pub struct Group {
    leader: Child,
    children: Vec<Child>,
}

impl Default for Group {
    fn default() -> Self {
        let mut shell = Command::new("sh");
        // A group that is orphaned while one of its members is stopped gets SIGHUP.
        shell.args(["-c", "trap '' HUP; read _; kill -KILL 0"]).stdin(Stdio::piped()).process_group(0);
        Self { leader: shell.spawn().expect("sh starts"), children: Vec::new() }
    }
}

impl Group {
    /// Runs a command to its end. Whatever it leaves in the background ends with the group.
    pub fn run(&self, command: &mut Command) -> Output {
        let output = command.stdin(Stdio::null()).process_group(self.leader.id() as i32).output();
        output.unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"))
    }

    /// Starts a command that ends with the group.
    pub fn start(&mut self, command: &mut Command) {
        self.spawn(command);
    }

    /// The same, with all that it prints going to a file.
    pub(crate) fn spawn_to(&mut self, command: &mut Command, output: File) -> Handle {
        self.spawn(command.stdout(output.try_clone().expect("a file can be shared")).stderr(output))
    }

    fn spawn(&mut self, command: &mut Command) -> Handle {
        self.children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        let child = command.stdin(Stdio::null()).process_group(self.leader.id() as i32).spawn();
        let child = child.unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
        let handle = Handle::of(child.id());
        self.children.push(child);
        handle
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // Waiting closes the leader's input first.
        for child in [&mut self.leader].into_iter().chain(&mut self.children) {
            child.wait().expect("a child can be awaited");
        }
    }
}

/// Refers to one process for good, even after its id has been given to another.
pub(crate) struct Handle {
    pub pid: u32,
    pidfd: OwnedFd,
}

impl Handle {
    pub fn of(pid: u32) -> Self {
        let id = Pid::from_raw(pid as i32).expect("a process id is positive");
        let pidfd = pidfd_open(id, PidfdFlags::empty());
        Self { pid, pidfd: pidfd.unwrap_or_else(|error| panic!("process {pid} ended at once: {error}")) }
    }

    /// Does nothing if the process has ended.
    pub fn signal(&self, signal: Signal) {
        match pidfd_send_signal(&self.pidfd, signal) {
            Ok(()) | Err(Errno::SRCH) => {}
            Err(error) => panic!("cannot signal process {}: {error}", self.pid),
        }
    }

    pub fn ends_within(&self, time: Duration) -> bool {
        let time = Timespec::try_from(time).expect("the wait is short");
        let ready =
            rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], Some(&time)));
        ready.expect("a process can be polled") > 0
    }
}
