//! Taking processes away for a time.
//!
//! On one machine the drill pauses them, which to their peers is a power cut: no link closes, and nothing
//! answers. Their ids stay valid and they come back with their memory, so the cluster is left as it was found.

use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use countersign_credentials::Process;
use countersign_types::ProcessId;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::note;
use crate::rig::{Rig, STATUS_EVERY};

/// Dropping it resumes whatever the drill paused.
#[derive(Default)]
pub struct Outage(Vec<OwnedFd>);

impl Drop for Outage {
    fn drop(&mut self) {
        // This fails only if the process has ended.
        self.0.iter().for_each(|process| _ = pidfd_send_signal(process, Signal::CONT));
    }
}

/// A handle that can reach no other process, even if the id in `cluster.json` has been reused.
fn find(process: &Process) -> Result<OwnedFd> {
    let handle =
        pidfd_open(Pid::from_raw(process.pid.try_into()?).context("it has no id")?, PidfdFlags::empty())?;
    let running = fs::read(format!("/proc/{}/cmdline", process.pid))?;
    ensure!(running == (process.argv.join("\0") + "\0").as_bytes(), "another program has its id");
    Ok(handle)
}

impl Rig<'_> {
    /// Pauses the members, or with `--outside` asks for them to be stopped.
    pub fn stop(&self, members: &[ProcessId]) -> Result<Outage> {
        let (names, mut outage): (Vec<_>, _) =
            (members.iter().map(|&id| self.name(id)).collect(), Outage::default());
        if self.options.outside {
            note(format_args!("waiting: stop {}", names.join(" ")));
            return Ok(outage);
        }
        let processes = self.folder.manifest().map(|manifest| manifest.processes).unwrap_or_default();
        for name in names {
            let listed = processes
                .iter()
                .find(|process| process.name == name)
                .context("cluster.json does not list it");
            let handle =
                listed.and_then(find).with_context(|| format!("cannot pause {name}; use --outside"))?;
            pidfd_send_signal(&handle, Signal::STOP)?;
            outage.0.push(handle);
        }
        Ok(outage)
    }

    /// Ends a member's process, and starts it again as `cluster.json` says. `dev` still stops it in the end.
    pub fn restart(&mut self, member: ProcessId) -> Result<()> {
        let name = self.name(member);
        if self.options.outside {
            note(format_args!(
                "waiting: restart {name} with its key and the charter file from the drill's folder"
            ));
            return Ok(());
        }
        self.end(member)?;
        self.linger()?;
        self.start_again(member)
    }

    pub fn process(&self, member: ProcessId) -> Result<Process> {
        let name = self.name(member);
        let process = self.folder.manifest()?.processes.into_iter().find(|process| process.name == name);
        process.with_context(|| format!("cluster.json does not list {name}; use --outside"))
    }

    pub fn end(&mut self, member: ProcessId) -> Result<()> {
        let process = self.process(member)?;
        // It may have ended by itself, on finding that its key has been replaced.
        find(&process).iter().for_each(|handle| _ = pidfd_send_signal(handle, Signal::TERM));
        self.until("the process has ended", |_| Ok(find(&process).is_err().then_some(())))
    }

    /// It does not wait, so it works even when the drill has been interrupted.
    pub fn start_again(&self, member: ProcessId) -> Result<()> {
        let (name, mut manifest) = (self.name(member), self.folder.manifest()?);
        let process = manifest.processes.iter_mut().find(|process| process.name == name);
        let process = process.with_context(|| format!("cluster.json no longer lists {name}"))?;
        let log = fs::File::options().append(true).open(&process.log)?;
        let mut command = Command::new(&process.argv[0]);
        command.args(&process.argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        process.pid = command.process_group(0).spawn()?.id();
        self.folder.save_manifest(&manifest)
    }

    /// Stops the active coordinator, whose key the drill then has to itself.
    pub fn take_coordinator(&mut self) -> Result<(ProcessId, Outage)> {
        let coordinator = self.map().coordinator();
        let (outage, name) = (self.stop(&[coordinator])?, self.name(coordinator));
        if self.options.outside {
            self.until("the coordinator is stopped", |rig| {
                rig.idle(STATUS_EVERY)?;
                let mut others = rig.statuses()?.into_values().flat_map(|status| status.others);
                Ok((!others.any(|other| other.name == name && other.live)).then_some(()))
            })?;
        }
        Ok((coordinator, outage))
    }

    /// The live nodes of the fullest node's rack. A rack that an earlier drill emptied would show little.
    pub fn some_rack(&self) -> Vec<ProcessId> {
        let (rack_of, mut nodes) =
            (|node| self.charter().member(node).map(|member| &member.rack), self.live_nodes());
        let rack =
            nodes.iter().max_by_key(|&&node| self.map().copies_on(node)).and_then(|&node| rack_of(node));
        nodes.retain(|&node| rack_of(node) == rack);
        nodes
    }

    /// With `--outside` any rack will do, and it need not come back.
    pub fn stop_rack(&self) -> Result<Outage> {
        if self.options.outside {
            note("waiting: stop every node of one rack");
            return Ok(Outage::default());
        }
        self.stop(&self.some_rack())
    }

    /// Ends an outage of nodes, and waits until the log has them alive.
    pub fn bring_back(&mut self, outage: Outage, nodes: &[ProcessId]) -> Result<()> {
        drop(outage);
        if self.options.outside {
            let names: Vec<_> = nodes.iter().map(|&id| self.name(id)).collect();
            note(format_args!("waiting: start {}", names.join(" ")));
        }
        self.until("the nodes are back", |rig| {
            Ok(nodes.iter().all(|&node| !rig.map().is_dead(node)).then_some(()))
        })
    }
}
