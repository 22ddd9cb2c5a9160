//! Values that describe themselves: a stamp, then noise that follows from the stamp, the key and the
//! length. A value that was altered, cut short or stored under another key fails to match its own noise,
//! and a store gains nothing by compressing it, unless each word of the noise is repeated.

const STAMP_BYTES: usize = 8;
pub const MIN_VALUE_BYTES: usize = STAMP_BYTES + 2;
/// A compressible value has each word of its noise this many times, as a power of two.
const REPEATS_LOG: u32 = 2;

/// Who wrote a value, and when by that writer's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub writer: u32,
    pub sent_ms: u32,
}

impl Stamp {
    /// Older than every other write.
    pub const PRELOAD: Self = Self { writer: 0, sent_ms: 0 };

    pub fn write_value(self, key: u64, length: usize, is_compressible: bool, out: &mut Vec<u8>) {
        let start = out.len();
        out.resize(start + length, 0);
        let (stamp, body) = out[start..].split_at_mut(STAMP_BYTES);
        stamp.copy_from_slice(&self.packed().to_le_bytes());
        let mut noise = self.noise(key, length, is_compressible);
        let (words, tail) = body.as_chunks_mut();
        words.iter_mut().for_each(|word| *word = noise());
        tail.copy_from_slice(&noise()[..tail.len()]);
    }

    /// The stamp of a value, if it is intact and belongs to this key.
    pub fn of_value(key: u64, value: &[u8]) -> Option<Self> {
        let (stamp, body) = value.split_first_chunk().filter(|_| value.len() >= MIN_VALUE_BYTES)?;
        let stamp = Self::unpacked(u64::from_le_bytes(*stamp));
        let (words, tail) = body.as_chunks();
        let matches = |is_compressible| {
            let mut noise = stamp.noise(key, value.len(), is_compressible);
            words.iter().all(|word| *word == noise()) && noise().starts_with(tail)
        };
        (matches(false) || matches(true)).then_some(stamp)
    }

    /// A number that looks random, and follows from the stamp and the key.
    pub fn hash(self, key: u64) -> u64 {
        mix(mix(key) ^ self.packed())
    }

    pub fn unpacked(packed: u64) -> Self {
        Self { writer: (packed >> 32) as u32, sent_ms: packed as u32 }
    }

    pub fn packed(self) -> u64 {
        u64::from(self.writer) << 32 | u64::from(self.sent_ms)
    }

    fn noise(self, key: u64, length: usize, is_compressible: bool) -> impl FnMut() -> [u8; 8] {
        let shift = if is_compressible { REPEATS_LOG } else { 0 };
        let mut counter = mix(self.hash(key) ^ length as u64);
        move || {
            counter = counter.wrapping_add(1);
            mix(counter >> shift).to_le_bytes()
        }
    }
}

fn mix(word: u64) -> u64 {
    let product = u128::from(word ^ 0xa076_1d64_78bd_642f) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_other_key_or_lost_byte_shows() {
        let stamp = Stamp { writer: 77, sent_ms: 1234 };
        for (length, is_compressible) in
            [(MIN_VALUE_BYTES, false), (16, false), (21, false), (256, false), (256, true)]
        {
            let mut value = Vec::new();
            stamp.write_value(5, length, is_compressible, &mut value);
            assert_eq!(Stamp::of_value(5, &value), Some(stamp));
            assert_eq!(Stamp::of_value(6, &value), None);
            assert_eq!(Stamp::of_value(5, &value[..length - 1]), None);
            for bit in 0..length * 8 {
                value[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(Stamp::of_value(5, &value), None, "bit {bit} of {length} bytes");
                value[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }
}
