//! Short requests that could cost the router much memory or time.

use countersign_resp::Admission;

use crate::world::World;

/// The memory that is still allocated after `input`, behind a read that never ends, and what the session owns up to.
fn held_after(input: &str) -> (usize, usize) {
    let mut world = World::new();
    let input = format!("GET stuck\r\n{input}");
    let World { session, service, .. } = &mut world;
    let measured = allocation_counter::measure(|| {
        session.handle_bytes(service, Admission::Admit, 0, input.as_bytes());
    });
    (measured.bytes_current as usize, session.buffered_bytes())
}

#[test]
fn what_a_request_holds_is_counted_until_it_is_answered() {
    for request in [
        format!("MULTI\r\nGET a\r\n{}EXEC\r\n", "COMMAND\r\n".repeat(250)),
        format!("MULTI\r\nGET a\r\n{}EXEC\r\n", format!("ECHO {}\r\n", "v".repeat(60_000)).repeat(100)),
        "RANGE {a} {a}z\r\n".repeat(1_000),
        format!("WATCH a\r\n{}", "MULTI\r\n".repeat(50_000)),
    ] {
        let (held, counted) = held_after(&request);
        assert!(held < 3 * counted, "{request:.30} holds {held} bytes, and counts {counted}");
    }
}

#[test]
fn one_read_cannot_take_a_session_far_past_its_bound() {
    let (held, _) = held_after(&"COMMAND\r\n".repeat(28_000));
    assert!(held < 100 << 20, "it holds {held} bytes");

    let mut world = World::new();
    std::sync::Arc::make_mut(&mut world.service.info).sections = "field:1\n".repeat(500);
    let input = format!("WATCH a\r\n{}", "INFO\r\n".repeat(43_000));
    world.session.handle_bytes(&mut world.service, Admission::Admit, 0, input.as_bytes());
    world.run_commands();
    assert!(world.session.buffered_bytes() < 100 << 20);
}

#[test]
fn config_get_takes_only_so_many_patterns() {
    let mut world = World::new();
    world.script(&format!("CONFIG GET{} => *2 $4 save $0", " sav?".repeat(64)));
    world.script(&format!("CONFIG GET{} => -ERR CONFIG GET takes at most 64...", " sav?".repeat(65)));
}

#[test]
fn replies_that_a_full_transaction_drops_cost_no_more_than_their_requests() {
    let allocated = |request: &str| {
        let World { session, service, .. } = &mut World::new();
        let input = format!("MULTI\r\n{}", request.repeat(10_000));
        let measured = allocation_counter::measure(|| {
            assert!(session.handle_bytes(service, Admission::Admit, 0, input.as_bytes()).is_empty());
        });
        measured.count_total
    };
    let for_a_mistake = allocated("NONSENSE\r\n");
    for request in ["COMMAND\r\n", "COMMAND INFO\r\n", "COMMAND INFO get set del get set del\r\n"] {
        assert!(allocated(request) < 3 * for_a_mistake, "{request}");
    }
}

#[test]
fn scan_compiles_only_its_last_pattern() {
    let World { session, service, .. } = &mut World::new();
    let input = format!("SCAN 0{}\r\n", " MATCH a*b".repeat(5_000));
    let measured = allocation_counter::measure(|| {
        _ = session.handle_bytes(service, Admission::Admit, 0, input.as_bytes())
    });
    assert!(measured.count_total < 500, "{measured:?}");
}
