//! What each live problem means to whoever is on call. [`crate::inspect::advice`] has the same for alerts.

use super::problem::Health::{Critical, Unknown, Warning};
use super::problem::Meaning;
use crate::inspect::advice::Safety::{self, AtRisk, NoMargin, Safe};

const CANNOT_TELL: (Safety, &str) = (Safety::Unknown, "Nothing can be told from here.");
const NO_COPIES_THERE: (Safety, &str) = (Safe, "Only storage nodes hold data.");
const CONSOLE_ONLY: (Safety, &str) = (Safe, "This concerns only the console.");

pub const NO_ANSWER: Meaning = Meaning {
    severity: Unknown,
    code: "no-answer",
    effect: "Clients may well be served: reads and writes need no approver while all nodes are up.",
    data: CANNOT_TELL,
    next: "Check the approvers, and this host's network, key and charter file.",
};

/// The same problem as [`NO_ANSWER`], so that a webhook hears of one stretch of not knowing.
pub const JUST_STARTED: Meaning =
    Meaning { next: "Wait a few seconds, until they have heard from everyone.", ..NO_ANSWER };

pub const NOTHING_HEARD: Meaning = Meaning {
    severity: Unknown,
    code: "nothing-heard",
    effect: "Either all of them are down, or the approvers are cut off and clients are still served.",
    data: CANNOT_TELL,
    next: "Try a request through a router. If it works, check the approvers' network.",
};

pub const FEW_ANSWERS: Meaning = Meaning {
    severity: Unknown,
    code: "few-answers",
    effect: "A false account could not be outvoted, and repairs and failover may have stopped.",
    data: (Safety::Unknown, "Too few approvers answer to be sure."),
    next: "Check the silent approvers, and the network between them and this host.",
};

pub const NO_MAJORITY: Meaning = Meaning {
    severity: Critical,
    code: "no-majority",
    effect: "Requests for their keys fail, and they cannot be repaired. All other ranges serve.",
    data: (AtRisk, "Nothing is lost if their nodes come back with their disks."),
    next: "Bring those nodes back, and wipe no disk. Only if they are lost for good, use `countersign draft \
           rebuild` or restore a backup.",
};

pub const REQUESTS_FAILING: Meaning = Meaning {
    severity: Critical,
    code: "requests-failing",
    effect: "Clients get errors for keys in those ranges.",
    data: (Safe, "A request that fails undoes no saved write."),
    next: "Remove the cause that the routers report.",
};

pub const KEYS_LOCKED: Meaning = Meaning {
    severity: Critical,
    code: "keys-locked",
    effect: "Commands on its keys fail, and snapshots and backups may have to wait.",
    data: (Safe, "The transaction will take effect whole, or not at all."),
    next: "It ends by itself once its ranges serve, a router reaches them, and none of its keys is in dispute. See \
           the other problems.",
};

pub const RESTORE_UNFINISHED: Meaning = Meaning {
    severity: Critical,
    code: "restore-unfinished",
    effect: "Clients are refused the keys that are being restored, and no backup can be taken.",
    data: (Safe, "No client sees a part of a restore."),
    next: "If the restore is still running, wait. Otherwise repeat its command with `--resume`, or run `countersign \
           restore --give-up`.",
};

pub const RESTART_UNPROVED: Meaning = Meaning {
    severity: Critical,
    code: "restart-unproved",
    effect: "Those copies wait for a silent node, since their disks may have forgotten writes that only it holds.",
    data: (AtRisk, "Nothing is lost if that node comes back with its disk."),
    next: "Bring the silent node back. If it cannot be, sign `countersign draft vouch`.",
};

pub const WRITES_MISSING: Meaning = Meaning {
    severity: Critical,
    code: "writes-missing",
    effect: "Those ranges wait, since they could otherwise answer without an acknowledged write.",
    data: (AtRisk, "A node lies, or two copies have lost those writes."),
    next: "Bring back silent nodes, and revoke one that lies. If the wait goes on, give the writes up with \
           `countersign draft vouch`.",
};

