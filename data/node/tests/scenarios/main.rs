//! Real nodes, routers, approvers and coordinators on disks in memory, each test taking them through one order of
//! events that once went wrong here or in another store. `docs/internals/testing.md` says how to add one.

mod altered;
mod cluster;
mod cuts;
mod decisions;
mod disks;
mod disputes;
mod epochs;
mod full_disks;
mod hot_spots;
mod ids;
mod images;
mod imports;
mod keys;
mod known_issues;
mod merges;
mod moves;
mod outages;
mod proofs;
mod reads;
mod rebuilds;
mod refills;
mod repairs;
mod replies;
mod revoked;
mod slow_nodes;
mod sources;
mod splits;
mod stalls;
mod stand_ins;
mod stops;
mod tags;
mod unnoticed;
mod versions;
mod watches;
mod weights;
