//! Starts a machine's processes, notices their deaths, and stops them. It restarts none by itself.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use countersign_credentials::{Manifest, Process, create_disk_key};
use countersign_types::{Charter, Member, Role};
use rustix::process::{Pid, Signal, kill_process};

use crate::folder::{self, Folder};
use crate::limits::*;
use crate::output::{note, plain, word};
use crate::roles::machine::{ALONE, default_memory};
use crate::roles::node::{LEAST_MEMORY, Memory, parse_memory};
use crate::roles::router::TlsArgs;
use crate::roles::stop::{StopFile, StopWatcher};

/// What may differ from one run of a cluster to the next.
#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    /// The memory that each node keeps to. With `auto` they share half of the machine's, up to 1GiB each in `dev`
    #[arg(long, alias = "memory-bytes", value_name = "SIZE", default_value = "auto", value_parser = parse_memory)]
    pub memory: Memory,
}

impl Settings {
    /// For each of this many nodes. By default they take no more than `most_bytes`.
    pub fn memory_bytes(&self, nodes: usize, most_bytes: usize) -> usize {
        // They will share this process's cgroup, even though it is alone there now.
        let share = || default_memory(ALONE) / nodes.max(1);
        self.memory.0.unwrap_or_else(|| share().clamp(LEAST_MEMORY.as_u64() as usize, most_bytes))
    }
}

/// Dropping it stops the processes.
pub struct Supervisor {
    /// Holds the keys and the charter.
    folder: Folder,
    /// Holds what running makes: data, logs and the manifest.
    state: Folder,
    pub manifest: Manifest,
    /// Those that have not been seen to end, by their place in the manifest.
    children: BTreeMap<usize, Child>,
    stop_file: StopFile,
    signals: StopWatcher,
    _only_supervisor: File,
}

impl Supervisor {
    /// Claims `state`, and stops whatever an earlier supervisor left running there.
    pub fn claim(folder: &Folder, state: &Folder) -> Result<Self> {
        let root = state.root().display();
        folder::create_private(&state.logs())?;
        let lock = File::create(state.root().join("countersign.lock"))
            .with_context(|| format!("cannot write in {root}"))?;
        ensure!(
            lock.try_lock().is_ok(),
            "the cluster in {root} is running; stop it, or choose another folder"
        );
        let stop_file = StopFile::open(&stop_path(state))?;
        ensure!(
            stop_file.stop_all(STOP_WITHIN)?,
            "processes from an earlier run in {root} do not stop; they may be paused, so resume or end them"
        );
        Ok(Self {
            folder: folder.clone(),
            state: state.clone(),
            manifest: Manifest::default(),
            children: BTreeMap::new(),
            stop_file,
            signals: StopWatcher::new(None)?.ending_with_terminal()?,
            _only_supervisor: lock,
        })
    }

    /// Lists a process, for [`Self::start_all`] to start. `routers` is how many this machine runs in all.
    pub fn add(
        &mut self,
        (member, charter): (&Member, &Charter),
        [listen, forward_listen]: [Option<SocketAddr>; 2],
        memory_bytes: usize,
        tls: &TlsArgs,
        routers: usize,
    ) -> Result<()> {
        let Member { name, role, rack, .. } = member.clone();
        let (data_dir, log) = (self.state.data(&name), self.state.log(&name));
        let mut paths = vec![
            ("--key", self.folder.key(&name)),
            ("--disk-key", provide_disk_key(self.folder.disk_key(&name), &data_dir)?),
            ("--charter", self.folder.charter()),
            ("--data-dir", data_dir.clone()),
            ("--log-file", log.clone()),
            ("--stop-file", stop_path(&self.state)),
        ];
        paths.extend((role == Role::Node).then(|| ("--run-dir", self.state.root().join("run").join(&name))));
        if role == Role::Router {
            self.manifest.routers.extend(listen);
            paths.push(("--users", self.folder.users()));
            paths.extend(tls.tls_certificate.clone().map(|path| ("--tls-certificate", path)));
            paths.extend(tls.tls_key.clone().map(|path| ("--tls-key", path)));
        } else if role == Role::Reader {
            self.manifest.feed = self.manifest.feed.or(listen);
            paths.push(("--to", self.state.feed()));
            paths.extend(Some(("--identity", self.folder.identity())).filter(|(_, path)| path.exists()));
            paths.extend(listen.map(|_| ("--users", self.folder.users())));
        }

        let command = if role == Role::Reader { "feeder".to_owned() } else { word(&role) };
        let mut argv = vec![text(&std::env::current_exe()?)?, command];
        for (flag, path) in paths {
            argv.extend([flag.to_owned(), text(&path)?]);
        }
        argv.extend(listen.into_iter().flat_map(|address| ["--listen".to_owned(), address.to_string()]));
        argv.extend(
            forward_listen
                .into_iter()
                .flat_map(|address| ["--forward-listen".to_owned(), address.to_string()]),
        );
        if role == Role::Node {
            argv.extend(["--memory".to_owned(), memory_bytes.to_string()]);
        } else if role == Role::Router && routers > 1 {
            argv.extend(["--threads".to_owned(), countersign_gateway::Threads::each_of(routers).to_string()]);
        } else if let Some(index) = charter.feeders.iter().position(|&id| charter.name(id) == name) {
            argv.extend(["--share".to_owned(), format!("{}/{}", index + 1, charter.feeders.len())]);
        }
        self.manifest.processes.push(Process {
            name,
            role,
            rack,
            site: charter.by_key(&member.key).and_then(|id| charter.site(id)).map(str::to_owned),
            pid: 0,
            argv,
            data_dir,
            log,
            address: listen,
        });
        Ok(())
    }

