//! What an approver swears to in the log: which nodes are silent or back, and whether the coordinator must go.

use countersign_chain::ChainClient;
use countersign_rules::{Entry, Map, Testimony};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Millis, Now, Outbox, ProcessId, codec};

use crate::limits::RESEND_MS;
use crate::watch::Watch;

#[derive(Default)]
pub struct Testifier {
    /// The last testimony signed, and when.
    last: Option<(Testimony, Millis)>,
    /// A coordinator whose guilt no verdict in the log shows, and the term that it then had.
    convicted: Option<(ProcessId, u32)>,
}

impl Testifier {
    /// The log ends a term by itself only for guilt that it can see. For the rest, it takes this testimony.
    pub fn convict(&mut self, coordinator: ProcessId, map: &Map) {
        if coordinator == map.coordinator() {
            self.convicted = Some((coordinator, map.term()));
        }
    }

    /// Whether that is why the term before the map's has ended.
    pub fn has_convicted(&self, coordinator: ProcessId, map: &Map) -> bool {
        self.convicted == Some((coordinator, map.term().wrapping_sub(1)))
    }

    /// If there is news, sends it to the other approvers and returns it for the pool.
    pub fn testify(
        &mut self,
        now: Now,
        time_ms: Millis,
        is_idle: bool,
        watch: &Watch,
        chain: &ChainClient,
        out: &mut Outbox,
    ) -> Option<Entry> {
        let map = chain.map();
        let (dead, living): (Vec<_>, Vec<_>) = watch.suspects().iter().partition(|&&node| map.is_dead(node));
        let is_silent = |&node: &_| watch.is_silent(now, node, map.charter()) && !watch.is_held(now, node);
        let heard = dead.into_iter().filter(|&node| watch.is_healthy(now, node));
        let mut silent: Vec<_> = living.into_iter().filter(is_silent).collect();
        // The nodes of a lost site become overdue at different moments, and the first would be declared dead as if they
        // had failed alone. So they are named together.
        for site in map.charter().sites.values() {
            let Some(&node) = silent.iter().find(|node| site.contains(node)) else { continue };
            let is_away = |node| {
                watch.is_held(now, node)
                    && watch.suspects().contains(&node)
                    && watch.is_silent(now, node, map.charter())
            };
            let is_overdue = |node| silent.contains(&node) || map.is_dead(node) || is_away(node);
            if map.is_site_down(node, is_overdue) {
                // The rules know of the site's loss only if its held nodes are named too, and then let none of them die.
                silent.extend(site.iter().filter(|&&node| is_away(node) && !map.is_dead(node)));
                silent.sort_unstable();
            } else if map.is_site_down(node, |node| watch.suspects().contains(&node)) {
                silent
                    .retain(|&node| !site.contains(&node) || watch.is_long_silent(now, node, map.charter()));
            }
        }
        let testimony = Testimony {
            time_ms,
            silent: silent.into_iter().map(|node| map.incarnation(node)).collect(),
            heard: heard.map(|node| map.incarnation(node)).collect(),
            idle: (is_idle || self.convicted == Some((map.coordinator(), map.term()))).then(|| map.term()),
        };
        let is_on_its_way = self.last.as_ref().is_some_and(|(last, sent_ms)| {
            now.steady_ms < sent_ms + RESEND_MS && Testimony { time_ms, ..last.clone() } == testimony
        });
        if is_on_its_way || !map.is_news(chain.identity().id, &testimony) {
            return None;
        }
        self.last = Some((testimony.clone(), now.steady_ms));
        let signed = chain.identity().sign(testimony);
        chain.tell_approvers(ControlMessage::Testimony(codec::encode(&signed).into()), out);
        Some(Entry::Testimony(signed))
    }
}
