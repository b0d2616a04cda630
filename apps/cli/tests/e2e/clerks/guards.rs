//! Mistakes, repeats, interruptions and two clerks at once.

use std::process::Stdio;

use serde_json::{Value, json};
use veilpay_chain::{Rpc, Tag};
use veilpay_client::Client;
use veilpay_payroll::{Keys, Native};
use veilpay_payroll_client::Firm;
use veilpay_protocol::{Address, B256};

use super::{Desk, assert_shows};
use crate::support::{
    command::command,
    network::{PATIENCE, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn no_slip_pays_a_wrong_amount_or_is_called_done() {
    let (desk, [ann, bob]) = Desk::staffed().await;
    let files = [
        ("hours", format!("address,bonus,commission\n{ann},0,4000\n{bob},0,\n"), "commission"),
        ("salary", format!("address,bonus,salary\n{ann},0,2000\n{bob},0,3000\n"), "changes no salary"),
        ("left-out", format!("address,bonus\n{ann},0\n"), "Left out"),
        ("huge", format!("address,bonus\n{ann},15000000\n{bob},0\n"), "treasury holds"),
        ("stranger", format!("address,bonus\n{ann},0\n{bob},0\n{},0\n", desk.party("cy")), "does not work"),
        ("split", format!("address,bonus,note\n{ann},1,250.50\n{bob},0,\n"), "line 2"),
        ("sum", format!("address,gross,federal,net\n{ann},100,10,91\n{bob},1,0,1\n"), "the gross is"),
    ];
    for (name, text, reason) in files {
        desk.write(name, text);
        desk.boss(&format!("pay {name} --period 2027-01")).await.failed(3, reason);
    }
    desk.boss("pay pay.csv").await.failed(3, "--period");
    desk.boss("pay pay.csv --period bonus").await.failed(3, "which days");
    desk.run("ann", "payroll pay pay.csv --period 2027-01").await.failed(4, "the employer is");
    desk.boss("pay pay.csv --period 2027-01 --dry-run").await.succeeded();
    for nobody in [Address::ZERO, Address::with_last_byte(1), desk.payroll.parse().unwrap()] {
        desk.write("nobody.csv", format!("address,salary\n{nobody},1\n"));
        desk.boss("hire nobody.csv --yes").await.failed(3, "Nobody could ever open");
    }
    desk.write("other.csv", format!("address,salary\n{bob},3001\n"));
    desk.boss("hire other.csv").await.failed(3, "works here already");
    desk.boss(&format!("salary {bob} 30000")).await.failed(3, "--yes");
    desk.boss(&format!("limit {bob} 1801")).await.failed(3, "leaves only");
    desk.boss("rates --federal 81 --state 0 --social 0 --retirement 0").await.failed(3, "lower these limits");
    desk.boss("fund 100000").await.failed(3, "reference");
    if jiff::Timestamp::now() < "2027-12-01T00:00Z".parse().unwrap() {
        desk.boss("year 2028").await.failed(3, "the rest of 2027");
    }
    desk.boss("year 2029").await.failed(4, "only the year after");
    assert_eq!(desk.boss("show").await.json()["latest_run"], 0);

    // Pay that the treasury does not cover is due, and never called paid.
    desk.boss("fund 100 --restart").await.succeeded();
    desk.boss("pay pay.csv --period 2027-01 --run 1 --yes").await.failed(4, "lacks $8,000.00");
    assert_eq!(desk.run("bob", "payslip").await.json()["is_due"], true);
    for when in ["now", "before"] {
        assert_eq!(desk.boss("fund 9000 --reference late").await.json()["when"], when);
    }
    desk.boss("fund 9001 --reference late").await.failed(4, "another amount");
    assert_eq!(desk.boss("pay pay.csv --period 202701").await.json()["now"], 0);
    assert_eq!(desk.run("bob", "payslip").await.json()["is_due"], false);
    desk.boss("pay pay.csv --period 2027-01-15..2027-02-14 --yes").await.failed(3, "17 of these days");
    desk.boss("pay pay.csv --period 2027-02 --run 1 --yes").await.failed(3, "needs a new run");
    assert_eq!(desk.treasury().await, "1000.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_is_paid_twice_through_a_kill_a_reorganization_and_two_clerks() {
    const WORKERS: u8 = 40;
    let desk = Desk::open().await;
    let workers =
        (1..=WORKERS).map(|it| Address::from_word(alloy_primitives::keccak256(B256::with_last_byte(it))));
    let rows: String = workers.map(|worker| format!("{worker},1000,1\n")).collect();
    desk.write("all.csv", format!("address,salary,bonus\n{rows}"));
    desk.boss("fund 1000000").await.succeeded();
    desk.boss("hire all.csv --yes --ignore bonus").await.succeeded();

    let (rpc, boss) = (desk.net.watcher().rpc(), desk.party("boss"));
    let before = rpc.nonce(boss, Tag::Head).await.unwrap();
    let line = desk.line("boss", "payroll pay all.csv --period 2027-01");
    let mut clerk = command(desk.dir(), &line).stderr(Stdio::null()).spawn().unwrap();
    eventually("a batch is in a block", async || {
        (rpc.nonce(boss, Tag::Head).await.ok()? > before).then_some(())
    })
    .await;
    clerk.kill().and_then(|()| clerk.wait()).unwrap();
    let control = Rpc::new(desk.net.plan().control_url().unwrap()).unwrap();
    control.request::<Value>("ledger_reorg", json!([6, "drop", 1])).await.unwrap();
    desk.boss("pay all.csv --period 2027-01").await.succeeded();

    let pay = || desk.boss("pay all.csv --period 2027-02");
    let (one, other) = tokio::join!(pay(), pay());
    assert_eq!(
        [one, other].map(|it| it.json()["now"].as_u64().unwrap()).iter().sum::<u64>(),
        u64::from(WORKERS)
    );

    // Of two files for one period, whichever is called done is what was paid.
    desk.write("other.csv", format!("address,salary,bonus\n{}", rows.replace(",1\n", ",2\n")));
    let (one, other) =
        tokio::join!(desk.boss("pay all.csv --period 2027-03"), desk.boss("pay other.csv --period 2027-03"));
    let register = desk.boss("register --period 2027-03").await.json();
    let count = |gross: &str| register.as_array().unwrap().iter().filter(|it| it["gross"] == gross).count();
    assert_eq!(
        [one.code == 0, other.code == 0],
        ["1001.00", "1002.00"].map(|gross| count(gross) == usize::from(WORKERS))
    );
    assert_eq!(count("1001.00") + count("1002.00"), usize::from(WORKERS));
    for month in ["01", "02"] {
        let totals = desk.boss(&format!("totals --period 2027-{month}")).await.json();
        assert_shows(
            &totals,
            &[("/workers_paid", "40"), ("/workers_unpaid", "0"), ("/amounts/gross", "40040.00")],
        );
    }
    assert_eq!(desk.treasury().await, format!("{}.00", 1_000_000 - 3 * 40_040 - count("1002.00")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_reader_outlasts_the_state_of_the_block_that_it_began_at() {
    let desk = Desk::open().await;
    let keys = Keys { own: desk.net.plan().funder().clone().into(), wallet: None, payer: None };
    let host = Native::new(Client::connect(desk.net.network().clone()).await.unwrap(), keys, PATIENCE);
    host.read_one_block();
    let firm = Firm::open(host, desk.payroll.parse().unwrap()).await.unwrap();
    let height = async || desk.net.rpc().header(Tag::Finalized).await.unwrap().number;
    let began = height().await;
    eventually("that state is dropped", async || (height().await > began + 12).then_some(())).await;
    assert_eq!(firm.summary().await.unwrap().year, 2027);
}