    /// Starts each listed process that is not running, and writes the manifest.
    pub fn start_all(&mut self) -> Result<()> {
        // Approvers go first, since every other process begins by dialling them.
        let mut order: Vec<_> = self.manifest.processes.iter_mut().enumerate().collect();
        order.retain(|(place, _)| !self.children.contains_key(place));
        order.sort_by_key(|(_, process)| process.role != Role::Approver);
        for (place, process) in order {
            let child = spawn(process).with_context(|| format!("cannot start {}", process.name))?;
            process.pid = child.id();
            self.children.insert(place, child);
        }
        self.manifest.password = countersign_credentials::read_password(&self.folder.password()).ok();
        Ok(self.manifest.save(self.state.root())?)
    }

    /// Ends processes with SIGKILL, all at once.
    pub fn kill(&mut self, chosen: impl Fn(&Process) -> bool) {
        let chosen = self.children.extract_if(.., |&place, _| chosen(&self.manifest.processes[place]));
        let mut victims: Vec<Child> = chosen.map(|(_, child)| child).collect();
        victims.iter().for_each(|child| signal(child, Signal::KILL));
        victims.iter_mut().for_each(|child| drop(child.wait()));
    }

    /// Fails if the user has asked to stop or a process has died.
    pub fn check(&mut self) -> Result<()> {
        if self.signals.requested().is_some() {
            bail!(Interrupted);
        }
        self.reap().into_iter().next().map_or(Ok(()), |death| bail!(death))
    }

    /// Reports deaths until SIGINT or SIGTERM.
    pub fn watch(&mut self) {
        while self.signals.requested().is_none() {
            self.reap().into_iter().for_each(note);
            std::thread::sleep(LOOK_EVERY);
        }
    }

    /// Describes each process that has ended since the last call.
    fn reap(&mut self) -> Vec<String> {
        let mut deaths = Vec::new();
        self.children.retain(|&place, child| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            let Process { name, log, .. } = &self.manifest.processes[place];
            let last_words = status.code().filter(|&code| code != 0).and_then(|_| last_line(log));
            let last_words = last_words.map_or(String::new(), |line| format!(" with \"{line}\""));
            deaths.push(format!("{name} ended ({status}){last_words}; its log is {}", log.display()));
            false
        });
        deaths
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.children.values().for_each(|child| signal(child, Signal::CONT));
        if !self.stop_file.stop_all(STOP_WITHIN).unwrap_or(false) {
            note("some processes did not stop when asked; killing those that were started here");
        }
        self.kill(|_| true);
    }
}

/// SIGINT or SIGTERM came before the work was done.
#[derive(Debug)]
pub struct Interrupted;

impl std::fmt::Display for Interrupted {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("interrupted")
    }
}

/// A cluster from before there were disk keys gets them now. A folder whose key is missing gets no other, which would
/// only be in the way of the right one.
fn provide_disk_key(path: PathBuf, data_dir: &Path) -> Result<PathBuf> {
    if !path.exists() {
        let in_use = countersign_disk::keys_in_use(data_dir);
        let in_use = in_use.with_context(|| format!("cannot read {}", data_dir.display()))?;
        in_use.iter().all(Option::is_none).then(|| create_disk_key(&path)).transpose()?;
    }
    Ok(path)
}

fn stop_path(state: &Folder) -> PathBuf {
    state.root().join("countersign.stop")
}

fn spawn(process: &Process) -> std::io::Result<Child> {
    let log = File::options().append(true).create(true).open(&process.log)?;
    let mut command = Command::new(&process.argv[0]);
    command.args(&process.argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()
}

/// A child keeps its id until it is waited for, so this cannot reach a stranger.
fn signal(child: &Child, signal: Signal) {
    let _ = kill_process(Pid::from_child(child), signal);
}

fn text(path: &Path) -> Result<String> {
    let absolute = std::path::absolute(path)?.into_os_string().into_string();
    absolute.ok().with_context(|| format!("{} is not UTF-8, which cluster.json needs", path.display()))
}

fn last_line(log: &Path) -> Option<String> {
    Some(plain(String::from_utf8_lossy(&fs::read(log).ok()?).lines().next_back()?))
}
