use countersign_types::feed::{Change, Record};
use countersign_types::{Hash, Span};

use super::*;
use crate::User;

fn span(start: &'static str, end: &'static str) -> Span {
    Span { start: start.into(), end: Some(end.into()) }
}

fn user(prefixes: &[&str]) -> User {
    User {
        prefixes: prefixes.iter().map(|it| it.to_string()).collect(),
        ..User::new("default", b"secret", Hash::default())
    }
}

fn logged_in(prefixes: &[&str]) -> (Service, Consumer) {
    let mut service = Service::new(vec![user(prefixes)], 0);
    let mut consumer = Consumer::new(&mut service, ([127, 0, 0, 1], 1).into());
    assert_eq!(
        ask(&mut service, &mut consumer, "XREAD STREAMS feed: 0").unwrap_err(),
        "-NOAUTH Authentication required."
    );
    assert_eq!(ask(&mut service, &mut consumer, "AUTH secret").unwrap_err(), "+OK");
    (service, consumer)
}

/// The reply's strings, without their lengths.
fn words(out: Vec<u8>) -> String {
    let text = String::from_utf8(out).unwrap();
    text.lines().filter(|line| !line.starts_with(['*', '$'])).collect::<Vec<_>>().join(" ")
}

fn ask(service: &mut Service, consumer: &mut Consumer, line: &str) -> Result<Query, String> {
    let mut out = Vec::new();
    match consumer.handle_bytes(service, &mut format!("{line}\r\n").as_bytes(), &mut out) {
        Next::Read(query) => Ok(query),
        _ => Err(words(out)),
    }
}

fn shown(prefixes: &[&str], stream: &str, changes: &[Change]) -> String {
    let ((mut service, mut consumer), mut out) = (logged_in(prefixes), Vec::new());
    let query = ask(&mut service, &mut consumer, &format!("XRANGE feed:{stream} - +")).unwrap();
    if let Some(mut found) = consumer.begin(&mut service, &query, &mut out) {
        found[0]
            .offer(EntryId { beat: 7, place: 1 }, &Record { changes: changes.to_vec(), ..Record::default() });
        consumer.answer(&query, &found, &mut out);
    }
    words(out)
}

#[test]
fn a_user_sees_a_whole_record_less_the_keys_that_it_may_not_read() {
    let payment = [
        Change::Set { key: "{a}:balance".into(), value: "70".into() },
        Change::Add { key: "{b}:balance".into(), delta: 30 },
        Change::Delete { key: "{b}:hold".into() },
        Change::Once { group: "{a}".into(), id: "p1".into(), kept: Some("reply".into()) },
    ];
    let all = "7-1 once p1 op1 set key1 {a}:balance value1 70 op2 add key2 {b}:balance value2 30 op3 del key3 {b}:hold";
    let refusal = "-NOPERM this user may read no key of that stream";
    for (prefixes, stream, expected) in [
        (&[][..], "", all),
        (&[], "{a}", all),
        (&[], "{*}:hold", all),
        (&[], "{c}", ""),
        (&["{*}:hold"], "", "7-1 once p1 op1 del key1 {b}:hold"),
        (&["{*}:hold"], "{a}", ""),
        (&["{b}:hold"], "", "7-1 op1 del key1 {b}:hold"),
        (&["{c}"], "", ""),
        (&["{c}"], "{a}", refusal),
        (&["{*}:hold"], "{b}:balance", refusal),
        (&["{*}:hold"], "{*}:balance", refusal),
        (&["{b}:hold"], "{*}:balance", refusal),
    ] {
        assert_eq!(shown(prefixes, stream, &payment), expected, "{prefixes:?} {stream}");
    }
    assert_eq!(shown(&[], "", &payment[3..]), "", "a declined payment changes no key");
}

#[test]
fn a_purge_names_no_key_that_the_user_may_not_read() {
    let purge = |start, end| [Change::Purge(span(start, end))];
    let entry = |start, end| format!("7-1 op1 delrange key1 {start} value1 {end}");
    assert_eq!(shown(&[], "{b}", &purge("{a}:secret", "{c}:secret")), entry("{a}:secret", "{c}:secret"));
    assert_eq!(shown(&["{b}:"], "", &purge("{a}:secret", "{c}:secret")), entry("{b}:", "{b};"));
    assert_eq!(shown(&["{*}:r:"], "", &purge("{a}:secret", "{c}:secret")), entry("{a~", "{c}:r;"));
    assert_eq!(shown(&["{*}:r:"], "", &purge("{a}", "{a~")), entry("{a}:r:", "{a}:r;"));
    assert_eq!(shown(&["{*}:r:"], "", &purge("{a}:s", "{a}:t")), "");
}

