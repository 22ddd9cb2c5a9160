//! What happens when a reader strays from the guide.

use crate::guide::Reader;

/// What someone might write for a key that they do not have yet.
const ZERO_KEY: &str = "0000000000000000000000000000000000000000000000000000000000000000";

#[test]
fn a_ceremony_needs_every_operator_and_one_inventory() {
    let reader = Reader::new();
    reader.follow("Keys and the inventory");
    reader.follow("The ceremony");
    let finish = "countersign ceremony finish changed.toml *.share --out other";
    for (change, reason) in [
        ("s/r5/r4/", "endorses another inventory"),
        ("s/tidewater/another/", "endorses another inventory"),
        ("s/^rack/rak/", "unknown field `rak`"),
        ("s/\"5s\"/\"5\"/", "line 6"),
        ("s/\"n2\"/\"n1\"/", "are named n1"),
        ("s/\"observer\"/\"router\"/", "lists no observer"),
        ("s/needed = 2/needed = 4/", "from 1 to the 3 listed"),
        (&format!("/\"router1\"/,/^key/s/^key.*/key = \"{ZERO_KEY}\"/"), "no secret key matches"),
    ] {
        reader.is_refused(&format!("sed '{change}' inventory.toml >changed.toml; {finish}"), reason);
    }
    reader.run(&format!(
        "sed 's/$/\\r/' inventory.toml >changed.toml; {finish}; cmp other desk/charter; rm other"
    ));

    for (commands, reason) in [
        (
            "countersign ceremony finish inventory.toml ada.share ben.share ben.share --out other",
            "\"cleo\" has given no",
        ),
        ("countersign ceremony finish inventory.toml *.share --out desk/charter", "exists"),
        (
            "countersign ceremony endorse inventory.toml --key hosts/n1/key --out n1.share",
            "lists no operator",
        ),
        ("countersign key new hosts/n1/key", "never replaced"),
        ("countersign enrol node n20 --key k", "--address"),
        (
            &format!("sed -i \"s/^proof.*/$(grep ^proof ben.share)/\" ada.share; {finish}"),
            "damaged or forged",
        ),
    ] {
        reader.is_refused(commands, reason);
    }
}

#[test]
fn a_change_that_is_unsafe_unsigned_or_outdated_is_refused() {
    let reader = Reader::new();
    reader.set_up();
    let sign = "countersign sign first --charter people/ada/charter --key people/ada/key";
    reader.run("countersign draft drain n1 --out first; countersign draft edit n1 --weight 2 --out second");
    let review = reader.ask("review first --charter people/ada/charter");
    assert_eq!(
        review["changes"],
        serde_json::json!(["charter 0 -> 1", "~ node n1: standing active -> draining"])
    );
    assert!(review["moves"]["drain"].as_u64().unwrap() > 0);

    for (commands, reason) in [
        ("countersign draft retire n1", "drain it before"),
        (": >empty.toml; countersign draft replace router1 empty.toml", "holds no entry"),
        ("countersign draft rotate --keys empty.toml", "lists no key"),
        ("countersign draft retire a1", "exactly 4 approvers"),
        ("countersign draft retire desk", "no observer would be left"),
        ("countersign draft drain --rack r9", "no node is in the rack"),
        ("countersign draft drain a1", "not a storage node"),
        ("countersign draft limits --copies 2", "3 or 5"),
        ("countersign draft limits --copies 3", "change nothing"),
        ("countersign draft rotate n1 --to $(countersign key show hosts/n2/key)", "someone else's"),
        (&format!("countersign draft rotate router1 --to {ZERO_KEY}"), "no secret key matches"),
        ("countersign draft rebuild --rack r1 --rack r2 --rack r3", "shows it dead"),
        ("countersign draft split '{tag}inside'", "inside a tag"),
        ("countersign draft acknowledge --out hosts/n1/key", "exists"),
        ("countersign can-stop a1 a2", "fewer than three approvers"),
        ("countersign can-stop c1 c2", "no coordinator"),
        ("countersign review inventory.toml --charter desk/charter", "not written by"),
        ("head -c -9 first >cut; countersign review cut --charter desk/charter", "damaged"),
        (&format!("{sign}; {sign}; countersign submit first"), "1 of 2 signatures"),
        ("enact first; enact second", "draft it again"),
        ("countersign draft revoke desk --out blind; enact blind", "voids the key that you submit it with"),
    ] {
        reader.is_refused(commands, reason);
    }
    assert_eq!(reader.ask("submit first")["charter"], 1);

    reader.run("countersign draft undrain n1 --out back; enact back");
    reader.run(
        "countersign draft edit n1 --weight 3 --address 127.0.0.1:$((PORT + 30)) --out edit; enact edit",
    );
    reader.run("stop n1; start node n1; countersign wait --within 5m");
    assert_eq!(reader.node("n1")["state"], "live");
    reader.assert_clean();
}
