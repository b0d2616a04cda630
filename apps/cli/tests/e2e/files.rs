//! What the command line does with a file that changed, was paid before, or had amounts rejected.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use alloy_primitives::{B256, Bytes, U256, eip191_hash_message, keccak256};
use alloy_sol_types::SolCall;
use serde_json::{Value, json};
use veilpay_chain::{Sender, Tag, Tx};
use veilpay_client::Client;
use veilpay_node::identity_file;
use veilpay_payroll::{
    Employer, Error, FingerprintKey, Firm, PayOptions, Rejection,
    contract::{self, AMOUNT_LIMBS, Hire, Payroll, Start},
    sheet,
};
use veilpay_protocol::Address;

use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{route, run_on},
    runs::{overtaken_by, write_file},
    support::{command::Ran, network::eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_changed_file_resumes_nothing_and_the_same_file_is_not_paid_twice() {
    let office = Office::open().await;
    let [ann, bob] = ["ann", "bob"].map(|name| office.party(name));
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    office.write("staff.csv", format!("address,salary,limit\n{ann},5000,800\n{bob},3000,\n"));
    office.write("january.csv", format!("address,bonus\n{ann},250\n"));
    boss("hire staff.csv").await.succeeded();
    boss("pay january.csv --run 1 --period 2027-01").await.succeeded();

    office.write("corrected.csv", format!("address,bonus\n{ann},520\n"));
    boss("pay corrected.csv --run 1 --period 2027-01").await.failed(3, "run 1 was begun with another file");
    office.write("february.csv", format!("address,bonus\n{ann},250\n{bob},\n"));
    boss("pay february.csv --run 1 --period 2027-01").await.failed(3, "run 1 was begun with another file");
    assert_eq!(
        boss("pay february.csv --run 3 --period 2027-03").await.json(),
        json!({ "now": 2, "before": 0 })
    );
    boss("pay corrected.csv --run 2 --period 2027-02").await.failed(3, "run 3 has begun");
    boss("pay january.csv --run 4 --period 2027-04")
        .await
        .failed(3, "run 1 has paid 1 of the 1 workers of this very file");
    assert_eq!(
        boss("pay january.csv --run 1 --period 2027-01").await.json(),
        json!({ "now": 0, "before": 1 })
    );

    office.write("raise.csv", format!("address,salary,limit\n{bob},3000,\n{ann},5100,800\n"));
    let difference = format!("line 3: {ann} has a salary of $5,000.00, and the file says $5,100.00");
    boss("hire raise.csv").await.failed(3, &difference);
    boss(&format!("dismiss {bob}")).await.succeeded();
    boss("hire staff.csv").await.failed(3, &format!("line 3: {bob} was dismissed"));
    assert_eq!(boss("hire staff.csv --rehire").await.json(), json!({ "now": 1, "before": 1 }));
}

#[tokio::test(flavor = "multi_thread")]
async fn every_rejected_amount_is_named_with_its_worker() {
    let office = Office::open().await;
    let [ann, bob, cy] = ["ann", "bob", "cy"].map(|name| office.party(name));
    office.net.fund(&[bob]).await.unwrap();
    let (payroll, employer): (Address, _) = (office.payroll.parse().unwrap(), office.party("boss"));
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let firm = Firm::open(&client, office.net.watcher(), payroll).await.unwrap();
    let key = |name: &str| Arc::new(identity_file::read(&office.dir.path().join(name)).unwrap());
    // Another program, which checks nothing.
    let send = async |name: &str, tx: Tx| {
        let pending = Sender::new(office.net.watcher(), key(name)).send(tx).await.unwrap();
        firm.rejections(&pending.included().await.unwrap().logs).await
    };
    let good = client.encrypt(100_000, AMOUNT_LIMBS, payroll, employer).await.unwrap().bytes;
    let bad = client.encrypt(100_000, AMOUNT_LIMBS, payroll, ann).await.unwrap().bytes;

    let hire = |worker, salary, limit| Hire { worker, salary, limit };
    let hires = vec![
        hire(ann, bad.clone(), Default::default()),
        hire(bob, good.clone(), bad.clone()),
        hire(cy, good.clone(), good.clone()),
    ];
    assert_eq!(
        send("boss", contract::hire(payroll, 0, hires)).await,
        [Rejection::Salary(ann), Rejection::Limit(bob)]
    );
    office.write("staff.csv", format!("address,salary\n{ann},1000\n"));
    office.run("boss", "payroll hire staff.csv").await.failed(3, &format!("{ann} has a salary of $0.00"));

    let raise = Payroll::setSalaryCall { checkedVersion: U256::from(1), account: cy, salary: bad.clone() };
    assert_eq!(send("boss", Tx::call(payroll, &raise)).await, [Rejection::Salary(cy)]);
    let limit = Payroll::setLimitCall { checkedVersion: U256::from(2), account: cy, limit: bad.clone() };
    assert_eq!(send("boss", Tx::call(payroll, &limit)).await, [Rejection::Limit(cy)]);
    // The key that `payroll fund 1000` derives.
    let intent = format!(
        "Veilpay idempotency key, version 1\ndeposit of 100000 cents\nat {payroll} on chain {}",
        client.network().chain_id
    );
    let once = keccak256(&key("boss").sign(eip191_hash_message(intent)).0[..64]);
    assert_eq!(send("boss", contract::fund(payroll, once, good.clone())).await, [Rejection::Deposit]);
    office.run("boss", "payroll fund 1000").await.failed(4, "the deposit: make it again");
    office.run("boss", &format!("payroll salary {bob} 1000")).await.succeeded();
    let credit = Payroll::creditOfCall { account: bob };
    let credit = client.rpc().call(payroll, &credit, Tag::Latest).await.unwrap();
    let advance = contract::request_advance(payroll, once, &credit, bad.clone(), bad.clone());
    assert_eq!(send("bob", advance).await, [Rejection::Draw(bob)]);

    // It sends the first batch of a run, and dies.
    let text = format!("address,bonus\n{ann},1000\n{bob},1000\n{cy},1000\n");
    let fingerprints = FingerprintKey::new(&key("boss"), client.network().chain_id, payroll);
    let file = fingerprints.pay_file(1, &sheet::bonuses(text.as_bytes()).unwrap().rows);
    send("boss", contract::pay_from_file(payroll, 1, file, Start::default(), [(ann, good), (bob, bad)]))
        .await;
    office.write("changed.csv", format!("address,bonus\n{cy},5\n{bob},1000\n"));
    office.run("boss", "payroll pay changed.csv --run 2").await.failed(3, "run 1 has paid only 2 of its 3");
    office.write("pay.csv", text);
    let unpaid = format!("each as $0.00\\n  the salary of {cy}: set it again");
    office.run("boss", "payroll pay pay.csv --run 1").await.failed(4, &unpaid);
    assert_eq!(office.run("boss", "payroll show").await.json()["paid_in_latest_run"], 2);
    office.run("boss", &format!("payroll salary {cy} 1000")).await.succeeded();
    let named = format!("each as $0.00\\n  the bonus of {bob}: run 1 paid the salary alone");
    office.run("boss", "payroll pay pay.csv --run 1").await.failed(4, &named);
    assert_eq!(office.run("boss", "payroll show").await.json()["paid_in_latest_run"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_half_paid_run_must_be_finished_or_abandoned_and_is_not_paid_twice_unasked() {
    let office = Office::open().await;
    let [ann, bob, cy] = ["ann", "bob", "cy"].map(|name| office.party(name));
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    let text = format!("address,salary,bonus\n{ann},1000,\n{bob},1000,\n{cy},1000,\n");
    office.write("all.csv", text.clone());
    boss("hire all.csv").await.succeeded();

    // The first batch of run 1, from a program that then dies.
    let (payroll, key) = (office.payroll.parse().unwrap(), office.dir.path().join("boss"));
    let key = Arc::new(identity_file::read(&key).unwrap());
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let bonus = client.encrypt(0, AMOUNT_LIMBS, payroll, key.address()).await.unwrap().bytes;
    let file = FingerprintKey::new(&key, client.network().chain_id, payroll)
        .pay_file(1, &sheet::bonuses(text.as_bytes()).unwrap().rows);
    let batch = contract::pay_from_file(payroll, 1, file, Start::default(), [(ann, bonus)]);
    Sender::new(office.net.watcher(), key).send(batch).await.unwrap().included().await.unwrap();

    office.write("one.csv", format!("address,bonus\n{cy},\n"));
    for again in ["", "--again"] {
        boss(&format!("pay one.csv --run 2 {again}")).await.failed(3, "run 1 has paid only 1 of its 3");
    }
    assert_eq!(boss("show").await.json()["unpaid_in_latest_run"], 2);
    assert!(boss("abandon --run 1").await.succeeded().contains("2 of its 3 workers were not paid"));
    boss("pay all.csv --run 1").await.failed(3, "run 1 was abandoned");
    boss("pay one.csv --run 2").await.succeeded();
    boss("abandon --run 2").await.failed(4, "not unfinished");

    office.write("most.csv", format!("address,bonus\n{ann},\n{bob},\n"));
    boss("pay most.csv --run 3")
        .await
        .failed(3, &format!("line 2: {ann} was paid in run 1, which was abandoned"));
    boss("pay most.csv --run 3 --again").await.failed(3, "which was abandoned");
    boss("pay most.csv --run 3 --despite-run 1 --period 2027-03").await.succeeded();
    boss("pay all.csv --run 4").await.failed(3, "run 1 has paid 1 of the 3 workers of this very file");
    boss("pay all.csv --run 4 --again --period 2027-04").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bonus_is_named_that_another_clerk_got_rejected_after_the_run_was_checked() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let payroll = office.payroll.parse().unwrap();
    let key = Arc::new(identity_file::read(&office.dir.path().join("boss")).unwrap());
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let firm = Firm::open(&client, office.net.watcher(), payroll).await.unwrap();
    let employer = Employer::new(firm, key.clone()).unwrap();
    let rows = sheet::bonuses(&std::fs::read(office.dir.path().join("all.csv")).unwrap()).unwrap().rows;
    let plan = employer.plan_pay(1, &rows, &PayOptions::default()).await.unwrap();

    let worker = rows[0].worker;
    let bad = client.encrypt(100, AMOUNT_LIMBS, payroll, worker).await.unwrap().bytes;
    let file = FingerprintKey::new(&key, client.network().chain_id, payroll).pay_file(1, &rows);
    let batch = contract::pay_from_file(payroll, 1, file, Default::default(), [(worker, bad)]);
    Sender::new(office.net.watcher(), key).send(batch).await.unwrap().included().await.unwrap();

    let paid = employer.pay_as_planned(&plan, |_| ()).await;
    let bonus = [Rejection::Bonus { worker, run: 1 }];
    assert!(matches!(&paid, Err(Error::Rejected(all)) if *all == bonus), "{paid:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rejected_bonus_is_named_when_its_run_is_abandoned_and_by_a_rest_that_leaves_its_worker_out() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let worker = pay_a_bad_bonus(&office, 0).await;
    for command in ["payroll abandon --run 1", "payroll pay all.csv --run 2 --rest"] {
        let ran = office.run("boss", command).await;
        ran.failed(4, &format!("the bonus of {worker}: run 1 paid the salary alone"));
    }
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "-2001.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_file_names_the_rejected_bonus_of_a_run_that_was_abandoned_unseen() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let worker = pay_a_bad_bonus(&office, 0).await;
    let key = Arc::new(identity_file::read(&office.dir.path().join("boss")).unwrap());
    let abandon = Tx::call(office.payroll.parse().unwrap(), &Payroll::abandonRunCall { run: 1 });
    Sender::new(office.net.watcher(), key).send(abandon).await.unwrap().finalized().await.unwrap();

    office.write("cut.csv", format!("address,bonus\n{},1\n", Address::with_last_byte(2)));
    let rest = office.run("boss", "payroll pay cut.csv --run 2 --rest").await;
    rest.failed(4, &format!("the bonus of {worker}: run 1 paid the salary alone"));
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "-2001.00");
}

/// Pays a line of `all.csv` in run 1 with a bonus that the network rejects, as a program does that then dies.
async fn pay_a_bad_bonus(office: &Office, index: usize) -> Address {
    let payroll = office.payroll.parse().unwrap();
    let key = Arc::new(identity_file::read(&office.dir.path().join("boss")).unwrap());
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let rows = sheet::bonuses(&std::fs::read(office.dir.path().join("all.csv")).unwrap()).unwrap().rows;
    let worker = rows[index].worker;
    let bad = client.encrypt(100, AMOUNT_LIMBS, payroll, worker).await.unwrap().bytes;
    let file = FingerprintKey::new(&key, client.network().chain_id, payroll).pay_file(1, &rows);
    let batch = contract::pay_from_file(payroll, 1, file, Default::default(), [(worker, bad)]);
    Sender::new(office.net.watcher(), key).send(batch).await.unwrap().finalized().await.unwrap();
    worker
}

/// How often a clerk is told of a rejected bonus from before its checks, and of one from after them.
async fn rejections_around_the_checks(is_second_reading_stale: bool) -> [usize; 2] {
    let office = Office::open().await;
    office.hire_many(3).await;
    let earlier = pay_a_bad_bonus(&office, 0).await;

    let [has_sent, is_held] = [false, true].map(|it| Arc::new(AtomicBool::new(it)));
    let (sent, held) = (has_sent.clone(), is_held.clone());
    let question = alloy_primitives::hex::encode_prefixed(Payroll::runOfCall::SELECTOR);
    route(&office, "slow.toml", move |method, params| match (method, held.load(SeqCst)) {
        ("eth_sendRawTransaction", true) => {
            sent.store(true, SeqCst);
            Handling::Answer(json!(B256::ZERO))
        }
        ("eth_call", false) if is_second_reading_stale && params.to_string().contains(&question) => {
            // The record of a run that has not begun.
            Handling::Answer(json!(format!("0x{}", "00".repeat(512))))
        }
        _ => Handling::Forward,
    })
    .await;
    let other = async {
        eventually("the batch is sent", async || has_sent.load(SeqCst).then_some(())).await;
        let worker = pay_a_bad_bonus(&office, 1).await;
        is_held.store(false, SeqCst);
        worker
    };
    let (ran, later) =
        tokio::join!(run_on(&office, "slow.toml", "boss", "payroll pay all.csv --run 1"), other);
    assert_eq!(ran.code, 4, "{ran:?}");
    [earlier, later].map(|worker| ran.stderr.matches(&format!("the bonus of {worker}")).count())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_reading_of_a_run_names_no_rejected_bonus_twice() {
    assert_eq!(rejections_around_the_checks(false).await, [1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_second_reading_of_a_run_loses_no_rejected_bonus_that_was_known() {
    assert_eq!(rejections_around_the_checks(true).await[0], 1);
}

/// Pays two workers while another program sets the first one's salary: before its batch to an amount that the network
/// rejects, and after it to a good one if `is_corrected`. Gives what the clerk must be told, and what it was.
async fn pay_while_a_salary_is_rejected(office: &Office, is_corrected: bool) -> (String, Ran) {
    office.hire_many(2).await;
    let (payroll, worker) = (office.payroll.parse().unwrap(), Address::with_last_byte(1));
    let key = Arc::new(identity_file::read(&office.dir.path().join("boss")).unwrap());
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let rows = sheet::bonuses(&std::fs::read(office.dir.path().join("all.csv")).unwrap()).unwrap().rows;
    let send = async |tx| {
        Sender::new(office.net.watcher(), key.clone()).send(tx).await.unwrap().finalized().await.unwrap();
    };
    let set_salary = async |sender| {
        let version = client.rpc().call(payroll, &Payroll::termsVersionCall {}, Tag::Latest).await.unwrap();
        let salary = client.encrypt(100, AMOUNT_LIMBS, payroll, sender).await.unwrap().bytes;
        let call = Payroll::setSalaryCall { checkedVersion: version, account: worker, salary };
        send(Tx::call(payroll, &call)).await;
    };

    let other = async {
        set_salary(worker).await;
        if is_corrected {
            let bonus = client.encrypt(100, AMOUNT_LIMBS, payroll, key.address()).await.unwrap().bytes;
            let file = FingerprintKey::new(&key, client.network().chain_id, payroll).pay_file(1, &rows);
            let start = Start { periodName: B256::right_padding_from(b"2027-01"), ..Start::default() };
            send(contract::pay_from_file(payroll, 1, file, start, [(worker, bonus)])).await;
            set_salary(key.address()).await;
        }
    };
    let ran = overtaken_by(office, "payroll pay all.csv --run 1 --period 2027-01", other, None).await;
    (format!("the salary of {worker}: run 1 paid the bonus alone"), ran)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salary_that_is_rejected_while_its_run_is_sent_is_named_and_not_paid_as_zero_again() {
    let office = Office::open().await;
    let (named, ran) = pay_while_a_salary_is_rejected(&office, false).await;
    ran.failed(4, &named);
    for command in ["payroll pay all.csv --run 1", "payroll pay all.csv --run 2 --again --period 2027-02"] {
        office.run("boss", command).await.failed(4, &named);
    }
    assert_eq!(office.run("boss", "payroll show").await.json()["latest_run"], 1);
    office.run("boss", &format!("payroll salary {} 2000", Address::with_last_byte(1))).await.succeeded();
    write_file(&office, "all.csv", &[1, 2], 1);
    office.run("boss", "payroll pay all.csv --run 1").await.failed(4, &named);
    office.run("boss", "payroll pay all.csv --run 2 --again --period 2027-02").await.succeeded();
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "-4004.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salary_that_was_paid_as_zero_is_named_although_it_was_set_again_since() {
    let office = Office::open().await;
    let (named, ran) = pay_while_a_salary_is_rejected(&office, true).await;
    ran.failed(4, &named);
    office.run("boss", "payroll pay all.csv --run 1").await.failed(4, &named);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_the_salaries_that_are_set_around_a_batch_only_the_one_that_it_paid_counts() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let (payroll, [first, second]) = (office.payroll.parse().unwrap(), [1, 2].map(Address::with_last_byte));
    let key = Arc::new(identity_file::read(&office.dir.path().join("boss")).unwrap());
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let rows = sheet::bonuses(&std::fs::read(office.dir.path().join("all.csv")).unwrap()).unwrap().rows;
    let good = client.encrypt(100, AMOUNT_LIMBS, payroll, key.address()).await.unwrap().bytes;
    let bad = client.encrypt(100, AMOUNT_LIMBS, payroll, first).await.unwrap().bytes;
    let version = client.rpc().call(payroll, &Payroll::termsVersionCall {}, Tag::Latest).await.unwrap();
    let set = |step: u64, account, salary: &Bytes| {
        let checked = version + U256::from(step);
        let call = Payroll::setSalaryCall { checkedVersion: checked, account, salary: salary.clone() };
        Tx::call(payroll, &call).gas(1_000_000)
    };
    let file = FingerprintKey::new(&key, client.network().chain_id, payroll).pay_file(1, &rows);
    let payments = [first, second].map(|worker| (worker, good.clone()));
    let batch = contract::pay_from_file(payroll, 1, file, Default::default(), payments);

    // Sent without a pause, so that they mostly share a block.
    let (sender, mut sent) = (Sender::new(office.net.watcher(), key), Vec::new());
    for tx in [set(0, first, &bad), set(1, second, &good), batch, set(2, first, &good), set(3, second, &bad)]
    {
        sent.push(sender.send(tx).await.unwrap());
    }
    for pending in sent {
        pending.finalized().await.unwrap();
    }
    office.write("cut.csv", format!("address,bonus\n{},1\n", Address::with_last_byte(3)));
    for command in ["payroll abandon --run 1", "payroll pay cut.csv --run 2 --rest"] {
        let ran = office.run("boss", command).await;
        assert!(!ran.stderr.contains(&second.to_string()), "{ran:?}");
        ran.failed(4, &format!("the salary of {first}: run 1 paid the bonus alone"));
    }
}

/// Another program sets the first worker's salary to an amount that the network rejects, and pays it in these runs.
async fn pay_a_rejected_salary_unchecked(office: &Office, runs: &[u32]) -> Address {
    office.hire_many(2).await;
    let (payroll, worker) = (office.payroll.parse().unwrap(), Address::with_last_byte(1));
    let key = Arc::new(identity_file::read(&office.dir.path().join("boss")).unwrap());
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let sender = Sender::new(office.net.watcher(), key.clone());
    let send = async |tx| sender.send(tx).await.unwrap().finalized().await.unwrap();
    let encrypt = async |sender| client.encrypt(100, AMOUNT_LIMBS, payroll, sender).await.unwrap().bytes;

    let version = client.rpc().call(payroll, &Payroll::termsVersionCall {}, Tag::Latest).await.unwrap();
    let salary = encrypt(worker).await;
    send(Tx::call(payroll, &Payroll::setSalaryCall { checkedVersion: version, account: worker, salary }))
        .await;
    let rows = sheet::bonuses(format!("address,bonus\n{worker},1\n").as_bytes()).unwrap().rows;
    for &run in runs {
        let file = FingerprintKey::new(&key, client.network().chain_id, payroll).pay_file(run, &rows);
        let start = Start { checkedRun: run - 1, period: run, ..Start::default() };
        send(contract::pay_from_file(payroll, run, file, start, [(worker, encrypt(key.address()).await)]))
            .await;
    }
    worker
}

/// Writes `forgetful.toml`, whose ledger treats the calls of `lost` about what is final by now as `handling` says.
async fn forget_the_past(office: &Office, lost: &'static str, handling: fn() -> Handling) {
    let end = office.net.rpc().header(Tag::Finalized).await.unwrap().number;
    let filter = json!([{ "address": office.payroll, "fromBlock": "0x0", "toBlock": format!("{end:#x}") }]);
    let logs: Vec<Value> = office.net.rpc().request("eth_getLogs", filter).await.unwrap();
    let names = ["blockNumber", "blockHash", "transactionHash"];
    let past: Vec<_> = logs.iter().flat_map(|log| names.map(|name| log[name].to_string())).collect();
    route(office, "forgetful.toml", move |method, params| {
        let is_lost = method == lost && past.iter().any(|name| params.to_string().contains(name));
        if is_lost { handling() } else { Handling::Forward }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rejected_salary_that_another_program_has_paid_twice_is_named_before_the_next_pay() {
    let office = Office::open().await;
    let worker = pay_a_rejected_salary_unchecked(&office, &[1, 2]).await;
    let ran = office.run("boss", "payroll pay all.csv --run 3 --again --period 2027-03").await;
    for run in [1, 2] {
        assert!(
            ran.stderr.contains(&format!("the salary of {worker}: run {run} paid the bonus alone")),
            "{ran:?}"
        );
    }
    ran.failed(4, &format!("the salary of {worker}: set it again"));
    assert_eq!(office.run("boss", "payroll show").await.json()["latest_run"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_history_holds_up_only_a_salary_that_was_never_paid() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let pay = async |run: u32| {
        run_on(
            &office,
            "forgetful.toml",
            "boss",
            &format!("payroll pay all.csv --run {run} --period 2027-{run} --again"),
        )
        .await
    };
    forget_the_past(&office, "eth_getTransactionReceipt", || Handling::Answer(Value::Null)).await;
    assert_ne!(pay(1).await.code, 0);
    assert_eq!(office.run("boss", "payroll show").await.json()["latest_run"], 0);

    office.run("boss", "payroll pay all.csv --run 1 --period 2027-01").await.succeeded();
    pay(2).await.succeeded();
    forget_the_past(&office, "eth_getLogs", || Handling::Answer(json!([]))).await;
    pay(3).await.succeeded();
    forget_the_past(&office, "eth_getLogs", || Handling::Fail(-32603, "the block log is damaged")).await;
    pay(4).await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_is_refused_for_now_is_not_taken_for_lost_history() {
    let office = Office::open().await;
    let worker = pay_a_rejected_salary_unchecked(&office, &[1]).await;
    office.write("one.csv", format!("address,bonus\n{worker},2\n"));
    forget_the_past(&office, "eth_getTransactionReceipt", || Handling::Fail(-32007, "slow down")).await;
    run_on(&office, "forgetful.toml", "boss", "payroll pay one.csv --run 2 --again --period 2027-02")
        .await
        .failed(6, "slow down");
}

#[tokio::test(flavor = "multi_thread")]
async fn salaries_are_verified_although_a_blocks_reads_never_all_reach_a_fresh_backend() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let is_stale = AtomicBool::new(false);
    route(&office, "stale.toml", move |method, params| match method {
        "eth_getLogs" => {
            is_stale.fetch_or(params[0]["fromBlock"].is_string(), SeqCst);
            Handling::Forward
        }
        "eth_getTransactionReceipt" if is_stale.swap(false, SeqCst) => Handling::Answer(Value::Null),
        _ => Handling::Forward,
    })
    .await;
    run_on(&office, "stale.toml", "boss", "payroll pay all.csv --run 1 --period 2027-01").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rejected_salary_that_was_paid_before_is_named_although_the_ledger_has_lost_its_input() {
    let office = Office::open().await;
    let worker = pay_a_rejected_salary_unchecked(&office, &[1]).await;
    office.write("one.csv", format!("address,bonus\n{worker},2\n"));
    forget_the_past(&office, "eth_getTransactionReceipt", || Handling::Answer(Value::Null)).await;
    let ran =
        run_on(&office, "forgetful.toml", "boss", "payroll pay one.csv --run 2 --again --period 2027-02")
            .await;
    ran.failed(4, &format!("the salary of {worker}: set it again"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salary_that_was_paid_as_zero_is_named_although_it_was_replaced_and_its_logs_are_lost() {
    let office = Office::open().await;
    let worker = pay_a_rejected_salary_unchecked(&office, &[1, 2]).await;
    let (rpc, question) = (office.net.rpc(), Payroll::workerOfCall { account: worker });
    let record = rpc.call(office.payroll.parse().unwrap(), &question, Tag::Latest).await.unwrap();
    let height = format!("{:#x}", record.salarySetAt);
    let block: Value = rpc.request("eth_getBlockByNumber", json!([height, false])).await.unwrap();
    route(&office, "forgetful.toml", move |method, params| match method {
        "eth_getLogs" if params[0]["blockHash"] == block["hash"] || params[0]["fromBlock"] == height => {
            Handling::Fail(4444, "pruned")
        }
        _ => Handling::Forward,
    })
    .await;
    office.run("boss", &format!("payroll salary {worker} 1000")).await.succeeded();
    office.write("one.csv", format!("address,bonus\n{worker},1\n"));

    let confirm = "payroll pay one.csv --run 2";
    office.run("boss", confirm).await.failed(4, "run 2 paid the bonus alone");
    let ran = run_on(&office, "forgetful.toml", "boss", confirm).await;
    assert_ne!(ran.code, 0, "a run that paid zero was confirmed");
    assert!(ran.stderr.contains("could not be checked") && !ran.stderr.contains("rejected"), "{ran:?}");
    ran.failed(4, &format!("the salary of {worker}: ask whether the payslip of run 2 shows it"));
}