pub const ONE_SOURCE_LEFT: Meaning = Meaning {
    severity: Critical,
    code: "one-source-left",
    effect: "Those copies wait, since the two would confirm each other's answers even if the source were wrong.",
    data: (
        AtRisk,
        "One copy alone holds all of each such range. If the other disks were lost, it may lack the last writes.",
    ),
    next: "Bring back a node that has a second copy. If there is none, and you trust the source that `countersign \
           alerts` names, sign `countersign draft vouch`.",
};

pub const NO_PAGE: Meaning = Meaning {
    severity: Warning,
    code: "no-page",
    effect: "If such a process crashes as another node fails, their ranges wait for that node or for operators.",
    data: (Safe, "They wait rather than lose a write."),
    next: "Give each a `--run-dir` that it may write and that outlasts the process, and restart it.",
};

pub const MEMORY_SHORT: Meaning = Meaning {
    severity: Warning,
    code: "memory-short",
    effect: "They read the disk for most requests, and serve a fraction of their usual rate.",
    data: (Safe, "Memory holds only what the disk has too."),
    next: "Restart each with a higher `--memory`, or add nodes.",
};

pub const FEED_BEHIND: Meaning = Meaning {
    severity: Warning,
    code: "feed-behind",
    effect: "Consumers get no new records, and no restore can go past the archive's end.",
    data: (Safe, "Nodes keep the records until `keep_feed` has passed."),
    next: "See that every share has a feeder. The first feeder's log says what it waits for.",
};

pub const STANDBY_BEHIND: Meaning = Meaning {
    severity: Warning,
    code: "standby-behind",
    effect: "A promotion would first have to catch up, or would lack recent writes.",
    data: (Safe, "The other cluster has those writes."),
    next: "See that `countersign standby follow` runs, and the other cluster's feeders.",
};

pub const FENCED: Meaning = Meaning {
    severity: Warning,
    code: "fenced",
    effect: "Every write gets FENCED. Reads are served, and lack whatever a promoted standby has taken since.",
    data: (Safe, "Nothing changes it."),
    next: "Promote the standby and move the clients to it, or else sign `countersign draft fence --lift`.",
};

pub const SNAPSHOTS_LEFT: Meaning = Meaning {
    severity: Warning,
    code: "snapshots-left",
    effect: "They keep the space of what is overwritten or deleted. They do not keep a new backup from being taken.",
    data: (Safe, "A snapshot changes no key."),
    next: "Resume the backups that have stopped, or wait for the time to run out. A user that was added with \
           `--delete-spans` can end one sooner with `SNAPSHOT DROP TOKEN`.",
};

pub const NO_ROUTER: Meaning = Meaning {
    severity: Critical,
    code: "no-router",
    effect: "No client can read or write.",
    data: NO_COPIES_THERE,
    next: "Start a router.",
};

pub const LOG_FORKED: Meaning = Meaning {
    severity: Critical,
    code: "log-forked",
    effect: "No move or repair starts. Reads and writes go on.",
    data: (AtRisk, "Ranges still check every move for themselves, but lost copies are not replaced."),
    next: "Follow the `fork` or `invalid-block` alert. If there is none, distrust the approver that says so.",
};

pub const NO_QUORUM: Meaning = Meaning {
    severity: Critical,
    code: "no-quorum",
    effect: "No node can be declared dead, and no repair starts. Reads and writes go on, but may stop in the ranges of a node that is down.",
    data: (Safe, "No copy is removed meanwhile, but a lost one would not be replaced."),
    next: "Restart the approvers. If two are lost for good, use `countersign draft epoch`.",
};

pub const NODES_FULL: Meaning = Meaning {
    severity: Critical,
    code: "nodes-full",
    effect: "Writes to their ranges may be refused.",
    data: (Safe, "Writes that cannot be kept are refused, not lost."),
    next: "Free space, add nodes, or lower their weight with `countersign draft edit`.",
};

pub const NODES_DOWN: Meaning = Meaning {
    severity: Warning,
    code: "nodes-down",
    effect: "Their ranges carry on with their other copies, wherever a majority is left.",
    data: (Safe, "A node's death deletes nothing."),
    next: "Restart them; for a whole rack, check its power and network first. Retire any that are gone for good, with `countersign draft retire`.",
};

