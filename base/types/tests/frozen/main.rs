//! The bytes of the oldest protocol that this program speaks, as the release of that protocol wrote them.
//!
//! If this fails, a message has changed, and a running cluster could not roll to this build. Leave the type as it was, and
//! append a new variant. Only a variant's new name may be edited in the file.
//!
//! Each line has a type, a value's bytes, and the variants for which that value was kept. A release that drops this protocol
//! has the one before write the next file: see `docs/internals/testing.md`.

mod dice;

use std::collections::BTreeSet;
use std::fmt::{Debug, Write};

use countersign_types::wire::policy::MessageKind;
use countersign_types::wire::{Protocol, client, feed, raft, replica, write};
use countersign_types::{Message, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::dice::Dice;

const FROZEN: &str = include_str!("protocol-7.txt");
const ROLLS: usize = 100_000;

/// A value's new encoding, and its text.
type Read = (Vec<u8>, String);

/// A message, or what one carries as a string of bytes.
struct Root {
    name: &'static str,
    read: fn(&[u8]) -> Option<Read>,
    roll: fn(&mut Dice) -> Option<Vec<u8>>,
}

fn root<T: Serialize + DeserializeOwned + Debug>(name: &'static str) -> Root {
    Root {
        name,
        read: |bytes| codec::decode::<T>(bytes).ok().map(|it| (codec::encode(&it), format!("{it:?}"))),
        roll: |dice| T::deserialize(dice).ok().map(|it| codec::encode(&it)),
    }
}

fn roots() -> Vec<Root> {
    vec![
        root::<client::Request>("Request"),
        root::<client::Response>("Response"),
        root::<write::WriteRequest>("WriteRequest"),
        root::<write::Sealed>("Sealed"),
        root::<raft::Entry>("Entry"),
        root::<replica::Action>("Action"),
        root::<replica::Note>("Note"),
        root::<feed::Standing>("Standing"),
        root::<feed::Offer>("Offer"),
        root::<feed::Row>("Row"),
        root::<Message>("Message"),
    ]
}

fn kinds(wanted: impl Fn(MessageKind) -> bool) -> String {
    let kinds = MessageKind::ALL.iter().filter(|&&kind| wanted(kind));
    Vec::from_iter(kinds.map(|kind| format!("{kind:?}"))).join(" ")
}

#[test]
fn the_oldest_protocol_has_the_kinds_that_its_release_had() {
    assert_eq!(FROZEN.lines().next(), Some(&kinds(|kind| Protocol::OLDEST.knows(kind))[..]));
}

#[test]
fn every_value_that_the_release_wrote_is_read_and_written_alike() {
    let roots = roots();
    for line in FROZEN.lines().skip(1) {
        let mut words = line.split(' ');
        let (name, bytes) = (words.next().unwrap(), hex::decode(words.next().unwrap()).unwrap());
        let read = roots.iter().find(|it| it.name == name).unwrap().read;
        let (again, text) = read(&bytes).unwrap_or_else(|| panic!("this is no longer read: {line}"));
        assert!(again == bytes, "this is now written otherwise: {line}");
        let shown = BTreeSet::from_iter(text.split(|letter: char| !letter.is_alphanumeric()));
        assert!(words.all(|variant| shown.contains(variant)), "{line} is now read as {text}");
    }
}

#[test]
#[ignore = "writes a protocol's bytes to the file that COUNTERSIGN_NEW_SAMPLE names"]
fn a_new_sample() {
    let (mut dice, mut kept, mut lines) = (Dice::default(), BTreeSet::new(), kinds(|_| true) + "\n");
    for Root { name, read, roll } in roots() {
        for _ in 0..ROLLS {
            dice.met.clear();
            let Some(bytes) = roll(&mut dice).filter(|_| !dice.met.is_subset(&kept)) else { continue };
            let Some((_, text)) = read(&bytes).filter(|(again, _)| *again == bytes) else { continue };
            let shown = BTreeSet::from_iter(text.split(|letter: char| !letter.is_alphanumeric()));
            let new = dice.met.difference(&kept).map(|it| it.variant).filter(|it| shown.contains(it));
            let words =
                [name, &hex::encode(&bytes)].map(String::from).into_iter().chain(new.map(String::from));
            writeln!(lines, "{}", Vec::from_iter(words).join(" ")).unwrap();
            kept.append(&mut dice.met);
        }
    }
    let missed = Vec::from_iter(dice.offered.difference(&kept));
    println!("{} variants are kept, and these are not: {missed:?}", kept.len());
    std::fs::write(std::env::var_os("COUNTERSIGN_NEW_SAMPLE").unwrap(), lines).unwrap();
}
