//! `countersign user`, and a running router that reads its work.

use std::process::{Command, Stdio};

use countersign_testkit::{Client, Cluster, Reply, Spec, eventually};
use serde_json::{Value, json};

#[test]
fn users_are_added_changed_and_removed_while_a_router_serves() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() });
    let user = |arguments: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_countersign"));
        command.args(["user", "--json", "--users"]).arg(cluster.dir().join("users.toml"));
        let output = command.args(arguments).output().unwrap();
        cluster.reload(&cluster.with_role("router"));
        serde_json::from_slice::<Value>(&output.stdout).map_err(|_| String::from_utf8(output.stderr).unwrap())
    };
    let expect = |client: &mut Client, command: &[&str], code: Option<&str>| {
        eventually("the router has read the file", || match client.insist(command) {
            reply if reply.error_code().map(|word| word.trim_end_matches("ANYMORE")) == code => Ok(()),
            reply => Err(format!("{reply:?}")),
        });
    };
    let mut client = cluster.client();

    let added = user(&["add", "ann", "--read-only", "--prefix", "{ann}"]).unwrap();
    let first = added["password"].as_str().unwrap();
    expect(&mut client, &["AUTH", "ann", first], None);
    assert_eq!(client.insist(&["GET", "{ann}x"]), Reply::Nil);
    assert_eq!(client.insist(&["GET", "{bob}x"]).error_code(), Some("NOPERM"));
    assert_eq!(client.insist(&["DEL", "{ann}x"]).error_code(), Some("NOPERM"));
    assert!(user(&["add", "ann"]).unwrap_err().contains("exists"));
    assert!(user(&["password", "ann", "--password-stdin"]).unwrap_err().contains("16 to 1024 bytes"));

    let changed = user(&["password", "ann"]).unwrap();
    expect(&mut client, &["GET", "{ann}x"], Some("NOAUTH"));
    expect(&mut client, &["AUTH", "ann", first], Some("WRONGPASS"));
    expect(&mut client, &["AUTH", "ann", changed["password"].as_str().unwrap()], None);
    assert_eq!(
        user(&["list"]).unwrap()[1],
        json!({ "name": "ann", "read_only": true, "prefixes": ["{ann}"], "add_only": false, "delete_spans": false, "write_once": [], "background": false, "rate": null })
    );

    user(&["remove", "ann"]).unwrap();
    expect(&mut client, &["GET", "{ann}x"], Some("NOAUTH"));
    assert!(user(&["remove", "ann"]).unwrap_err().contains("no user \"ann\""));
}

#[test]
fn edits_made_at_the_same_time_are_all_kept() {
    let folder = tempfile::tempdir().unwrap();
    let user = |arguments: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_countersign"));
        command.args(["user", "--json", "--users", "users.toml"]).args(arguments).current_dir(&folder);
        command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()
    };
    let editors: Vec<_> = (0..20).map(|number| user(&["add", &format!("user{number}")])).collect();
    editors.into_iter().for_each(|editor| assert!(editor.wait_with_output().unwrap().status.success()));
    let listed = user(&["list"]).wait_with_output().unwrap().stdout;
    assert_eq!(serde_json::from_slice::<Vec<Value>>(&listed).unwrap().len(), 20);
}
