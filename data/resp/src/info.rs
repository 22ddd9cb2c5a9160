//! The reply to `INFO`.

use std::sync::Arc;

use countersign_types::{Bytes, Charter, Millis};

/// The Redis version that clients are told, from which they decide what to send. Valkey gives the same.
pub(crate) const COMPATIBLE_VERSION: &str = "7.2.4";

/// What the router knows of itself and the cluster. Fields are lines of `name:value`.
#[derive(Clone, Debug, Default)]
pub struct Info {
    /// Further fields for the section `Server`.
    pub server: String,
    /// Each is a line `# Title`, and then its fields.
    pub sections: String,
    /// About how many keys the cluster holds, if that is known.
    pub keys: Option<u64>,
    /// Whether the router reaches no node. `PING` then fails, so that a load balancer sends clients elsewhere.
    pub is_cut_off: bool,
    /// How much longer than other commands `SNAPSHOT` may take in a cluster of this size.
    pub snapshot_extra_ms: Millis,
    /// For the nodes' names.
    pub charter: Option<Arc<Charter>>,
    /// The Unix time less the steady one.
    pub date_offset_ms: Millis,
}

impl Info {
    /// Clients send a plain `INFO` on connecting, which must cost the cluster nothing.
    pub(crate) fn asks_for_keys(wanted: &[Bytes]) -> bool {
        ["keyspace", "all", "everything"].into_iter().any(|title| is_among(title, wanted))
    }

    /// Clients read the fixed sections to decide whether the server is ready.
    pub(crate) fn render(&self, wanted: &[Bytes], keys: Option<u64>) -> String {
        let Self { server, sections, .. } = self;
        let keyspace = keys.map(|keys| format!("db0:keys={keys},expires=0,avg_ttl=0")).unwrap_or_default();
        let all = format!(
            "# Server\nredis_version:{COMPATIBLE_VERSION}\nredis_mode:standalone\nserver_name:countersign\n\
             countersign_version:{}\narch_bits:{}\n{server}\n# Persistence\nloading:0\naof_enabled:1\n\
             # Replication\nrole:master\nconnected_slaves:0\n# Cluster\ncluster_enabled:0\n{sections}\n\
             # Keyspace\n{keyspace}",
            env!("CARGO_PKG_VERSION"),
            usize::BITS,
        );
        let asked = |title: &str| is_among(title, wanted);
        let everything = wanted.is_empty() || ["all", "default", "everything"].into_iter().any(asked);
        let mut text = String::new();
        let mut shown = false;
        for line in all.lines().filter(|line| !line.is_empty()) {
            if let Some(title) = line.strip_prefix("# ") {
                shown = everything || asked(title);
                if shown && !text.is_empty() {
                    text.push_str("\r\n");
                }
            }
            if shown {
                text.extend([line, "\r\n"]);
            }
        }
        text
    }
}

fn is_among(title: &str, wanted: &[Bytes]) -> bool {
    wanted.iter().any(|word| word.eq_ignore_ascii_case(title.as_bytes()))
}
