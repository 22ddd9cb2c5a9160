//! Changes that the rules allow, but that an operator has more likely mistyped than meant.

use crate::guide::Reader;

/// Enrols a node on a port that no one listens on.
fn add_node(name: &str, options: &str) -> String {
    format!(
        "countersign enrol node {name} --address 127.0.0.1:$((PORT + 31)) {options} --key spare >entry.toml
        countersign draft add entry.toml"
    )
}

#[test]
fn an_inventory_with_a_likely_slip_is_not_endorsed() {
    let reader = Reader::new();
    reader.follow("Keys and the inventory");
    let endorse = "countersign ceremony endorse changed.toml --key people/ada/key --out share";
    for (change, reason) in [
        ("0,/\"r2\"/s//\"R2\"/", "the rack R2 looks like r2"),
        ("0,/\"r1\"/s//\"rl\"/", "--allow rack:r"),
        ("0,/\"r3\"/s//\"rack3\"/", "named unlike the others"),
        ("s/control2/Control1/", "looks like control1"),
        ("s/\"n2\"/\"N1\"/", "the name N1 looks like n1"),
        ("s/\"ben\"/\"Ada\"/", "the operator Ada looks like ada"),
        ("s/\"5s\"/\"5M\"/", "minutes or months"),
        ("s/\"5s\"/\"5h\"/", "--allow dead_after"),
        ("s/^dead_after.*/range_bytes = \"256\"/", "has no unit"),
        ("s/\"r[345]\"/\"r1\"/", "fewer racks than copies"),
        ("s/needed = 2/needed = 1/", "one operator alone"),
        ("s/\"router\"/\"observer\"/", "there is no router"),
        ("0,/^rack/s//weight = 10\\nrack/", "n1 has weight 10"),
        ("0,/127.0.0.1/s//0.0.0.0/", "cannot dial 0.0.0.0"),
        ("0,/127.0.0.1/s//n1.invalid/", "cannot reach"),
        ("s/127.0.0.1/host.invalid/", "are on one host"),
    ] {
        reader.run(&format!("sed '{change}' inventory.toml >changed.toml"));
        reader.is_refused("countersign ceremony check changed.toml", reason);
        reader.is_refused(endorse, reason);
    }
    assert!(!reader.path("share").exists());
    let shown = reader.run(&format!("{endorse} --allow address"));
    assert!(
        shown.contains("over 5 racks: r1 r2 r3 r4 r5 (each with 2 nodes") && shown.contains("ada ("),
        "{shown}"
    );
}

