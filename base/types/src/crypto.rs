//! Hashes, keys and signatures. Every signature covers its purpose and its cluster, so it is valid for
//! nothing else.

use std::fmt;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Charter, ProcessId};

/// Whether signatures are a stand-in that anyone can forge, which makes the simulator several times faster.
///
/// Only `RUSTFLAGS="--cfg forgeable_signatures"` sets it. It is not a Cargo feature, so no dependency can
/// switch it on, and the crate that opens sockets does not compile with it.
pub const FORGEABLE: bool = cfg!(forgeable_signatures);

/// Defines a fixed-size byte string that is hexadecimal in text formats and raw in binary ones.
macro_rules! byte_string {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl Default for $name {
            fn default() -> Self {
                Self([0; $len])
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(&self.0[..6]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text.trim(), &mut bytes).map(|()| Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { to.serialize_bytes(&self.0) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
                } else {
                    serde_bytes::deserialize(from).map(Self)
                }
            }
        }
    };
}

byte_string!(
    /// A SHA-256 digest.
    Hash, 32
);
byte_string!(
    /// An Ed25519 public key.
    PublicKey, 32
);
byte_string!(
    /// An Ed25519 signature.
    Signature, 64
);
byte_string!(
    /// Names a [`DiskKey`](crate::encryption::DiskKey). It is a hash of the key, and no secret.
    DiskKeyId, 8
);

/// The hash of the cluster's [`Genesis`](crate::Genesis).
pub type ClusterId = Hash;

impl Hash {
    /// Hashes `value` for one purpose. Hashes made for different purposes never collide.
    pub fn of<T: Serialize + ?Sized>(purpose: &str, value: &T) -> Self {
        let mut hasher = Hasher { digest: Sha256::new(), pending: [0; _], filled: 0 };
        postcard::serialize_with_flavor(&(purpose, value), &mut hasher).expect("our types have known lengths")
    }
}

/// Hashes the [`codec`](crate::codec) encoding of a value as it is made, with no allocation.
struct Hasher {
    digest: Sha256,
    /// Most of an encoding comes a byte or two at a time, which the digest is slow to take.
    pending: [u8; 512],
    filled: usize,
}

impl Hasher {
    #[cold]
    fn spill(&mut self, bytes: &[u8]) {
        self.digest.update(&self.pending[..std::mem::take(&mut self.filled)]);
        self.digest.update(bytes);
    }
}

impl postcard::ser_flavors::Flavor for &mut Hasher {
    type Output = Hash;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        match self.pending.get_mut(self.filled) {
            Some(free) => (*free, self.filled) = (byte, self.filled + 1),
            None => self.spill(&[byte]),
        }
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Numbers are the usual case, and too short to be worth a call to copy them.
        if bytes.len() <= size_of::<u128>() {
            return bytes.iter().try_for_each(|&byte| self.try_push(byte));
        }
        match self.pending.get_mut(self.filled..self.filled + bytes.len()) {
            Some(free) => {
                free.copy_from_slice(bytes);
                self.filled += bytes.len();
            }
            None => self.spill(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Hash> {
        self.digest.update(&self.pending[..self.filled]);
        Ok(Hash(self.digest.finalize_reset().into()))
    }
}

/// Something that can be signed.
pub trait Signable: Serialize {
    /// Unique among all signed types.
    const PURPOSE: &'static str;

    fn signing_hash(&self, cluster: &ClusterId) -> Hash {
        Hash::of(Self::PURPOSE, &(cluster, self))
    }
}

#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub fn sign<T: Signable>(&self, cluster: &ClusterId, value: &T) -> Signature {
        if FORGEABLE {
            return self.public().stand_in(value.signing_hash(cluster));
        }
        Signature(self.0.sign(&value.signing_hash(cluster).0).to_bytes())
    }
}

impl SecretKey {
    /// A secret that the holder of `peer` can work out too, by X25519.
    pub(crate) fn agree(&self, cluster: &ClusterId, peer: &PublicKey) -> Hash {
        let point = (!FORGEABLE).then(|| VerifyingKey::from_bytes(&peer.0).ok()).flatten();
        let shared = point.map(|point| point.to_montgomery().mul_clamped(self.0.to_scalar_bytes()).0);
        Hash::of("pair", &(cluster, shared, self.public().min(*peer), self.public().max(*peer)))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(for {:?})", self.public())
    }
}

impl PublicKey {
    const VOID: &[u8; 16] = b"revoked for good";

    /// See [`FORGEABLE`]. Like a signature, it fits only this key and this hash.
    fn stand_in(&self, hash: Hash) -> Signature {
        Signature(std::array::from_fn(|at| if at < 32 { self.0[at] } else { hash.0[at - 32] }))
    }

    /// False for bytes that are no point of the curve, and for the few points, such as all zeros, for which
    /// anyone can sign.
    pub fn has_secret(&self) -> bool {
        VerifyingKey::from_bytes(&self.0).is_ok_and(|key| !key.is_weak())
    }

    /// What takes this key's place when operators revoke it. To find a secret half for any key that begins so is as hard as
    /// to break one.
    pub fn voided(&self) -> Self {
        let attempt = |count: u32| {
            let Hash(mut key) = Hash::of("void key", &(self, count));
            key[..Self::VOID.len()].copy_from_slice(Self::VOID);
            Self(key)
        };
        (0..).map(attempt).find(Self::has_secret).expect("half of them are points")
    }

    pub fn is_void(&self) -> bool {
        self.0.starts_with(Self::VOID)
    }

    #[must_use]
    pub fn verifies<T: Signable>(&self, cluster: &ClusterId, value: &T, signature: &Signature) -> bool {
        if FORGEABLE {
            return *signature == self.stand_in(value.signing_hash(cluster));
        }
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(&value.signing_hash(cluster).0, &signature).is_ok())
    }
}

/// A value and one process's signature. Holding one proves nothing until [`Signed::is_authentic`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signed<T> {
    pub signer: ProcessId,
    pub value: T,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Whether the signer's key in this charter made the signature. The caller checks the signer's role.
    #[must_use]
    pub fn is_authentic(&self, cluster: &ClusterId, charter: &Charter) -> bool {
        charter.member(self.signer).is_some_and(|m| m.key.verifies(cluster, &self.value, &self.signature))
    }

    /// The same for any key that the signer has had, for a statement that stays true when its key is replaced.
    #[must_use]
    pub fn was_ever_authentic(&self, cluster: &ClusterId, charter: &Charter) -> bool {
        let keys = charter.member(self.signer).into_iter().flat_map(|m| m.former_keys.iter().chain([&m.key]));
        keys.rev().any(|key| key.verifies(cluster, &self.value, &self.signature))
    }
}

/// Who a process is, and its means to prove it.
#[derive(Clone, Debug)]
pub struct Identity {
    pub cluster: ClusterId,
    pub id: ProcessId,
    pub key: SecretKey,
}

impl Identity {
    pub fn sign<T: Signable>(&self, value: T) -> Signed<T> {
        Signed { signer: self.id, signature: self.key.sign(&self.cluster, &value), value }
    }
}
