//! Ids that earlier versions stored must still be recognised. The expected bytes are never regenerated.

use countersign_kv::{Clock, execute};
use countersign_types::Bytes;
use countersign_types::Span;
use countersign_types::command::{Answer, Condition, Op, Write};
use countersign_types::disk::{DiskError, Rows, Space, Visit};

struct Empty;

impl Rows for Empty {
    fn scan(&mut self, _: Space, _: &Span, _: bool, _: Visit<'_>) -> Result<(), DiskError> {
        unreachable!("an operation names its keys")
    }

    fn get(&mut self, _: Space, _: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(None)
    }
}

fn kept(write: Write) -> String {
    let (op, mut effects) = (Op::Once { id: "id".into(), write: Box::new(write) }, Vec::new());
    execute(
        &op,
        Clock { now_ms: 5, once_ms: 1, slack_ms: 0, marks_steps: false, packs_locks: false },
        &mut Empty,
        &mut effects,
    )
    .unwrap();
    let stored = effects.into_iter().find(|effect| effect.space == Space::Once).unwrap().value.unwrap();
    stored.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn every_write_of_version_0_2_is_kept_as_that_version_kept_it() {
    let (key, value) = (|| Bytes::from("{a}k"), || Bytes::from("v"));
    let pairs = || vec![("{a}r".into(), value())];
    let set = |condition, answer| Write::Set { key: key(), value: value(), condition, answer };
    let writes = [
        set(Condition::Always, Answer::Status),
        set(Condition::Absent, Answer::Previous),
        set(Condition::Present, Answer::Status),
        set(Condition::Equal(value()), Answer::Status),
        Write::SetMany { pairs: pairs() },
        Write::SetManyIfAbsent { pairs: pairs() },
        Write::Delete { keys: vec![key()] },
        Write::DeleteIfEqual { key: key(), value: value() },
        Write::Adjust { key: key(), delta: 7, floor: None, records: pairs() },
        Write::Adjust { key: key(), delta: -7, floor: Some(0), records: Vec::new() },
    ];
    let expected = [
        "05fdc284bba9abe8cb9bcf89acd5e5fcc2e18b0200",
        "05d782fddcb38b97e185978684dbcdd39dc73701",
        "05a1a4cee3adbeb5b8c0d7c287dbe49fbecb0b01",
        "05b2d398c5cfefddf69ba4b2cfda97ea9f9efb0301",
        "05a8e285f7eb99e487c5f78790eea3e9fca5a60200",
        "05c9bbaf849babc8c4c9ab87a0c4be85f6c0190202",
        "05dcd885c1cdd2baee93e2ffaab1d9d09f84ae030200",
        "05c1a085acfae7c49ee5ebdba78be7d2cacda2030200",
        "05ffd6f7b793f09ce69bdbf8f5d8e9ffd3f9fa03020e",
        "05d694aadbdba6b79cced0e0e4c4f6b4889d9702050200",
    ];
    assert_eq!(writes.map(kept), expected);
}
