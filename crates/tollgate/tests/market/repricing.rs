//! A seller changes its prices, and reads its revenue.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::local::{Local, eventually, get, signal};

#[test]
fn sighup_changes_the_price_with_no_failed_call_and_the_revenue_is_the_sum_of_the_receipts() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--servers 1 --watchers 0 --challenge-window 10s");
    let file = dir.path().join("prices.toml");
    let ask = |price| {
        fs::write(&file, format!("prompt_price = {price}\noutput_price = {price}")).unwrap()
    };
    fs::write(&file, "prompt_price = 1").unwrap();
    local.kill("server-0");
    local.restart("server-0", &["--price-file", file.to_str().unwrap()]);
    let mut takings = 0;
    let mut sold = 0;
    for price in [3, 4] {
        ask(price);
        signal(local.restarted_pid("server-0"), Signal::HUP);
        eventually("an answer is sold at the new price", || {
            let reply = local.chat("server-0");
            let paid = reply["receipt"]["price"].as_u64().unwrap_or_else(|| panic!("{reply}"));
            takings += paid;
            sold += 1;
            (paid == price * reply["usage"]["total_tokens"].as_u64().unwrap()).then_some(())
        });
    }

    let key = tollgate_devnet::Layout::key_path(dir.path(), "server-0");
    let sales = eventually("every answer is final", || {
        let sales = local.json(&format!("balance --key {}", key.display()))["sales"].take();
        (sales["paid"] == sold).then_some(sales)
    });
    assert_eq!(sales, json!({"paid": sold, "pending": 0, "overturned": 0, "net_revenue": takings}));
    eventually("the metrics say the same", || {
        let (_, metrics) = get(&format!("{}/metrics", local.node("server-0").http))?;
        let read = |name| metrics.lines().find_map(|it| it.strip_prefix(name)?.parse::<f64>().ok());
        assert_eq!(read("tollgate_sold_credits_total "), Some(takings as f64));
        (read("tollgate_net_revenue_credits ") == Some(takings as f64)).then_some(())
    });
}
