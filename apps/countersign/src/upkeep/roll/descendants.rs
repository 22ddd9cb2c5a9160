//! Ends a command with all that it has started. A process group would do that too, but would keep `ssh` and `sudo` from
//! asking for a password on the terminal.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

pub fn kill_with_descendants(pid: Pid) {
    // Once stopped it starts nothing more, and collects no child, so their ids are not reused. It may have ended already.
    _ = kill_process(pid, Signal::STOP);
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let children = processes.filter_map(|entry| {
        let child = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let status = fs::read_to_string(entry.path().join("status")).ok()?;
        status.contains(&format!("\nPPid:\t{}\n", pid.as_raw_nonzero())).then_some(child)
    });
    children.for_each(kill_with_descendants);
    _ = kill_process(pid, Signal::KILL);
}

#[test]
fn a_grandchild_ends_too() {
    use std::io::Read;
    use std::process::{Command, Stdio};

    let script = "(sh -c 'printf +; read line; echo restarted'; true); true";
    let mut shell =
        Command::new("sh").args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut output = shell.stdout.take().unwrap();
    output.read_exact(&mut [0]).unwrap();
    kill_with_descendants(Pid::from_child(&shell));
    // This closes the input, which lets a survivor go on.
    shell.wait().unwrap();
    assert_eq!(std::io::read_to_string(output).unwrap(), "");
}
