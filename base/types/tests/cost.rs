//! Fuzzes decoding for cost: searches for the small encoding that takes the most memory, and blows it up to the limit.
//!
//! The search knows nothing of the types. It grows an encoding a token at a time, keeping each token after which the
//! decoder asks for more, and then turns a list of one item into a list of as many as fit.

use std::hint::black_box;

use countersign_types::codec::{self, DecodeError};
use countersign_types::wire::client::{Request, Response};
use countersign_types::wire::policy::{Breach, Channel, MessageKind};
use countersign_types::wire::replica::{Action, Note};
use countersign_types::wire::{MAX_MESSAGE_BYTES, Message, Packed, Protocol};
use countersign_types::{Bytes, Role};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::de::DeserializeOwned;

const WALKS: usize = 20_000;
const MAX_TOKENS: usize = 48;
/// Candidates are compared at this length.
const TRIAL_BYTES: usize = 2 << 10;
const ROLES: [Role; 6] =
    [Role::Node, Role::Approver, Role::Coordinator, Role::Router, Role::Observer, Role::Reader];

/// What comes before a list, one of its items, and what comes after.
struct Bomb([Vec<u8>; 3]);

impl Bomb {
    fn of_length(&self, bytes: usize) -> Vec<u8> {
        let [before, item, after] = &self.0;
        let count = bytes.saturating_sub(before.len() + after.len() + 4) / item.len();
        [&before[..], &codec::encode(&count), &item.repeat(count), after].concat()
    }
}

/// A random value's encoding, in tokens.
fn walk<T: DeserializeOwned>(random: &mut Xoshiro256PlusPlus) -> Option<Vec<Vec<u8>>> {
    let mut tokens = Vec::new();
    for _ in 0..16 * MAX_TOKENS {
        tokens.push(match random.random_range(0..10) {
            0..4 => vec![0],
            4..6 => vec![1],
            6..8 => vec![random.random_range(2..if tokens.len() < 3 { 20 } else { 10 })],
            // A hash or a key, and a signature.
            8 => codec::encode(&Bytes::copy_from_slice(&[0; 32])),
            _ => codec::encode(&Bytes::copy_from_slice(&[0; 64])),
        });
        match codec::decode::<T>(&tokens.concat()) {
            Ok(_) => return Some(tokens),
            Err(DecodeError::Malformed(postcard::Error::DeserializeUnexpectedEnd))
                if tokens.len() < MAX_TOKENS => {}
            // The fault may be an earlier token, such as a length that no hash has.
            Err(_) => tokens.truncate(
                tokens.len().saturating_sub(1 + random.random::<u8>().trailing_zeros() as usize / 2),
            ),
        }
    }
    None
}

fn peak_bytes(work: impl FnOnce()) -> u64 {
    allocation_counter::measure(work).bytes_max
}

/// The worst bomb for each class of `T`.
fn search<T: DeserializeOwned>(class: impl Fn(&T) -> usize) -> Vec<Option<(u64, Bomb)>> {
    let (mut random, mut worst) = (Xoshiro256PlusPlus::seed_from_u64(1), Vec::new());
    for tokens in (0..WALKS).filter_map(|_| walk::<T>(&mut random)) {
        let lists = (0..tokens.len()).filter(|&at| tokens[at] == [1]);
        for (at, end) in lists.flat_map(|at| (at + 2..=tokens.len()).map(move |end| (at, end))) {
            let bomb = Bomb([&tokens[..at], &tokens[at + 1..end], &tokens[end..]].map(<[_]>::concat));
            let (bytes, mut found) = (bomb.of_length(TRIAL_BYTES), None);
            let cost = peak_bytes(|| found = codec::decode::<T>(&bytes).ok().as_ref().map(&class));
            let Some(class) = found else { continue };
            worst.resize_with(worst.len().max(class + 1), || None);
            if worst[class].as_ref().is_none_or(|(most, _)| cost > *most) {
                worst[class] = Some((cost, bomb));
            }
        }
    }
    worst
}

#[test]
fn no_message_swells_beyond_the_limit_of_its_kind() {
    let worst = search(|message: &Message| message.kind() as usize);
    let mut swelling_kinds = 0;
    for (&kind, (_, bomb)) in
        MessageKind::ALL.iter().zip(&worst).filter_map(|(kind, found)| Some((kind, found.as_ref()?)))
    {
        let bytes = bomb.of_length(kind.max_bytes());
        let channels =
            ROLES.iter().flat_map(|&from| ROLES.map(|to| Channel { from, to, protocol: Protocol::NEWEST }));
        let admitted =
            channels.filter_map(|channel| channel.admit(kind as u8, bytes.len()).ok()).next().unwrap();
        let mut refusal = None;
        let peak = peak_bytes(|| refusal = black_box(admitted.decode(&bytes)).err());
        println!("{kind:?}: {} KiB, {refusal:?}", peak >> 10);
        // A list that grows may have twice the room that it uses, and is copied meanwhile. A buffer has a header.
        let allowed = (kind.max_bytes() + 3 * kind.max_memory_bytes() + size_of::<usize>()) as u64;
        assert!(peak <= allowed, "a {kind:?} takes {peak} bytes: {:?}", bomb.0);
        swelling_kinds += usize::from(refusal == Some(Breach::Undecodable(kind, DecodeError::Swollen)));
    }
    assert!(swelling_kinds >= 5, "the search no longer finds the lists that are known to swell");
}

#[test]
fn no_item_swells_beyond_the_limit_of_a_batch() {
    fn assert_bounded<T: DeserializeOwned>() {
        let (_, bomb) = search(|_: &T| 0).remove(0).unwrap();
        let mut batch = Packed::<T>::default();
        batch.extend_encoded(&bomb.of_length(MAX_MESSAGE_BYTES));
        let peak = peak_bytes(|| batch.iter().for_each(|item| drop(black_box(item))));
        println!("{}: {} KiB", std::any::type_name::<T>(), peak >> 10);
        assert!(peak <= 48 << 20, "{peak} bytes: {:?}", bomb.0);
    }
    assert_bounded::<Request>();
    assert_bounded::<Response>();
    assert_bounded::<Note>();
    assert_bounded::<Action>();
}
