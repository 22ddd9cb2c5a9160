//! Opens an account, posts a debit twice under one id, is refused an overdraft, and lists the records.
//!
//! ```text
//! cargo run -p countersign-client --example payment -- CHARTER KEY STATE_DIR
//! ```

use countersign_client::{Client, Condition, Error, Fault, Options, Order, Posting, Span, Writer};

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let [charter, key, state] = &arguments[..] else { anyhow::bail!("usage: payment CHARTER KEY STATE_DIR") };
    let client = Client::connect(Options::new(charter, key, state))?;

    client.set_if("{alice}balance", "100", Condition::Absent).wait()?;
    // The repeat, like a second run of this program, gets the first result and changes nothing.
    for attempt in 1..=2 {
        println!("attempt {attempt}: the balance is {}", debit(&client, "1", 30)?);
    }
    match debit(&client, "2", 500) {
        Err(Error::Declined(Fault::BelowFloor { balance })) => println!("declined: only {balance} is left"),
        other => println!("the balance is {}", other?),
    }
    for pair in client.scan(Span::prefixed(b"{alice}tx:"), Order::Ascending) {
        let (key, record) = pair?;
        println!("{} {}", key.escape_ascii(), record.escape_ascii());
    }
    Ok(())
}

/// Safe to call again after any error, since the id decides whether the debit has been made.
fn debit(client: &Client, id: &str, amount: i64) -> Result<i64, Error> {
    let posting = Posting::new("{alice}balance", -amount).floor(0);
    client.once(id).adjust(posting.record(format!("{{alice}}tx:{id}"), format!("debit {amount}"))).wait()
}
