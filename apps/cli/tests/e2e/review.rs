//! A clerk is shown what a file will do, and its mistakes pay nobody.

use std::sync::Arc;

use serde_json::{Value, json};
use veilpay_chain::Sender;
use veilpay_client::Client;
use veilpay_node::identity_file;
use veilpay_payroll::{
    FingerprintKey,
    contract::{self, AMOUNT_LIMBS, Start},
    sheet,
};
use veilpay_protocol::{Address, B256};

use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{route, run_on},
    support::command::{Ran, veilpay},
};

/// Runs `payroll VERB FILE FLAGS` on a file in which `ANN` and `BOB` stand for addresses. Nobody says yes.
async fn clerk(office: &Office, verb: &str, file: &str, flags: &str) -> Ran {
    let [ann, bob] = ["ann", "bob"].map(|name| office.party(name).to_string());
    office.write("file.csv", file.replace("ANN", &ann).replace("BOB", &bob));
    veilpay(office.dir.path(), &office.line("boss", &format!("payroll {verb} file.csv {flags}"))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing() {
    let office = Office::open().await;
    let hire = async |file: &str, flags| clerk(&office, "hire", file, flags).await;
    let pay = async |file: &str, flags: &str| clerk(&office, "pay", file, flags).await;
    let executor = office.net.network().contracts.executor;
    for nobody in [Address::ZERO.to_string(), office.payroll.clone(), executor.to_string()] {
        hire(&format!("address,salary\nANN,1\n{nobody},1"), "--yes").await.failed(3, "line 3");
    }
    hire("address,salary,federal\nANN,4000.00,10", "").await.failed(3, "\"federal\" is not used");
    hire("address,salary,limit\nANN,4000,3000", "--dry-run").await.failed(3, "the limit $3,000.00");
    let staff = "name,address,salary\nAnn,ANN,4000\nBob,BOB,0";
    assert!(hire(staff, "--dry-run").await.succeeded().contains("$4,000.00 for each period"));
    assert!(hire(staff, "").await.succeeded().starts_with("Hired 2"));

    let (plain, january) = ("address,bonus\nANN,150\nBOB,3000", "--run 1 --period 2027-01");
    pay(plain, january).await.failed(3, "the missing $7,150.00");
    office.run("boss", "payroll fund 100000").await.succeeded();
    pay(plain, "--run 1 --yes").await.failed(3, "give `--period`");
    pay(plain, "--run 1 --period 2028-01 --yes").await.failed(3, "still in tax year 2027");
    for (file, flag, reason) in [
        ("address,bonus\nANN,150", "", office.party("bob").to_string().as_str()),
        ("address,bonus,commission\nANN,,800\nBOB,1,", "", "\"commission\" is not used"),
        ("address,bonus\nANN,15000\nBOB,3000", "", "unusually large"),
        ("address,bonus,hours,rate\nANN,,,\nBOB,,160,25", "--yes", "\"160\" under \"hours\""),
        ("address,salary,bonus\nANN,2000,\nBOB,,1", "--yes", "has a salary of $4,000.00"),
        ("address,bonus,note\nANN,1,250.50\nBOB,1,", "--yes", "cut in two"),
    ] {
        pay(file, &format!("{january} {flag}")).await.failed(3, reason);
    }
    let review = pay(plain, &format!("{january} --dry-run --json")).await.json();
    assert_eq!((&review["verdict"], &review["summary"]["total"]), (&json!("clean"), &json!("7150.00")));
    assert_eq!(office.run("boss", "payroll show").await.json()["latest_run"], 0);

    // Bob is left out on purpose, and then paid by himself. Ann is not missed in that run.
    pay("address,bonus\nANN,150", &format!("{january} --yes")).await.succeeded();
    pay("address,bonus\nBOB,3000", "--run 2 --period Jan-2027").await.succeeded();
    for (period, reason) in [
        ("202701", "was paid in run 1"),
        ("January-2027", "pays a whole salary"),
        ("2027-01-bonus", "does not say which days"),
        ("2027-01-31..2027-02-27", "for some of the same days"),
    ] {
        pay("address,bonus\nANN,250", &format!("--run 3 --period {period} --yes")).await.failed(3, reason);
    }
    pay(plain, "--run 3 --period 2027-02-01..2027-02-27").await.succeeded();
    pay(plain, "--run 4 --period 2027-02 --again --yes").await.failed(3, "for some of the same days");
    let raise = office.line("boss", &format!("payroll salary {} 40000", office.party("ann")));
    veilpay(office.dir.path(), &raise).await.failed(3, "the salary is $4,000.00");
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "85700.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_the_first_release_paid_under_any_name_is_not_paid_again() {
    let office = Office::open().await;
    clerk(&office, "hire", "address,salary\nANN,4000", "").await.succeeded();
    office.run("boss", "payroll fund 100000").await.succeeded();
    let (payroll, ann) = (office.payroll.parse().unwrap(), office.party("ann"));
    let key = Arc::new(identity_file::read(&office.dir.path().join("boss")).unwrap());
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let bonus = client.encrypt(0, AMOUNT_LIMBS, payroll, key.address()).await.unwrap().bytes;
    let rows = sheet::bonuses(format!("address,bonus\n{ann},").as_bytes()).unwrap().rows;
    let fingerprints = FingerprintKey::new(&key, client.network().chain_id, payroll);
    let (sender, mut sent) = (Sender::new(office.net.watcher(), key), None);
    for (run, name) in (1..).zip(["jan-2027", "february", "salary-202703", "spring"]) {
        let name = B256::right_padding_from(name.as_bytes());
        let start = Start { checkedRun: run - 1, period: run, periodName: name, despiteChange: false };
        let file = fingerprints.pay_file(run, &rows);
        let batch = contract::pay_from_file(payroll, run, file, start, [(ann, bonus.clone())]);
        sent = Some(sender.send(batch).await.unwrap());
    }
    sent.unwrap().finalized().await.unwrap();

    let pay = async |flags: &str| clerk(&office, "pay", "address,bonus\nANN,1", flags).await;
    for month in ["2027-01", "2027-02", "2027-03", "2027-W06"] {
        pay(&format!("--run 5 --period {month} --yes")).await.failed(3, "Nobody is paid twice");
    }
    route(&office, "pruned.toml", |method, _| match method {
        "eth_getTransactionByHash" => Handling::Answer(Value::Null),
        _ => Handling::Forward,
    })
    .await;
    for month in ["2027-01", "2027-W06"] {
        let command = format!("payroll pay file.csv --run 5 --period {month}");
        run_on(&office, "pruned.toml", "boss", &command).await.failed(3, "Nobody is paid twice");
    }
    pay("--run 5 --period 2027-04").await.failed(3, "\"spring\"");
    pay("--run 5 --period 2027-04 --yes").await.succeeded();
    pay("--run 6 --period 2027-05 --again").await.succeeded();
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "75998.00");
}
