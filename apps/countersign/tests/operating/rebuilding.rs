//! Rebuilds in which the surviving copies are not what the map suggests.

use countersign_testkit::Reply;

use crate::guide::Reader;
use crate::{LostSpans, records, write_records};

#[test]
fn keys_that_lost_every_copy_can_be_restored() {
    let reader = Reader::new();
    reader.set_up();
    write_records(&reader);
    reader.follow("Take a backup");
    let key = records().next().unwrap();
    let place = reader.ask(&format!("locate {key}"));
    let lost: Vec<_> = place["voters"].as_array().unwrap().iter().map(|it| it.as_str().unwrap()).collect();
    let lost = lost.join(" ");
    reader.run(&format!(
        "for name in {lost}; do stop $name KILL; done
        countersign draft waiver {lost} --out waiver; enact waiver; countersign wait --dead {lost} --within 2m
        countersign draft rebuild {lost} --out rebuild; enact rebuild"
    ));
    let mut client = reader.routers().connect(0);
    assert!(client.call(&["GET", &key]).unwrap().is_unavailable());

    reader.is_refused(&format!("countersign draft rebuild {lost}"), "--allow empty");
    reader.run(&format!("countersign draft rebuild {lost} --out again --allow empty"));
    reader.is_refused("sign again", "would begin EMPTY");
    reader.run("enact again --allow empty; countersign wait --within 2m");
    assert_eq!(client.insist(&["GET", &key]), Reply::Nil);
    reader.run(&format!(
        "countersign restore --router-key hosts/router1/key --from backup --signed-by $(cat backup-signer.txt) \
            --identity backup.identity --prefix {key}
        countersign backup create --key hosts/backup/key --to next-backup"
    ));
    assert_eq!(client.insist(&["GET", &key]), Reply::bulk(&key));
}

#[test]
fn a_survivor_with_a_new_disk_stops_the_draft_and_the_submission() {
    let reader = Reader::new();
    reader.set_up();
    write_records(&reader);
    reader.follow("Two racks are lost");
    let lost = LostSpans::of(&reader.ask("status"));
    let draft = "countersign draft rebuild --rack r2 --rack r3";
    reader.run(&format!("{draft} --out rebuild; sign rebuild"));
    let key = records().find(|key| lost.contains(key)).unwrap();
    let place = reader.ask(&format!("locate {key}"));
    let mut voters = place["voters"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
    let survivor = voters.find(|name| !["n3", "n4", "n5", "n6"].contains(name)).unwrap();
    reader.run(&format!(
        "stop {survivor}; mv hosts/{survivor}/data disk; start node {survivor}
        until {{ {draft} 2>&1 || true; }} | grep -c 'begin EMPTY' >/dev/null; do sleep 1; done"
    ));
    reader.is_refused(draft, "--allow empty");
    reader.is_refused("countersign submit rebuild", "--allow empty");
}
