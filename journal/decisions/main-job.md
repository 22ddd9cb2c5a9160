# The main job, and what we took from others

> **The data path.** What the store is for, and what it took from others.

The main job is to serve account reads and durable writes (80/20, skewed keys) linearizably, and to keep serving and
restore three copies when a rack is lost, whatever the coordinator sends. The speed target is correct operations a second
per server core with p99 within 10 ms: twice durable Valkey's peak, about 50,000 a core.

## From prior work

| Source | What we took | What we left |
|---|---|---|
| PeerReview | Proven accusations are kept apart from suspicions | Detection alone: a deleted copy stays deleted, so we refuse first |
| SUNDR, Certificate Transparency | A hash chain shows a fork only if heads are compared, so heads ride on ordinary traffic | Optional gossip |
| C2SP witnesses, Sigsum | Three signatures of four, since two of three survive no liar; sign blocks, not commands | Witnesses that do not read what they sign |
| The Update Framework | Offline keys with a threshold, and amendments numbered exactly | |
| Tailnet Lock | The coordinator vouches for no key and no address | Settling forks by weight |
| CCF | Governance in the same log as commands; receipts; late deletion | Trusted hardware |
| Tendermint | Two rounds and a lock | |
| Nimble, ROTE | Heads bound to a nonce; others remember how far a disk had come | Enclaves |
| Diskless recovery (Michael et al.) | A restarted member asks before it promises | |
| CRUSH, rendezvous hashing | Anyone can compute where a range may live | |

## Libraries

| Slot | Choice | Why |
|---|---|---|
| Raft | Our own | See [own-raft.md](own-raft.md) |
| Store | Our own tree over `lsm-tree`'s table files | Checksummed reads, and builds without libclang. See [state-store.md](state-store.md) |
| Event loop | `mio` | One loop per process, and we decide when a batch ends. A task scheduler would add nothing |
| TLS | `rustls` with `ring`, raw public keys | The charter is the only authority, so there are no certificates to manage |
| Signatures, hashes | `ed25519-dalek`, `sha2`; `blake3` and `crc32fast` for bulk data | Well kept, and quick to build |
| Encoding | `postcard` with `serde` | Compact, with a written specification, and deterministic for our types |
| RESP | Our own parser | It must be bounded and incremental, and take inline commands |
