//! What operators and users are shown of slow requests, busy tags and connections.

use countersign_resp::{Session, User};
use countersign_types::Millis;
use countersign_types::spent::{Phase, Spent};
use countersign_types::wire::waits::{Kind, bucket_of};

use crate::world::{World, user};

/// Runs a request that waits so long for locks, after 3 ms in the router.
fn call_late(world: &mut World, request: &str, locks_ms: u16) {
    world.send(request);
    let mut spent = Spent::default();
    spent.add(Phase::Locks, locks_ms);
    world.now_ms += 3 + Millis::from(locks_ms);
    (world.service.now_ms, world.service.spent) = (world.now_ms, Some(spent));
    world.run_commands();
    world.take_output();
}

/// The strings of a reply.
fn words(reply: &str) -> String {
    Vec::from_iter(reply.split(' ').filter(|word| !word.starts_with(['*', '$']))).join(" ").trim().into()
}

#[test]
fn a_slow_request_is_shown_with_its_user_its_tags_and_its_phases_but_no_value() {
    let mut world = World::new();
    world.script("CLIENT SETNAME till => +OK");
    call_late(&mut world, "SET {a}1 quick", 7);
    call_late(&mut world, "MSET {a}1 hush {a}2 hush {b}1 hush", 40);
    call_late(&mut world, &format!("SET {{b}}2 {}", "hush".repeat(1_000)), 8);
    world.script("SLOWLOG LEN => :2");
    assert!(world.call("SLOWLOG GET 1").starts_with("*1 *6 :1 :0 :11000 *6 $3 set"));
    assert_eq!(
        words(&world.call("SLOWLOG GET -1")),
        ":1 :0 :11000 set tag={b} keys=1 user=default queue_ms=3 locks_ms=8  till \
         :0 :0 :43000 mset tag={a} tag={b} keys=3 user=default queue_ms=3 locks_ms=40  till"
    );
    world.script(
        "SLOWLOG GET -2 => -ERR count should...\nSLOWLOG RESET; SLOWLOG LEN; SLOWLOG GET => +OK :0 *0",
    );
}

#[test]
fn time_is_shown_only_where_it_was_measured() {
    let mut world = World::new();
    // Its input may have come at any time while the router slept.
    world.service.now_ms = 500;
    world.send("GET a");
    world.service.now_ms = 530;
    world.run_commands();
    world.take_output();
    assert_eq!(words(&world.call("SLOWLOG GET")), ":0 :0 :30000 get tag=a keys=1 user=default other_ms=30");
}

#[test]
fn a_user_with_prefixes_sees_only_itself_and_can_hide_nothing() {
    let mut world = World::new();
    call_late(&mut world, "GET {b}secret", 20);
    let operator = std::mem::replace(&mut world.session, Session::new(&mut world.service));
    world.script("SLOWLOG GET; CLIENT LIST; BUSIEST TAGS => -NOAUTH...\nAUTH tenant secret => +OK");
    call_late(&mut world, "GET {a}own", 20);
    world.service.publish_counts();
    for request in ["SLOWLOG GET", "BUSIEST TAGS", "BUSIEST USERS", "CLIENT LIST", "CLIENT LIST ID 1 2"] {
        let reply = world.call(request);
        assert!(reply.contains("{a}") || reply.contains("tenant"), "{reply}");
        assert!(!reply.contains("{b}") && !reply.contains("default"), "{reply}");
    }
    // It loses the right to the key that it has named.
    world.service.set_users(vec![user("default"), User { prefixes: vec!["k3".into()], ..user("tenant") }]);
    world.script("SLOWLOG LEN; BUSIEST TAGS; SLOWLOG RESET => :0 *0 +OK");
    let tenant = std::mem::replace(&mut world.session, operator);
    world.script("SLOWLOG LEN => :2");
    assert!(world.call("CLIENT LIST").contains("user=tenant"));
    drop(tenant);
    assert!(!world.call("CLIENT LIST").contains("user=tenant"));
}

#[test]
fn a_flood_is_counted_whole_and_its_slowest_and_busiest_stand_out_from_any_thread() {
    let mut world = World::new();
    let other_thread = world.service.clone();
    for number in 0..20_000 {
        let key = if number % 4 == 0 { "{hot}".into() } else { format!("k{number}") };
        world.send(&format!("GET {key}"));
        let began_ms = world.service.now_ms;
        world.service.now_ms += if number == 777 { 900 } else { 20 };
        world.run_commands();
        world.take_output();
        world.service.now_ms = began_ms;
        if number % 500 == 499 {
            world.service.now_ms += 100;
            world.service.publish_counts();
        }
    }
    let now_ms = std::mem::replace(&mut world.service, other_thread).now_ms;
    world.service.now_ms = now_ms;
    let counts = world.service.waits().replies[Kind::Read as usize].counts;
    assert_eq!([20, 900].map(|ms| counts[bucket_of(ms)]), [19_999, 1]);
    world.script("SLOWLOG LEN => :256");
    assert!(world.call("SLOWLOG GET -1").contains(":900000"));
    let busiest = words(&world.call("BUSIEST TAGS 1"));
    let rate: u32 = busiest.strip_prefix("{hot} :").unwrap().parse().unwrap();
    assert!((1_000..1_500).contains(&rate), "{rate} a second, of 1,250");
}
