//! What the command line asks of the ledger, which serves 1.5 million workers on a payday.

use std::sync::{Arc, Mutex};

use serde_json::Value;

use crate::{
    clerks::Desk,
    employer::Office,
    proxy::Handling,
    repeats::{route, run_on},
};

/// The network, its final block and key, the firm, the head, the worker's record and the payment.
const CALLS_FOR_A_PAYSLIP: usize = 7;
/// A new firm also has its code, the run, the names and the worker's keys read, and its block is found by hash.
const CALLS_FOR_A_NEW_PAYSLIP: usize = 16;
/// Enough for the probe of the network, and too little for any of its contracts' constructors.
const LARGEST_CALL_BYTES: usize = 3_000;

type Calls = Arc<Mutex<Vec<(String, Value)>>>;

async fn record_calls(office: &Office) -> Calls {
    let calls = Calls::default();
    let heard = calls.clone();
    route(office, "counted.toml", move |method, params| {
        heard.lock().unwrap().push((method.into(), params.clone()));
        Handling::Forward
    })
    .await;
    calls
}

/// A client reads the final block once more if it has moved on while the gateways were asked for theirs.
fn count(calls: &[(String, Value)]) -> usize {
    let finals =
        calls.iter().filter(|(method, params)| method == "eth_getBlockByNumber" && params[0] == "finalized");
    calls.len() - usize::from(finals.count() > 1)
}

fn searches_a_range(method: &str, params: &Value) -> bool {
    method == "eth_getLogs" && params[0]["fromBlock"] != params[0]["toBlock"]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payslip_costs_the_ledger_a_few_small_calls_and_a_pay_searches_no_blocks() {
    let office = Office::of_first_release(Office::network().await).await;
    let ann = office.party("ann");
    office.net.fund(&[ann]).await.unwrap();
    office.write("staff.csv", format!("address,salary,limit,bonus\n{ann},1000,100,\n"));
    office.as_released("boss", "payroll hire staff.csv").await;
    office.write("staff.csv", format!("address,bonus\n{ann},\n"));
    office.as_released("boss", "payroll pay staff.csv --run 1 --period 2027-01").await;
    let calls = record_calls(&office).await;
    let take = || std::mem::take(&mut *calls.lock().unwrap());
    let open_payslip = async |run: u32| {
        assert_eq!(run_on(&office, "counted.toml", "ann", "payslip").await.json()["run"], run);
        let calls = take();
        let methods: Vec<_> = calls.iter().map(|(method, _)| method).collect();
        assert!(count(&calls) <= CALLS_FOR_A_PAYSLIP, "{} calls: {methods:?}", calls.len());
        for (method, params) in &calls {
            assert!(params.to_string().len() <= LARGEST_CALL_BYTES && !searches_a_range(method, params));
        }
    };

    open_payslip(1).await;
    // An advance changes the balance by which the payment is recognized.
    office.as_released("ann", "advance 50").await;
    open_payslip(1).await;

    run_on(&office, "counted.toml", "boss", "payroll pay staff.csv --run 2 --period 2027-02")
        .await
        .succeeded();
    assert!(!take().iter().any(|(method, params)| searches_a_range(method, params)));
    open_payslip(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_of_another_fork_is_not_taken_for_the_latest() {
    let office = Office::of_first_release(Office::network().await).await;
    let ann = office.party("ann");
    office.write("staff.csv", format!("address,salary,bonus\n{ann},1000,\n"));
    office.as_released("boss", "payroll hire staff.csv").await;
    office.as_released("boss", "payroll pay staff.csv --run 1 --period 2027-01").await;
    let between = office.net.rpc().header(veilpay_chain::Tag::Latest).await.unwrap().number;
    office.as_released("boss", "payroll pay staff.csv --run 2 --period 2027-02").await;
    // Whoever asks for logs by height is shown the earlier payment.
    route(&office, "forked.toml", move |method, params| match method {
        "eth_getLogs" if params[0]["blockHash"].is_null() => {
            let mut params = params.clone();
            (params[0]["fromBlock"], params[0]["toBlock"]) = ("0x0".into(), format!("{between:#x}").into());
            Handling::ForwardAs(params)
        }
        _ => Handling::Forward,
    })
    .await;
    assert_eq!(run_on(&office, "forked.toml", "ann", "payslip").await.json()["run"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_new_firm_too_a_payslip_takes_a_few_small_calls_and_nothing_searches_blocks() {
    let office = Office::from(Desk::staffed().await.0);
    let calls = record_calls(&office).await;
    for month in [1, 2] {
        run_on(&office, "counted.toml", "boss", &format!("payroll pay pay.csv --period 2027-{month}"))
            .await
            .succeeded();
    }
    let of_pays = calls.lock().unwrap().len();
    assert_eq!(run_on(&office, "counted.toml", "ann", "payslip").await.json()["run"], 2);
    let calls = calls.lock().unwrap();
    assert!(!calls.iter().any(|(method, params)| searches_a_range(method, params)));
    let methods: Vec<_> = calls[of_pays..].iter().map(|(method, _)| method).collect();
    assert!(count(&calls[of_pays..]) <= CALLS_FOR_A_NEW_PAYSLIP, "{} calls: {methods:?}", methods.len());
    assert!(calls[of_pays..].iter().all(|(_, params)| params.to_string().len() <= LARGEST_CALL_BYTES));
}
