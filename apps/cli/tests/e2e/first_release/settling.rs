//! An old firm finishes or abandons its run, repays its advances, and takes no other change.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use serde_json::{Value, json};
use veilpay_chain::Tag;
use veilpay_localnet::Options;
use veilpay_payroll::first_release::contract::Payroll;

use crate::{
    anvil::on_anvil,
    employer::Office,
    proxy::Handling,
    repeats::{held_up, route, run_on},
    support::command::veilpay,
};

#[tokio::test(flavor = "multi_thread")]
async fn an_unfinished_run_is_finished_once_with_its_file_or_abandoned_and_nothing_else_is_sent() {
    let office = Office::old_with_staff(3).await;
    let (first, boss) =
        (Office::worker(1), async |line: &str| office.run("boss", &format!("payroll {line}")).await);
    office.as_released("boss", "payroll pay all.csv --run 1 --period 2027-01 --only 1").await;
    office.write("other.csv", format!("address,bonus\n{first},2\n"));

    let sent = async || office.net.rpc().nonce(office.party("boss"), Tag::Pending).await.unwrap();
    let before = sent().await;
    let rates = "rates --federal 1 --state 1 --social 1 --retirement 1";
    let terms = ["salary", "limit"].map(|it| format!("{it} {first} 5"));
    for line in ["fund 5", "hire hire.csv", rates, &terms[0], &terms[1], "pay all.csv --period 2027-02"] {
        boss(line).await.failed(3, "veilpay payroll move");
    }
    office.run("boss", "advance 5").await.failed(4, "veilpay payroll move");
    boss("pay other.csv --run 1").await.failed(3, "begun with another file");
    boss("pay all.csv --run 1 --period 2027-02").await.failed(3, "pays for another period");
    boss("pay all.csv --run 2 --period 2027-02").await.failed(3, "has paid only 1 of its 3");
    boss("year 2028").await.failed(4, "is unfinished");
    assert_eq!(sent().await, before);

    let (one, other) = tokio::join!(boss("pay all.csv --run 1"), boss("pay all.csv --run 1"));
    drop((one.succeeded(), other.succeeded()));
    assert_eq!(boss("pay all.csv --run 1").await.json(), json!({ "now": 0, "before": 3 }));
    assert_eq!(boss("treasury").await.json()["treasury"], "-3003.00");
    boss("pay all.csv --run 2 --period 2027-02").await.failed(3, "only to repay advances");

    office.as_released("boss", "payroll pay all.csv --run 2 --period 2027-02 --only 1").await;
    for _ in 0..2 {
        assert!(boss("abandon --run 2").await.succeeded().contains("2 of its 3 workers were not paid"));
    }
    boss("pay all.csv --run 2").await.failed(3, "was abandoned");
    assert_eq!(boss("treasury").await.json()["treasury"], "-4004.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_of_full_batches_is_finished_once_after_an_outage_and_a_kill_under_ethereums_cap_on_gas() {
    on_anvil(Options::small(), &["--hardfork", "osaka", "--enable-tx-gas-limit"], async |net| {
        let office = Office::of_first_release(net).await;
        office.list_staff(50);
        office.as_released("boss", "payroll hire hire.csv").await;
        office.as_released("boss", "payroll pay all.csv --run 1 --period 2027-01 --only 1").await;
        let (pay, has_sent) = ("payroll pay all.csv --run 1", AtomicBool::new(false));
        route(&office, "failing.toml", move |method, _| match method {
            "eth_sendRawTransaction" => {
                has_sent.store(true, SeqCst);
                Handling::ForwardThenFail(-32603, "internal error")
            }
            "eth_getBalance" if has_sent.load(SeqCst) => {
                Handling::Fail(-32601, "the method is not available")
            }
            _ => Handling::Forward,
        })
        .await;
        run_on(&office, "failing.toml", "boss", pay).await.failed(8, "some workers may be done");

        let late = held_up::<Payroll::payFromFileCall>(&office, "boss", pay).await;
        let rest = office.run("boss", pay).await.json();
        let [now, before] = ["now", "before"].map(|it| rest[it].as_u64().unwrap());
        assert!(now > 0 && before > 1 && now + before == 50, "{rest}");
        drop(office.net.rpc().request::<Value>("eth_sendRawTransaction", late).await);
        let taxman = office.party("taxman");
        for line in [format!("payroll grant-tax {taxman} all.csv"), format!("payroll revoke {taxman}")] {
            office.run("boss", &line).await.succeeded();
        }
        assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "-50050.00");
    })
    .await;
}