pub const NODES_DRAINED: Meaning = Meaning {
    severity: Warning,
    code: "nodes-drained",
    effect: "None. Their keys still open links until they are retired.",
    data: (Safe, "No range has a copy on them."),
    next: "Retire them with `countersign draft retire`.",
};

pub const NODES_UNREACHABLE: Meaning = Meaning {
    severity: Warning,
    code: "nodes-unreachable",
    effect: "Their ranges move their leadership to other copies.",
    data: (Safe, "They keep their copies."),
    next: "Check their addresses, firewalls and links. `countersign status` says who cannot reach them.",
};

pub const NODES_SLOW: Meaning = Meaning {
    severity: Warning,
    code: "nodes-slow",
    effect: "They wait for their disks, or are held up, far more than other nodes. Requests that need them are slow too.",
    data: (Safe, "They keep their copies."),
    next: "Check their disks, and what else runs on their hosts. Drain any that stay slow.",
};

pub const CLIENTS_WAITING: Meaning = Meaning {
    severity: Warning,
    code: "clients-waiting",
    effect: "Its slowest requests have been late for several seconds.",
    data: (Safe, "No copy is missing on that account."),
    next: "Send that router SLOWLOG GET and BUSIEST USERS. Mark a batch job's user as --background, or add capacity.",
};

pub const CELLS_FULL: Meaning = Meaning {
    severity: Warning,
    code: "cells-full",
    effect: "They serve. But a lost node's copies go to the rest of its cell, whose disks would fill before the repair ended.",
    data: (Safe, "No copy is missing on that account."),
    next: "Give those nodes more disk or a lower weight, add nodes, or delete data.",
};

pub const CELLS_CHANGING: Meaning = Meaning {
    severity: Warning,
    code: "cells-changing",
    effect: "They serve, and repairs go first. Ranges that the dial has not reached are not balanced.",
    data: (Safe, "A copy is removed only once its replacement votes."),
    next: "Let it end. `countersign draft cells --hold` stops the dial, and `--resume` lets it go on.",
};

pub const NODES_HELD: Meaning = Meaning {
    severity: Warning,
    code: "nodes-held",
    effect: "Their copies are not replaced while the hold lasts.",
    data: (Safe, "They catch up when they return."),
    next: "Finish the maintenance, and start them before the hold ends.",
};

pub const SHORT_OF_COPIES: Meaning = Meaning {
    severity: Warning,
    code: "short-of-copies",
    effect: "Those with a majority are repaired by themselves, from when their nodes are declared dead.",
    data: (NoMargin, "Nothing is lost, but a second failure could stop those ranges."),
    next: "Stop no other node until this ends.",
};

pub const SHORT_OF_RACKS: Meaning = Meaning {
    severity: Warning,
    code: "short-of-racks",
    effect: "They serve, but those with three copies would stop if that rack failed.",
    data: (NoMargin, "They have all their copies."),
    next: "Bring a rack back, or add one.",
};
pub const SHORT_OF_SITES: Meaning = Meaning {
    code: "short-of-sites",
    effect: "They serve, but would stop if that site failed.",
    next: "Wait for the moves that are due, or `draft undrain` a site, or add one.",
    ..SHORT_OF_RACKS
};

pub const NO_LEADER: Meaning = Meaning {
    severity: Warning,
    code: "no-leader",
    effect: "Requests for their keys wait.",
    data: (Safe, "An election keeps every saved write."),
    next: "Nothing, if it passes in a few seconds. Otherwise check the network between their nodes.",
};

pub const REPAIR_BLOCKED: Meaning = Meaning {
    severity: Warning,
    code: "repair-blocked",
    effect: "Copies that are lost stay lost until this is put right.",
    data: (Safe, "Waiting removes no copy."),
    next: "Do what the approvers' report says.",
};

pub const APPROVERS_DOWN: Meaning = Meaning {
    severity: Warning,
    code: "approvers-down",
    effect: "Repairs and failover need three of the four approvers. With two down, a node that fails stops its ranges.",
    data: NO_COPIES_THERE,
    next: "Restart or replace them.",
};

