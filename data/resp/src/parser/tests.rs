use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

const MAX_BYTES: usize = 4 << 20;

type Outcome = Result<Vec<Vec<u8>>, ParseError>;

/// Everything that the parser makes of `bytes`, fed `piece` at a time, up to the first fatal error.
fn parse(bytes: &[u8], piece: usize, max_bytes: usize) -> Vec<Outcome> {
    parse_pieces(bytes.chunks(piece).map(|piece| (piece, max_bytes)))
}

/// The same for pieces that each come under a limit of their own.
fn parse_pieces<'a>(pieces: impl IntoIterator<Item = (&'a [u8], usize)>) -> Vec<Outcome> {
    let (mut parser, mut outcomes, mut most_bytes) = (Parser::default(), Vec::new(), 0);
    for (mut input, max_bytes) in pieces {
        most_bytes = max_bytes.max(most_bytes);
        while let Some(outcome) = parser.next(&mut input, max_bytes).transpose() {
            outcomes.push(outcome.map(|arguments| arguments.map(<[u8]>::to_vec).collect()));
            if matches!(outcomes.last(), Some(Err(ParseError::Malformed(_)))) {
                return outcomes;
            }
        }
        assert!(input.is_empty());
        assert!(parser.buffered_bytes() <= most_bytes + MAX_LINE_BYTES);
    }
    outcomes
}

fn encode(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = format!("*{}\r\n", words.len()).into_bytes();
    for word in words.iter().map(AsRef::as_ref) {
        bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, CRLF].concat());
    }
    bytes
}

fn words(words: &[&str]) -> Outcome {
    Ok(words.iter().map(|word| word.as_bytes().to_vec()).collect())
}

/// Fragments of the protocol, which reach far more states than uniform bytes do.
fn noise() -> impl Strategy<Value = Vec<u8>> {
    let fragments =
        ["*", "$", "\r\n", "\n", "\r", "-", "0", "1", "2", "99", "\"", "'", "\\", "\\x", " ", "a"];
    let fragment = prop_oneof![
        4 => prop::sample::select(fragments.to_vec()).prop_map(Vec::from),
        2 => vec(vec(any::<u8>(), 0..40), 0..4).prop_map(|words| encode(&words)),
        1 => any::<i64>().prop_map(|number| number.to_string().into()),
        1 => vec(any::<u8>(), 1),
    ];
    vec(fragment, 0..30).prop_map(|fragments| fragments.concat())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn requests_survive_any_division(requests in vec(vec(vec(any::<u8>(), 0..20), 1..5), 0..5), piece in 1..50usize) {
        let bytes: Vec<u8> = requests.iter().flat_map(|words| encode(words)).collect();
        prop_assert_eq!(parse(&bytes, piece, MAX_BYTES), requests.into_iter().map(Ok).collect::<Vec<_>>());
    }

    #[test]
    fn noise_means_the_same_however_it_is_divided(bytes in noise(), piece in 1..9usize, max_bytes in 0..200usize) {
        prop_assert_eq!(parse(&bytes, piece, max_bytes), parse(&bytes, usize::MAX, max_bytes));
    }

    #[test]
    fn limits_refuse_requests_but_never_move_their_ends(bytes in noise(), piece in 1..9usize, limits in vec(0..300usize, 1..9)) {
        let limited = parse_pieces(bytes.chunks(piece).zip(limits.into_iter().cycle()));
        let mut free = parse(&bytes, usize::MAX, MAX_BYTES).into_iter().peekable();
        for outcome in limited {
            match outcome {
                // It comes early, so the request may yet turn out to be malformed, or never end.
                Err(ParseError::TooLarge { .. }) => _ = free.next_if(|it| !matches!(it, Err(ParseError::Malformed(_)))),
                outcome => prop_assert_eq!(Some(outcome), free.next()),
            }
        }
        prop_assert_eq!(free.next(), None);
    }
}

#[test]
fn a_request_ends_at_the_same_byte_wherever_its_limit_falls() {
    let set = encode(&["SET", "a", &"DEL a\r\n".repeat(40), "NX"]);
    let bytes = [set.clone(), encode(&["PING"])].concat();
    for (cut, piece) in (0..set.len()).flat_map(|cut| [1, 7, usize::MAX].map(|piece| (cut, piece))) {
        let later = bytes[cut..].chunks(piece).map(|piece| (piece, 200));
        let refusal = ParseError::TooLarge { what: "the command", max_bytes: 200, command: b"SET".into() };
        let outcomes = parse_pieces([(&bytes[..cut], MAX_BYTES)].into_iter().chain(later));
        assert_eq!(outcomes, [Err(refusal), words(&["PING"])], "at byte {cut}");
    }
}

#[test]
fn inline_requests_are_split_and_unquoted() {
    let typed = b"PING\n\r\n*0\r\n*-1\r\n set  \"a \\x41\\n\\\"\" 'it\\'s \\n' \"\"\r\n";
    assert_eq!(parse(typed, 3, MAX_BYTES), [words(&["PING"]), words(&["set", "a A\n\"", "it's \\n", ""])]);
}

#[test]
fn what_is_not_resp_is_fatal() {
    for (bytes, complaint) in [
        (&b"*x\r\n"[..], "invalid multibulk length"),
        (b"*99999999999\r\n", "invalid multibulk length"),
        (b"*1\r\n$-1\r\n", "invalid bulk length"),
        (b"*1\r\n$9223372036854775807\r\n", "invalid bulk length"),
        (b"*1\r\n$1\r\nabc\r\n", "invalid CRLF in request"),
        (&b"*1\r\n".repeat(10_000), "expected '$'"),
        (b"GET \"a\r\n", "unbalanced quotes in request"),
        (&[b'a'; MAX_LINE_BYTES + 1], "too big inline request"),
    ] {
        assert_eq!(parse(bytes, 1000, MAX_BYTES), [Err(ParseError::Malformed(complaint))]);
    }
}

#[test]
fn an_oversized_request_is_refused_at_its_header_and_skipped() {
    let refusal = Err(ParseError::TooLarge {
        what: "a key or value",
        max_bytes: MAX_VALUE_BYTES,
        command: b"SET".into(),
    });
    // The value spells commands, none of which may run.
    let value = b"DEL a\r\n".repeat(MAX_VALUE_BYTES);
    let bytes = [encode(&[b"SET", &b"a"[..], &value, b"NX"]), encode(&["PING"])].concat();
    assert_eq!(parse(&bytes[..40], 7, MAX_BYTES), std::slice::from_ref(&refusal));
    assert_eq!(parse(&bytes, 4096, MAX_BYTES), [refusal, words(&["PING"])]);

    let refusal =
        Err(ParseError::TooLarge { what: "the command", max_bytes: MAX_BYTES, command: b"DEL".into() });
    assert_eq!(parse(b"*2000000000\r\n$3\r\nDEL\r\n$1\r\n", 7, MAX_BYTES), [refusal]);
}

/// A parser that started over at each call would need half a trillion steps here.
#[test]
fn the_largest_value_may_arrive_a_byte_at_a_time() {
    let request = vec![b"SET".to_vec(), b"a".to_vec(), vec![b'\n'; MAX_VALUE_BYTES]];
    assert_eq!(parse(&encode(&request), 1, MAX_BYTES), [Ok(request)]);
}
