//! A `countersign dev` cluster in a temporary folder.

mod commands;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde::Deserialize;
use tempfile::TempDir;

use crate::process::{Group, Handle};
use crate::reservation::Reservation;
use crate::{Client, Dev, PATIENCE, Routers, program};

#[derive(Clone, Debug)]
pub struct Spec {
    pub nodes: usize,
    pub racks: usize,
    pub ranges: usize,
    /// A file of keys at which ranges start, in place of `ranges`.
    pub split_keys: Option<PathBuf>,
    pub routers: usize,
    pub dead_after: Duration,
    /// Further arguments for `dev`.
    pub arguments: Vec<String>,
    /// Variables for every process of the cluster.
    pub environment: Vec<(OsString, OsString)>,
    /// Another build of `countersign`.
    pub program: Option<PathBuf>,
}

impl Default for Spec {
    fn default() -> Self {
        Self {
            nodes: 6,
            racks: 6,
            ranges: 32,
            split_keys: None,
            routers: 1,
            dead_after: Duration::from_secs(3),
            arguments: Vec::new(),
            environment: Vec::new(),
            program: None,
        }
    }
}

/// One process of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Member {
    pub name: String,
    pub role: String,
    pub rack: Option<String>,
    pub site: Option<String>,
    pub argv: Vec<String>,
    pub data_dir: PathBuf,
    pub log: PathBuf,
    /// As `dev` started it. [`Cluster::pid`] follows restarts.
    pid: u32,
}

#[derive(Deserialize)]
struct Manifest {
    password: String,
    routers: Vec<SocketAddr>,
    processes: Vec<Member>,
}

/// Dropping it kills every process. Fields are dropped in order, so the ports are held until then.
pub struct Cluster {
    group: Group,
    spec: Spec,
    program: PathBuf,
    dev: Option<Dev>,
    members: Vec<Member>,
    handles: BTreeMap<String, Handle>,
    routers: Routers,
    dir: PathBuf,
    scratch: TempDir,
    reservation: Reservation,
}

impl Cluster {
    /// Waits for a turn on this machine, and then until every range serves.
    pub fn start(spec: Spec) -> Self {
        Self::start_with(spec, Reservation::make, |_| {})
    }

    /// The same on reserved ports of the caller's choice. `prepare` is given the scratch folder first, and
    /// `dev` resumes whatever it leaves in the subfolder `cluster`.
    pub fn start_with(spec: Spec, reserve: fn() -> Reservation, prepare: impl FnOnce(&Path)) -> Self {
        let program = spec.program.clone().unwrap_or_else(|| program("countersign"));
        crate::watch_for_standstills();
        let reservation = reserve();
        let scratch = TempDir::with_prefix("countersign-test-").expect("a temporary folder can be made");
        prepare(scratch.path());
        let mut cluster = Self {
            group: Group::default(),
            spec,
            program,
            dev: None,
            members: Vec::new(),
            handles: BTreeMap::new(),
            routers: Routers { addresses: Vec::new(), password: String::new() },
            dir: scratch.path().join("cluster"),
            scratch,
            reservation,
        };
        cluster.start_dev();
        cluster
    }

    /// Runs `dev` again on the same folder, after [`Self::stop_dev`].
    pub fn start_dev(&mut self) {
        let (spec, output) = (&self.spec, self.scratch.path().join("dev.out"));
        let mut dev = Command::new(&self.program);
        dev.args(["dev", "--dir"]).arg(&self.dir);
        dev.arg(format!("--nodes={}", spec.nodes)).arg(format!("--racks={}", spec.racks));
        match &spec.split_keys {
            Some(file) => dev.arg("--split-keys").arg(file),
            None => dev.arg(format!("--ranges={}", spec.ranges)),
        };
        dev.arg(format!("--routers={}", spec.routers));
        dev.arg(format!("--dead-after={}ms", spec.dead_after.as_millis())).args(&spec.arguments);
        dev.envs(spec.environment.iter().cloned());
        let dev = Dev::start(&mut dev, &self.reservation, &mut self.group, &output);
        let manifest = fs::read(self.dir.join("cluster.json")).expect("dev writes cluster.json");
        let manifest: Manifest = serde_json::from_slice(&manifest).expect("cluster.json is as documented");
        self.routers = Routers { addresses: manifest.routers, password: manifest.password };
        self.members = manifest.processes;
        self.handles =
            self.members.iter().map(|member| (member.name.clone(), Handle::of(member.pid))).collect();
        self.dev = Some(dev);
    }

    /// Sends `dev` SIGTERM and waits for it to end.
    pub fn stop_dev(&mut self) {
        self.dev.take().expect("dev is running").stop();
    }

    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// The folder that commands take as `--dir`.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A folder for the test's own files.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    pub fn routers(&self) -> &Routers {
        &self.routers
    }

    #[track_caller]
    pub fn client(&self) -> Client {
        self.routers.connect(0)
    }
}