pub const FAILOVER_AT_RISK: Meaning = Meaning {
    severity: Warning,
    code: "failover-at-risk",
    effect: "That would leave too few approvers, and every range with a copy on a lost node would stop until they return.",
    data: NO_COPIES_THERE,
    next: "Give each approver a rack of its own, and a site of its own if there are sites.",
};

pub const COORDINATORS_DOWN: Meaning = Meaning {
    severity: Warning,
    code: "coordinators-down",
    effect: "Repairs need one coordinator.",
    data: NO_COPIES_THERE,
    next: "Restart them.",
};

pub const ROUTERS_DOWN: Meaning = Meaning {
    severity: Warning,
    code: "routers-down",
    effect: "They take no clients, or fail those that still reach them.",
    data: NO_COPIES_THERE,
    next: "Restart them, or retire their keys if nothing uses them.",
};

pub const ROUTER_FULL: Meaning = Meaning {
    severity: Warning,
    code: "router-full",
    effect: "Further connections to it may be refused.",
    data: NO_COPIES_THERE,
    next: "Look for a client that leaks connections, raise the router's file limit, or add a router.",
};

pub const RELOAD_FAILED: Meaning = Meaning {
    severity: Warning,
    code: "reload-failed",
    effect: "What that file held before is still in force, so a user who was removed may still have access.",
    data: NO_COPIES_THERE,
    next: "Correct the file, and send that router SIGHUP again.",
};

pub const NO_USERS: Meaning = Meaning {
    severity: Critical,
    code: "no-users",
    effect: "No client can log in there, and that router would not start again.",
    data: NO_COPIES_THERE,
    next: "Add a user with `countersign user`, or copy the right users file, and send that router SIGHUP.",
};

pub const USERS_DIFFER: Meaning = Meaning {
    severity: Warning,
    code: "users-differ",
    effect: "A user, password or right that was removed may still work on some routers.",
    data: NO_COPIES_THERE,
    next: "Copy the right users file to every router, and send each SIGHUP.",
};

pub const LOG_FAILING: Meaning = Meaning {
    severity: Critical,
    code: "log-failing",
    effect: "It refuses DELRANGE, and with --log-writes every write. Logins wait in its memory to be logged.",
    data: NO_COPIES_THERE,
    next: "Make room for the log or mend its file, and send that router SIGHUP.",
};

pub const CERTIFICATE_ENDING: Meaning = Meaning {
    severity: Warning,
    code: "certificate-ending",
    effect: "From then on, clients will refuse to connect to it.",
    data: NO_COPIES_THERE,
    next: "Renew the certificate, and send that process SIGHUP.",
};

pub const CERTIFICATE_EXPIRED: Meaning = Meaning {
    severity: Critical,
    code: "certificate-expired",
    effect: "Clients refuse to connect to it.",
    ..CERTIFICATE_ENDING
};

pub const OLD_RULES: Meaning = Meaning {
    severity: Warning,
    code: "old-rules",
    effect: "The safeguards that this release adds to the rules are not in force.",
    data: (Safe, "The old rules still apply."),
    next: "Upgrade every process, then sign and submit `countersign draft upgrade`.",
};

pub const DRIFTING: Meaning = Meaning {
    severity: Warning,
    code: "drifting",
    effect: "Balancing has stopped, and repairs go on.",
    data: (AtRisk, "No copy is lost, but those nodes hold more ranges than chance explains."),
    next: "Follow the `drift` alert. Any amendment resumes balancing.",
};

pub const WEBHOOK_FAILING: Meaning = Meaning {
    severity: Warning,
    code: "webhook-failing",
    effect: "No one is being told of problems that way. The call is repeated until it succeeds.",
    data: CONSOLE_ONLY,
    next: "Check the receiver, and the URL in the console's `--webhook-file`.",
};

pub const CONSOLE_RELOAD_FAILED: Meaning = Meaning {
    severity: Warning,
    code: "console-reload-failed",
    effect: "What that file held before is still in force.",
    data: CONSOLE_ONLY,
    next: "Correct the file, and send the console SIGHUP again.",
};
