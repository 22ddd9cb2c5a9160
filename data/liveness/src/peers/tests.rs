#![cfg(test)]

use super::*;

#[test]
fn pings_keep_to_their_budget_when_every_peer_is_silent_and_still_reach_each() {
    let mut peers = Peers::new(ProcessId(0), 0);
    (1..450).for_each(|node| peers.lose(ProcessId(node), 0));
    let mut pings: Vec<_> = (0..10_000).step_by(20).flat_map(|now| peers.tick(now)).collect();
    assert!(pings.len() as Millis <= PINGS.burst + 10 * PINGS.per_s);
    pings.sort_unstable();
    assert!(pings.chunk_by(|a, b| a == b).map(<[_]>::len).filter(|&count| count >= 3).count() == 449);

    peers.suspect(ProcessId(450));
    assert_eq!(peers.tick(10_000)[0], ProcessId(450));
}

#[test]
fn a_peer_whose_log_has_stalled_is_still_known_to_be_full() {
    let mut peers = Peers::new(ProcessId(0), 0);
    peers.hear(ProcessId(1), false, true, 0);
    assert!(peers.is_full(ProcessId(1)) && !peers.hears(ProcessId(1)));
}

#[test]
fn timeouts_stretch_only_when_more_than_two_racks_are_silent() {
    let mut peers = Peers::new(ProcessId(0), 0);
    let mut delay_with = |silent| {
        (1..=silent).for_each(|node| peers.add_partner(ProcessId(node), 0));
        (1..=silent).for_each(|node| peers.lose(ProcessId(node), 0));
        peers.tick(0);
        peers.patience(200)
    };
    assert_eq!([0, 30, 232].map(&mut delay_with), [200, 200, 4_200]);
}

#[test]
fn a_lost_site_stretches_no_timeout_but_silence_in_two_sites_does() {
    let mut peers = Peers::new(ProcessId(0), 0);
    peers.sites = [0..150, 150..300, 300..450].map(|ids| ids.map(ProcessId).collect()).into();
    let mut delay_with = |silent: std::ops::Range<u16>| {
        silent.clone().for_each(|node| peers.add_partner(ProcessId(node), 0));
        silent.for_each(|node| peers.lose(ProcessId(node), 0));
        peers.tick(0);
        peers.patience(200)
    };
    assert_eq!([150..300, 300..416].map(&mut delay_with), [200, 4_200]);
}

#[test]
fn nodes_that_are_dead_or_retired_stretch_no_timeout_and_the_retired_are_not_pinged() {
    let mut peers = Peers::new(ProcessId(0), 0);
    for node in (1..=300).map(ProcessId) {
        peers.add_partner(node, 0);
        peers.lose(node, 0);
    }
    peers.note_the_gone(|node| node.0 <= 40, |node| node.0 > 40);
    let pinged: BTreeSet<_> = (0..10_000).step_by(20).flat_map(|now| peers.tick(now)).collect();
    assert_eq!(pinged, (1..=40).map(ProcessId).collect());
    assert_eq!((peers.patience(200), peers.scale().thinning(), peers.hears(ProcessId(300))), (200, 1, false));
}

#[test]
fn in_a_large_cluster_a_silent_node_is_pinged_every_two_seconds() {
    let mut peers = Peers::new(ProcessId(0), 0);
    (1..450).for_each(|node| peers.add_partner(ProcessId(node), 0));
    peers.lose(ProcessId(1), 0);
    let mut unanswered = 0;
    for now in (0..10_000).step_by(20) {
        for node in peers.tick(now) {
            if node == ProcessId(1) { unanswered += 1 } else { peers.hear(node, true, false, now) }
        }
    }
    assert_eq!(unanswered, 5);
}

#[test]
fn only_a_large_cluster_that_lags_all_over_waits_longer_for_it() {
    let patience = |nodes, lag_ms| {
        let mut peers = Peers::new(ProcessId(0), 0);
        (1..nodes).for_each(|node| peers.add_partner(ProcessId(node), 0));
        peers.usual_cost_ms = lag_ms;
        peers.patience(400)
    };
    assert_eq!([patience(30, 60), patience(450, 1), patience(450, 60)], [400, 412, 640]);
    assert_eq!(patience(1_000, 60), 640, "two such waits must fit in a request's time");
}

