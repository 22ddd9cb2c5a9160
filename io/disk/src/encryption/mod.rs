//! Encryption at rest. `docs/internals/storage.md` has the formats.
//!
//! Nothing is encrypted under a disk key itself. Each table, each small file or record, and each start of the log draws
//! a random salt, and gets a key of its own from that. Its nonces are its offsets, each of which it writes once. So no
//! counter has to survive a crash, and a disk that is cloned or put back cannot make a nonce repeat.

pub mod conversion;
pub mod envelope;
pub mod marks;

use std::io;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hkdf;
use countersign_types::encryption::{DiskKeyId, DiskKeys};
use serde::{Deserialize, Serialize};

pub const TAG_BYTES: usize = 16;
pub type Tag = [u8; TAG_BYTES];

/// What gives one file's key to whoever has the disk key. It is no secret.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Keying {
    pub key: DiskKeyId,
    pub salt: [u8; 16],
}

impl Keying {
    pub const BYTES: usize = 24;

    /// Under the newest key, if there is one.
    pub fn fresh(keys: &DiskKeys) -> Option<Self> {
        let mut keying = Self { key: keys.newest_id()?, salt: [0; _] };
        getrandom::fill(&mut keying.salt).expect("the operating system provides randomness");
        Some(keying)
    }

    /// The key's id comes first.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        [&self.key.0[..], &self.salt].concat().try_into().expect("they add up")
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let (key, salt) = bytes.split_first_chunk().expect("they add up");
        Self { key: DiskKeyId(*key), salt: salt.try_into().expect("they add up") }
    }
}

/// AES-256-GCM under one file's key. `ring`, which TLS uses, takes nearly twice as long for a block.
pub struct Cipher(LessSafeKey);

impl Cipher {
    /// `None` stands for a plain file. The error for a key that is not among `keys` is never taken for damage.
    pub fn of(keying: Option<Keying>, keys: &DiskKeys) -> io::Result<Option<Self>> {
        keying.map(|keying| Self::new(keying, keys)).transpose()
    }

    pub fn new(Keying { key, salt }: Keying, keys: &DiskKeys) -> io::Result<Self> {
        let secret = keys.find(key).map_err(io::Error::other)?.secret();
        let extracted = hkdf::Salt::new(hkdf::HKDF_SHA256, &salt).extract(secret);
        let derived = extracted.expand(&[b"countersign file key 1"], &AES_256_GCM).expect("a key is short");
        Ok(Self(LessSafeKey::new(UnboundKey::from(derived))))
    }

    /// No two calls under one [`Keying`] may have the same offset. The tag also covers `header`, which stays readable.
    pub fn encrypt(&self, offset: u64, header: &[u8], bytes: &mut [u8]) -> Tag {
        let tag = self.0.seal_in_place_separate_tag(nonce(offset), Aad::from(header), bytes);
        tag.expect("it is far smaller than 64 GiB").as_ref().try_into().expect("the tag has this length")
    }

    /// Returns false if anything differs from what was encrypted. The key is known to be right, so that is damage.
    #[must_use]
    pub fn decrypt(&self, offset: u64, header: &[u8], tag: Tag, bytes: &mut [u8]) -> bool {
        self.0.open_in_place_separate_tag(nonce(offset), Aad::from(header), &tag, bytes).is_ok()
    }
}

fn nonce(offset: u64) -> Nonce {
    let mut bytes = [0; _];
    bytes[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

/// Python's `cryptography` worked these out. Stored data depends on them, whichever library is used.
#[test]
fn the_derivation_and_the_nonce_never_change() {
    let key = countersign_types::encryption::DiskKey::new([1; 32]);
    let keying = Keying { key: key.id(), salt: [2; 16] };
    let cipher = Cipher::new(keying, &DiskKeys { keys: vec![key], source: String::new() }).unwrap();
    let mut bytes = *b"balance";
    let tag = cipher.encrypt(300, b"header", &mut bytes);
    assert_eq!(keying.key.to_string(), "57c824f89d07cdde");
    assert_eq!(
        [hex::encode(bytes), hex::encode(tag)],
        ["ed4bb99015a33c", "0bb62e99587241dda0f4b331b83f01fa"]
    );
}