/// Ann earns $4,000, of which she has drawn $100 after `runs`. Bob's salary is zero.
async fn with_a_debtor(runs: &[&str]) -> Office {
    let office = Office::of_first_release(Office::network().await).await;
    let [ann, bob] = ["ann", "bob"].map(|it| office.party(it));
    office.net.fund(&[ann]).await.unwrap();
    office.write("both.csv", format!("address,salary,limit,bonus\n{ann},4000,500,\n{bob},0,,\n"));
    office.write("ann.csv", format!("address,bonus\n{ann},\n"));
    for line in ["payroll hire both.csv", "payroll fund 100000"] {
        office.as_released("boss", line).await;
    }
    for (run, options) in (1..).zip(runs) {
        office.as_released("boss", &format!("payroll pay {options} --run {run}")).await;
    }
    office.as_released("ann", "advance 100").await;
    office
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name() {
    let names =
        ["jan-2027", "february", "salary-202703", "spring"].map(|it| format!("ann.csv --period {it}"));
    let office = with_a_debtor(&names.each_ref().map(String::as_str)).await;
    let pay = async |flags: &str| {
        veilpay(office.dir.path(), &office.line("boss", &format!("payroll pay {flags}"))).await
    };
    for month in ["2027-01", "2027-02", "2027-03", "2027-W06"] {
        let ran = pay(&format!("ann.csv --run 5 --period {month} --yes")).await;
        assert!(ran.code == 3 && ran.stderr.contains("run "), "{month}: {ran:?}");
    }
    route(&office, "pruned.toml", |method, _| match method {
        "eth_getTransactionByHash" => Handling::Answer(Value::Null),
        _ => Handling::Forward,
    })
    .await;
    for month in ["2027-01", "2027-W06"] {
        let command = format!("payroll pay ann.csv --run 5 --period {month}");
        assert_eq!(run_on(&office, "pruned.toml", "boss", &command).await.code, 3, "{month}");
    }
    pay("ann.csv --run 5 --yes").await.failed(3, "give `--period`");
    pay("ann.csv --run 4 --period 2027-04 --yes").await.failed(3, "pays for another period");
    pay("both.csv --run 5 --period 2027-04 --yes").await.failed(3, "has a salary of $0.00");
    pay("ann.csv --run 5 --period 2027-04").await.failed(3, "\"spring\"");
    assert_eq!(office.run("ann", "advance").await.json()["headroom"], "400.00");

    for _ in 0..2 {
        pay("ann.csv --run 5 --period 2027-04 --yes").await.succeeded();
    }
    assert_eq!(office.run("ann", "payslip").await.json()["amounts"]["repaid"], "100.00");
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "80000.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days() {
    let office = with_a_debtor(&["both.csv --only 1"]).await;
    let (ann, boss) =
        (office.party("ann"), async |line: &str| office.run("boss", &format!("payroll {line}")).await);
    boss("abandon --run 1").await.succeeded();
    boss("pay ann.csv --run 2 --period 2027-01").await.failed(3, "was abandoned and has no name");

    boss(&format!("debt {ann}")).await.failed(4, "not a dismissed worker");
    for _ in 0..2 {
        assert!(boss(&format!("dismiss {ann}")).await.succeeded().contains("charged to the treasury"));
    }
    let debt = boss(&format!("debt {ann}")).await.json();
    assert_eq!((&debt["owed"], &debt["treasury"]), (&json!("100.00"), &json!("95900.00")));
    for _ in 0..2 {
        boss(&format!("close-debt {ann}")).await.succeeded();
    }
    boss(&format!("debt {ann}")).await.failed(4, "not a dismissed worker");
}