/// Processes, by name.
impl Cluster {
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    #[track_caller]
    pub fn member(&self, name: &str) -> &Member {
        self.members.iter().find(|member| member.name == name).expect("the cluster has this process")
    }

    pub fn names(&self, wanted: impl Fn(&Member) -> bool) -> Vec<String> {
        self.members.iter().filter(|member| wanted(member)).map(|member| member.name.clone()).collect()
    }

    pub fn with_role(&self, role: &str) -> Vec<String> {
        self.names(|member| member.role == role)
    }

    /// The storage nodes of a rack.
    pub fn rack(&self, rack: &str) -> Vec<String> {
        self.names(|member| member.role == "node" && member.rack.as_deref() == Some(rack))
    }

    /// Every process of a site.
    pub fn site(&self, site: &str) -> Vec<String> {
        self.names(|member| member.site.as_deref() == Some(site))
    }

    /// Kills the processes, and clears their pages as a reboot does.
    pub fn lose_power(&self, names: &[impl AsRef<str>]) {
        self.kill(names);
        names.iter().for_each(|name| _ = std::fs::remove_dir_all(self.dir().join("run").join(name.as_ref())));
    }

    pub fn pid(&self, name: &str) -> u32 {
        self.handles[name].pid
    }

    /// A paused process counts as running.
    pub fn is_running(&self, name: &str) -> bool {
        !self.handles[name].ends_within(Duration::ZERO)
    }

    /// SIGKILL. Returns once all are gone.
    pub fn kill(&self, names: &[impl AsRef<str>]) {
        self.end(names, Signal::KILL);
    }

    /// SIGTERM. Returns once all are gone.
    pub fn terminate(&self, names: &[impl AsRef<str>]) {
        self.end(names, Signal::TERM);
    }

    /// SIGSTOP.
    pub fn pause(&self, names: &[impl AsRef<str>]) {
        self.signal(names, Signal::STOP);
    }

    /// SIGHUP.
    pub fn reload(&self, names: &[impl AsRef<str>]) {
        self.signal(names, Signal::HUP);
    }

    /// The charter file, and the key file of this member.
    pub fn credentials(&self, name: &str) -> (PathBuf, PathBuf) {
        (self.dir().join("charter"), self.dir().join(format!("keys/{name}.key")))
    }

    /// The file with the keys that encrypt this member's folder.
    pub fn disk_key(&self, name: &str) -> PathBuf {
        self.dir().join(format!("keys/{name}.disk-key"))
    }

    /// SIGCONT.
    pub fn resume(&self, names: &[impl AsRef<str>]) {
        self.signal(names, Signal::CONT);
    }

    /// What later restarts of a process run.
    #[track_caller]
    pub fn argv_mut(&mut self, name: &str) -> &mut Vec<String> {
        &mut self
            .members
            .iter_mut()
            .find(|member| member.name == name)
            .expect("the cluster has this process")
            .argv
    }

    /// Runs the `argv` of processes that have ended, and does not wait for them to serve.
    pub fn restart(&mut self, names: &[impl AsRef<str>]) {
        for name in names.iter().map(AsRef::as_ref) {
            assert!(!self.is_running(name), "{name} is still running");
            let Member { argv, log, .. } = self.member(name).clone();
            let log = File::options().append(true).create(true).open(log).expect("the log can be opened");
            let mut command = Command::new(&argv[0]);
            command.args(&argv[1..]).envs(self.spec.environment.iter().cloned());
            let handle = self.group.spawn_to(&mut command, log);
            self.handles.insert(name.to_owned(), handle);
        }
    }

    /// Stops a process, and starts it with further arguments, which it keeps from then on.
    pub fn restart_with(&mut self, name: &str, arguments: &[&str]) {
        self.terminate(&[name]);
        self.argv_mut(name).extend(arguments.iter().map(|&argument| argument.to_owned()));
        self.restart(&[name]);
    }

    fn signal(&self, names: &[impl AsRef<str>], signal: Signal) {
        names.iter().for_each(|name| self.handles[name.as_ref()].signal(signal));
    }

    fn end(&self, names: &[impl AsRef<str>], signal: Signal) {
        self.signal(names, signal);
        for name in names.iter().map(AsRef::as_ref) {
            assert!(self.handles[name].ends_within(PATIENCE), "{name} outlives {signal:?}");
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for handle in self.dev.iter().map(|dev| &dev.0).chain(self.handles.values()) {
            handle.signal(Signal::KILL);
            handle.ends_within(PATIENCE);
        }
        if std::thread::panicking() {
            self.scratch.disable_cleanup(true);
            eprintln!("the cluster's data and logs are kept in {}", self.scratch.path().display());
        }
    }
}
