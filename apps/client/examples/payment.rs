//! Opens an account, pays another twice under one id, is refused an overdraft, and lists the records.
//!
//! ```text
//! cargo run -p countersign-client --example payment -- CHARTER KEY STATE_DIR
//! ```

use countersign_client::{Client, Condition, Error, Options, Order, Span, Steps, Writer};

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let [charter, key, state] = &arguments[..] else { anyhow::bail!("usage: payment CHARTER KEY STATE_DIR") };
    let client = Client::connect(Options::new(charter, key, state))?;

    client.set_if("{alice}balance", "100", Condition::Absent).wait()?;
    // The repeat, like a second run of this program, gets the first result and changes nothing.
    for attempt in 1..=2 {
        println!("attempt {attempt}: the balance is {}", pay(&client, "1", 30)?);
    }
    match pay(&client, "2", 500) {
        Err(Error::Step(failed)) => println!("declined: {failed}"),
        other => println!("the balance is {}", other?),
    }
    for pair in client.scan(Span::prefixed(b"{alice}tx:"), Order::Ascending) {
        let (key, record) = pair?;
        println!("{} {}", key.escape_ascii(), record.escape_ascii());
    }
    Ok(())
}

/// Safe to call again after any error, since the id decides whether the payment has been made.
fn pay(client: &Client, id: &str, amount: i64) -> Result<i64, Error> {
    let steps = Steps::new()
        .adjust("{alice}balance", -amount, Some(0))
        .add("{bob}balance", amount, None)
        .set(format!("{{alice}}tx:{id}"), format!("{amount} to bob"));
    Ok(client.once(id).atomic(steps).wait()?[0])
}