#[test]
fn a_few_slow_peers_stretch_no_timeout_however_often_they_are_pinged() {
    let mut peers = Peers::new(ProcessId(0), 0);
    (1..450).for_each(|node| peers.add_partner(ProcessId(node), 0));
    for (now, sound) in (1_000..).step_by(100).zip(4..450) {
        (1..4).for_each(|slow| peers.sample(ProcessId(slow), 800, 300, now));
        assert!(peers.network_ms() <= 1 || now % 30_100 == 1_000, "at {now}");
        peers.sample(ProcessId(sound), 1, 0, now);
    }
    assert_eq!((peers.patience(400), peers.network_ms()), (416, 1));
}

#[test]
fn a_node_with_many_peers_takes_the_blame_if_most_of_its_links_are_very_slow() {
    let network_ms = |nodes, slow_ms| {
        let mut peers = Peers::new(ProcessId(0), 0);
        (1..nodes).for_each(|node| peers.add_partner(ProcessId(node), 0));
        for (now, node) in (1..=1_000).map(|second| 1_000 * second).zip((1..nodes).cycle()) {
            peers.sample(ProcessId(node), if node % 4 == 0 { 0 } else { slow_ms }, 0, now);
        }
        peers.network_ms()
    };
    assert!(network_ms(450, 500) > 400 && network_ms(450, 60) < 10 && network_ms(6, 500) < 10);
}

#[test]
fn two_lost_racks_of_thirty_stretch_no_timeout_among_a_thousand_nodes() {
    let mut peers = Peers::new(ProcessId(0), 0);
    (1..1_000).for_each(|node| peers.add_partner(ProcessId(node), 0));
    (1..=68).for_each(|node| peers.lose(ProcessId(node), 0));
    peers.tick(0);
    assert_eq!(peers.patience(200), 200);
}

#[test]
fn routine_pings_do_not_stay_in_step() {
    let mut peers = Peers::new(ProcessId(0), 0);
    (1..450).for_each(|node| peers.add_partner(ProcessId(node), 0));
    let mut tick = |now| peers.tick(now).into_iter().map(|node| peers.hear(node, true, false, now)).count();
    assert_eq!(tick(0), 449);
    let later: Vec<_> = (20..90_000).step_by(20).map(tick).collect();
    assert!(later.iter().sum::<usize>() >= 449);
    assert!(later.iter().all(|&count| count as u64 <= ROUTINE_PINGS_AT_ONCE));
}

#[test]
#[should_panic(expected = "too late to be shut out")]
fn known_issue_an_idle_node_with_sixty_partners_takes_over_a_second_to_miss_one() {
    let mut peers = Peers::new(ProcessId(0), 0);
    (1..=60).for_each(|node| peers.add_partner(ProcessId(node), 0));
    peers.tick(0).into_iter().for_each(|node| peers.hear(node, true, false, 0));
    (20..=1_000).step_by(20).for_each(|now| drop(peers.tick(now)));
    assert!(!peers.hears(ProcessId(1)), "too late to be shut out");
}

#[test]
fn a_node_that_is_told_to_suspect_itself_does_not() {
    let mut peers = Peers::new(ProcessId(0), 0);
    [0, 1].map(ProcessId).into_iter().for_each(|node| peers.suspect(node));
    (0..=SILENT_AFTER_MS).for_each(|now| drop(peers.tick(now)));
    assert_eq!(peers.silent().collect::<Vec<_>>(), [ProcessId(1)]);
}

#[test]
fn a_large_cluster_repeats_an_unanswered_ping_less_often() {
    let pings = |partners: u16| {
        let (mut peers, slow) = (Peers::default(), ProcessId(1_000));
        (1..=partners).for_each(|node| peers.add_partner(ProcessId(node), 0));
        peers.probe(slow);
        (0..SILENT_AFTER_MS).step_by(20).filter(|&now| peers.tick(now).contains(&slow)).count()
    };
    assert_eq!([30, 200].map(pings), [4, 1]);
}

#[test]
fn nodes_that_were_added_and_never_started_stretch_no_timeout_and_take_no_partners_ping() {
    let (mut peers, partner) = (Peers::new(ProcessId(0), 0), ProcessId(1));
    peers.add_partner(partner, 0);
    let (mut pinged, mut heard_at) = (BTreeSet::new(), 0);
    for now in (0..20_000).step_by(20) {
        (2..2_000).for_each(|node| peers.probe(ProcessId(node)));
        let due = peers.tick(now);
        if due.contains(&partner) {
            peers.hear(partner, true, false, now);
            heard_at = now;
        }
        pinged.extend(due);
        assert!(now - heard_at <= 2 * PROBE_MS && peers.patience(400) == 400, "at {now}");
    }
    assert_eq!(pinged.len(), 1_999);
}