#[test]
fn the_spans_that_a_user_is_shown_hold_just_its_keys_that_were_purged() {
    let tagged = ["{a}", "{ab}", "{b}"]
        .map(|tag| ["", ":a", ":b", ":b1", ":c", ":e:1", ":z"].map(|it| [tag, it].concat()));
    let keys = [tagged.concat(), ["", "a", "{", "{a", "{a~", "~"].map(String::from).into()].concat();
    for prefixes in [&["{*}:b"][..], &["{*}:b", "{*}:e:"], &["{*}:e:", "{ab}"], &["{*}", "a"]] {
        let has = |prefix: &str, key: &str| match prefix.strip_prefix("{*}") {
            Some(rest) => key.split_once('}').is_some_and(|(_, after)| after.starts_with(rest)),
            None => key.starts_with(prefix),
        };
        for (start, end) in keys.iter().flat_map(|start| keys.iter().map(move |end| (start, end))) {
            let purged = Span { start: start.as_bytes().into(), end: Some(end.as_bytes().into()) };
            let text = shown(prefixes, "", &[Change::Purge(purged)]);
            let words = Vec::from_iter(text.split(' ').skip(1));
            for key in keys.iter().filter(|key| prefixes.iter().any(|it| has(it, key))) {
                let is_shown = words.chunks(6).any(|it| (it[3]..it[5]).contains(&&key[..]));
                assert_eq!(is_shown, (start..end).contains(&key), "{key} of {start}..{end}: {text}");
            }
        }
    }
}

#[test]
fn ids_and_options_mean_what_they_do_in_redis() {
    let (mut service, mut consumer) = logged_in(&[]);
    let mut ask = |line| ask(&mut service, &mut consumer, line);
    let after = |beat, place| Start::After(EntryId { beat, place });
    let read = ask("xread block 0 count 5 streams feed: feed:a feed:b feed:c feed:d 0 $ + 7 7-2").unwrap();
    let starts: Vec<_> = read.streams.iter().map(|it| it.start).collect();
    assert_eq!(starts, [Start::Beginning, Start::End, Start::Last, after(6, u64::MAX), after(7, 2)]);
    assert_eq!((read.count, read.wait), (5, std::time::Duration::MAX));
    for (line, start, (beat, place)) in [
        ("XRANGE feed: 7 8", after(6, u64::MAX), (8, u64::MAX)),
        ("XRANGE feed: 7-1 8", after(6, u64::MAX), (8, u64::MAX)),
        ("XRANGE feed: (7-0 8", after(7, 0), (8, u64::MAX)),
        ("XRANGE feed: 7-2 8-1", after(7, 1), (8, 1)),
        ("XRANGE feed: (7-2 (8-1", after(7, 2), (8, 0)),
        ("XRANGE feed: 0 8-1", Start::Beginning, (8, 1)),
    ] {
        let range = ask(line).unwrap();
        assert_eq!((range.streams[0].start, range.through), (start, Some(EntryId { beat, place })), "{line}");
    }
    for line in [
        "XREAD",
        "XREAD STREAMS",
        "XREAD STREAMS feed:",
        "XREAD STREAMS other 0",
        "XREAD STREAMS feed: x",
        "XREAD STREAMS feed: >",
        "XREAD BLOCK -1 STREAMS feed: 0",
        "XRANGE feed: -",
        "XRANGE feed: - + COUNT",
        "SET a 1",
        "MULTI",
        "XADD feed: * a 1",
    ] {
        assert!(ask(line).unwrap_err().starts_with("-ERR"), "{line}");
    }
}

#[test]
fn a_read_that_has_waited_goes_by_the_rights_that_its_user_has_now() {
    let ((mut service, mut consumer), mut out) = (logged_in(&[]), Vec::new());
    let query = ask(&mut service, &mut consumer, "XREAD BLOCK 0 STREAMS feed:a $").unwrap();
    assert!(consumer.begin(&mut service, &query, &mut out).is_some());
    for users in [vec![user(&["b"])], Vec::new()] {
        service.set_users(users);
        assert!(consumer.begin(&mut service, &query, &mut out).is_none());
    }
}