#[test]
fn a_likely_slip_stops_the_drafter_and_every_signer_until_each_confirms_it() {
    let reader = Reader::new();
    reader.set_up();
    reader.is_refused(&add_node("n11", "--rack R2"), "the rack R2 looks like r2");
    reader.is_refused(&add_node("n11", "--rack rl"), "the rack rl looks like r1");
    reader.is_refused(&add_node("n01", "--rack r1"), "the name n01 looks like n1");
    reader.is_refused(&add_node("n11", "--rack r1 --weight 100"), "--allow weight");
    for (change, reason) in [
        ("edit n1 --rack r-2", "looks like r2"),
        ("edit a1 --rack control2", "two approvers share a rack"),
        ("edit a1 --rack 'control1 '", "not a usable name, rack or site"),
        ("edit n1 --address 0.0.0.0:7000", "cannot dial"),
        ("edit n1 --address localhost:$((PORT + 2))", "would both listen"),
        ("edit c1 --address 127.0.0.1:1", "give c1 no address"),
        ("edit a1 --weight 2", "leave out --weight"),
        ("hold n1 --for 30M", "minutes or months"),
        ("hold n1 --for 30d", "the hold lasts 30d"),
        ("hold n1 --for 30ms", "--allow hold"),
        ("limits --dead-after 5M", "minutes or months"),
        ("limits --dead-after 60m", "--allow dead_after"),
        ("limits --delete-after 10ms", "--allow delete_after"),
        ("limits --keep-once 72ms", "--allow keep_once"),
        ("limits --range-bytes 256KiB", "--allow range_bytes"),
        ("limits --range-ops-per-s 20", "--allow range_ops_per_s"),
        ("limits --repair-bytes-per-s 50", "has no unit"),
        ("limits --repair-bytes-per-s 50Mb", "bits or bytes"),
        ("limits --repair-bytes-per-s 50KiB", "--allow repair_bytes_per_s"),
        ("limits --balance-moves-per-minute 12000", "--allow balance_moves_per_minute"),
        ("retire router1 router2", "there is no router"),
        ("drain --rack r1 --rack r2 --rack r3", "--allow capacity --allow racks"),
        ("revoke --rack r1 --rack r2 --rack r3", "--allow majority"),
        ("revoke a1 a2", "--allow approvers"),
        ("operators --needed 1", "one operator alone"),
        ("operators --remove cleo", "can never change"),
        ("split 'key:04 '", "--allow split"),
    ] {
        reader.is_refused(&format!("countersign draft {change} --out slip"), reason);
    }
    assert!(!reader.path("slip").exists());

    let draft = "countersign draft limits --keep-once 72m --out meant --allow";
    reader.is_refused(&format!("{draft} dead_after"), "--allow keep_once");
    let shown = reader.run(&format!("{draft} keep_once"));
    assert!(shown.contains("then a write under ONCE applies again if it is resent after 1h 12m"), "{shown}");
    reader.is_refused("countersign review meant --charter people/ada/charter", "--allow keep_once");
    reader.is_refused("sign meant", "nothing was signed");
    reader.is_refused("countersign submit meant", "0 of 2 signatures");
    reader.run("enact meant --allow keep_once");
    // It was confirmed, so it does not stop the next change.
    let shown = reader.run("countersign draft hold --rack r2 --for 30m");
    assert!(shown.contains("for the next 30m, no copy on n3 n4 is replaced"), "{shown}");
}

#[test]
fn a_rotation_that_is_submitted_whole_waits_for_each_step_to_return() {
    let reader = Reader::new();
    reader.set_up();
    let load = reader.load("rotation");
    reader.run(
        "for name in n{1..10}; do echo $name $(countersign key new $name.key); done >keys
        countersign draft rotate --keys keys --out all; sign all",
    );
    reader.is_refused("countersign submit all --within 5s", "step 2 of 5 must wait");
    // They have been cut off for `dead_after`, and no other rack may follow while the map has them dead.
    reader.run(
        "for name in n1 n2; do stop $name; mv $name.key hosts/$name/key; start_again $name; done
        countersign wait --within 2m; countersign draft acknowledge --out between; enact between",
    );
    reader.is_refused("countersign submit all", "draft it again");
    let steps = reader.run("countersign draft rotate --keys keys --out rest >&2; countersign review rest --charter desk/charter --steps");
    assert_eq!(steps, "1 n3 n4\n2 n5 n6\n3 n7 n8\n4 n9 n10\n");
    load.finish();
}

#[test]
fn a_ceremony_says_what_the_loss_of_one_site_would_stop() {
    let reader = Reader::new();
    reader.follow("Keys and the inventory");
    let check = |sites: &[(&str, &str)]| {
        let edits =
            sites.iter().map(|(site, racks)| format!(r#"-e '/^rack = "{racks}"/a site = "{site}"' "#));
        format!(
            "sed -E {} inventory.toml >sited.toml; countersign ceremony check sited.toml",
            String::from_iter(edits)
        )
    };
    let [east, west, north] =
        [("east", "(r1|r2|control1)"), ("west", "(r3|r4|control2)"), ("north", "(r5|control3)")];
    let warns = |fourth| {
        reader.run(&check(&[east, west, north, (fourth, "control4")])).contains("could stop the approvers")
    };
    assert!(warns("east") && !warns("office"));
    reader.is_refused(&check(&[east, west]), "node n9 has no site");
    reader.is_refused(&check(&[east, west, ("west", "r5")]), "only two sites");
    reader.is_refused(&check(&[east, west, ("West", "r5")]), "the site West looks like west");
}
