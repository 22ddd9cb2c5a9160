//! Randomness that no single approver can predict or choose.
//!
//! A signature would not do, since an Ed25519 signer can make many valid ones and keep the one it likes. A
//! verifiable random function (RFC 9381) has exactly one output for a key and an input.
//!
//! The function uses the approver's charter key. Sharing a key would be unsafe only if the approver could
//! be made to sign the encoding of a chosen curve point, and it signs nothing but hashes.

use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vrf_rfc9381::ec::edwards25519::EdVrfProof;
use vrf_rfc9381::ec::edwards25519::tai::{EdVrfEdwards25519TaiPublicKey, EdVrfEdwards25519TaiSecretKey};
use vrf_rfc9381::{Proof, Prover, Verifier};

use crate::crypto::FORGEABLE;
use crate::{Bytes, Charter, ClusterId, Hash, Identity, ProcessId, PublicKey, SecretKey};

/// One process's contribution to one round of the beacon.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub signer: ProcessId,
    pub proof: Bytes,
}

impl Share {
    pub fn draw(identity: &Identity, round: u64) -> Self {
        Self { signer: identity.id, proof: prove(&identity.key, input(&identity.cluster, round)) }
    }

    /// The signer's one output for this round, if the share is genuine. The caller checks the signer's role.
    pub fn output(&self, cluster: &ClusterId, charter: &Charter, round: u64) -> Option<Hash> {
        output(&charter.member(self.signer)?.key, input(cluster, round), &self.proof)
    }

    pub fn is_by(&self, cluster: &ClusterId, key: &PublicKey, round: u64) -> bool {
        output(key, input(cluster, round), &self.proof).is_some()
    }
}

/// Reveals the key's output for this input, in a form that anyone can check.
pub fn prove(key: &SecretKey, input: Hash) -> Bytes {
    let proof = EdVrfEdwards25519TaiSecretKey::from_slice(&key.seed())
        .and_then(|key| key.prove(&input.0))
        .expect("the seed has the right length, and one of 256 hashes lies on the curve");
    proof.encode_to_pi().into()
}

/// The key's one output for this input, if the proof is genuine.
pub fn output(key: &PublicKey, input: Hash, proof: &[u8]) -> Option<Hash> {
    if !FORGEABLE {
        return verify(key, input, proof);
    }
    // In the simulator every process checks the same proofs on one thread.
    thread_local!(static KNOWN: RefCell<BTreeMap<Hash, Option<Hash>>> = RefCell::default());
    let claim = Hash::of("beacon-claim", &(key, input, proof));
    KNOWN.with_borrow_mut(|known| *known.entry(claim).or_insert_with(|| verify(key, input, proof)))
}

fn verify(key: &PublicKey, input: Hash, proof: &[u8]) -> Option<Hash> {
    let key = EdVrfEdwards25519TaiPublicKey::from_slice(&key.0).ok()?;
    let output = key.verify(&input.0, EdVrfProof::decode_pi(proof).ok()?).ok()?;
    Some(Hash::of("beacon-output", &output[..]))
}

fn input(cluster: &ClusterId, round: u64) -> Hash {
    Hash::of("beacon-input", &(cluster, round))
}
