//! Runs the sections of the operator's guide exactly as they are printed.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::Instant;

use countersign_testkit::{Group, Load, LoadSpec, Reservation, Routers, program};
use serde_json::Value;
use tempfile::TempDir;

const GUIDE: &str = include_str!("../../../../docs/operate/operating.md");
pub const PRELUDE: &str = "Before you start";
/// The guide uses fewer than this many ports, so a second cluster fits in one reservation.
const PORTS_USED: u16 = 50;
const ROUTER_PORTS: [u16; 2] = [41, 42];

/// Each heading that has commands, with those commands.
pub fn sections() -> Vec<(&'static str, String)> {
    let (mut sections, mut is_code) = (Vec::<(_, String)>::new(), false);
    for line in GUIDE.lines() {
        if line.starts_with("```") {
            is_code = line == "```sh";
        } else if is_code {
            sections.last_mut().expect("a heading comes first").1 += &format!("{line}\n");
        } else if line.starts_with("##") {
            sections.push((line.trim_start_matches(['#', ' ']), String::new()));
        }
    }
    sections.retain(|(_, commands)| !commands.is_empty());
    sections
}

#[track_caller]
pub fn commands_of(heading: &str) -> String {
    let section = sections().into_iter().find(|section| section.0 == heading);
    section.unwrap_or_else(|| panic!("the guide has no commands under {heading:?}")).1
}

/// A reader's shell. Fields are dropped in order, so the ports are held until every process has ended.
pub struct Reader {
    group: Group,
    folder: PathBuf,
    cluster: &'static str,
    port: u16,
    scratch: TempDir,
    _reservation: Reservation,
}

impl Reader {
    pub fn new() -> Self {
        let reservation = Reservation::make();
        let scratch = TempDir::with_prefix("countersign-guide-").unwrap();
        let (folder, port) = (scratch.path().to_owned(), reservation.first_port);
        Self {
            group: Group::default(),
            folder,
            cluster: "tidewater",
            port,
            scratch,
            _reservation: reservation,
        }
    }

    pub fn set_up(&self) {
        self.follow("Keys and the inventory");
        self.follow("The ceremony");
        self.follow("First start");
    }

    /// Goes to an empty folder inside this one, with another cluster name and other ports.
    pub fn turn_to(&mut self, cluster: &'static str) {
        (self.folder, self.cluster, self.port) = (self.path(cluster), cluster, self.port + PORTS_USED);
        fs::create_dir(&self.folder).unwrap();
    }

    /// Returns what the section printed.
    #[track_caller]
    pub fn follow(&self, heading: &str) -> String {
        let started = Instant::now();
        let printed = self.run(&commands_of(heading));
        eprintln!("{heading}: {:.1?}", started.elapsed());
        printed
    }

    #[track_caller]
    pub fn run(&self, commands: &str) -> String {
        let Output { status, stdout, stderr } = self.attempt(commands);
        let [printed, notes] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(status.success(), "{status} from\n{commands}\n{printed}\n{notes}");
        printed
    }

    #[track_caller]
    pub fn is_refused(&self, commands: &str, reason: &str) {
        let Output { status, stderr, .. } = self.attempt(commands);
        let complaint = String::from_utf8_lossy(&stderr);
        assert!(
            !status.success() && complaint.contains(reason),
            "{commands}: wanted {reason:?}, got {complaint}"
        );
    }

    #[track_caller]
    pub fn ask(&self, question: &str) -> Value {
        serde_json::from_str(&self.run(&format!("countersign {question} --json"))).unwrap()
    }

    pub fn attempt(&self, commands: &str) -> Output {
        let (program, mut shell) = (program("countersign"), Command::new("timeout"));
        let programs = program.parent().unwrap();
        shell.args(["--foreground", "15m", "bash", "-euo", "pipefail", "-c"]);
        shell.arg(commands_of(PRELUDE) + commands).current_dir(&self.folder);
        shell.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
        self.group.run(shell.env("CLUSTER", self.cluster).env("PORT", self.port.to_string()))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    pub fn routers(&self) -> Routers {
        let addresses =
            ROUTER_PORTS.map(|offset| SocketAddr::from((Ipv4Addr::LOCALHOST, self.port + offset)));
        let password = fs::read_to_string(self.path("desk/password")).unwrap();
        Routers { addresses: addresses.into(), password: password.trim().into() }
    }

    pub fn load(&self, name: &'static str) -> Load {
        let load = Load::against(self.routers(), LoadSpec { name, ..LoadSpec::default() });
        load.wait_for_writes(2000);
        load
    }

    /// What `status` says of a node, or null if it is not a member.
    pub fn node(&self, name: &str) -> Value {
        let status = self.ask("status");
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .find(|node| node["name"] == name)
            .cloned()
            .unwrap_or_default()
    }

    #[track_caller]
    pub fn assert_clean(&self) {
        self.run("countersign audit");
        let alerts = self.ask("alerts");
        assert!(alerts.as_array().unwrap().iter().all(|alert| alert["accusation"] == false), "{alerts:#}");
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.scratch.disable_cleanup(true);
            eprintln!("the hosts' data and logs are kept in {}", self.scratch.path().display());
        }
    }
}
