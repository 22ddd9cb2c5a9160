# Sealing a write by POLYVAL

> **Speed and scale.** A seal is now SipHash over a keyed POLYVAL hash of the write. For 256 bytes that gains 1 to 2% at most, where the profile had promised 6.

**Problem.** The router seals each write for three copies, and two followers check that. SipHash-2-4 over all of its bytes took 6,800 of a write's 74,600 instructions, and the followers' part alone had 3% of all samples.
A write of over 1 KiB was hashed by BLAKE3 first, which is slow at a few KiB.

| Option | Verdict |
|---|---|
| SipHash-1-3 | Half the work, but a thinner margin for tags that a lying leader sees |
| One SHA-256 for both the seal and the chain | It changes stored hashes, for an estimated 0.85 µs |
| Chain only the ticket, and trust the seal for the contents | Unsafe, since a copy also takes entries on a second voter's word, with no seal that it can check |
| **POLYVAL, and then SipHash-2-4 over the length and that hash** | Built |

That is the usual way to make a MAC from a universal hash, and AES-GCM-SIV does the same. The hash has its own key for each pair of a router and a node, and never leaves the process. The length is needed because POLYVAL pads with zeros.
A follower whose check fails tries the old seal too, since an entry of the last release may still have to be replicated. That doubles a forger's chance, to one in 2^63.

**It gained less than we guessed.** The five seals of a 256-byte value still take about 4,300 instructions: the library expands its key each time, and SipHash takes 200 for 32 bytes.
[Switching back](../measurements/switches-drawn-by-the-clock.md) changed a write's CPU by −1 to +2%, which is within the error. Longer values should gain more, and were not timed.
Keeping the expanded key would save a little more, but `Key` is copied at each use.
