//! Nobody is paid twice or hired back unasked, whatever a clerk does and whoever else is at work.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use alloy_sol_types::SolCall;
use serde_json::json;
use veilpay_chain::{Sender, Tag};
use veilpay_client::Client;
use veilpay_node::identity_file;
use veilpay_payroll::{
    FingerprintKey,
    contract::{self, AMOUNT_LIMBS, Payroll, Start},
    sheet,
};
use veilpay_protocol::{Address, B256, Identity};

use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{route, run_on},
    support::{
        command::{Ran, veilpay},
        network::eventually,
    },
};

/// Pays the first `count` lines of a file for a new period, in the run after `latest`, as a program does that then dies.
pub async fn begin_run(office: &Office, latest: u32, name: &str, count: usize) {
    let key = identity_file::read(&office.dir.path().join("boss")).unwrap();
    let start = Start { checkedRun: latest, period: latest + 1, ..Start::default() };
    begin_run_with(&key, office, start, name, count).await;
}

async fn begin_run_with(fingerprints: &Identity, office: &Office, start: Start, name: &str, count: usize) {
    let rows = sheet::bonuses(&std::fs::read(office.dir.path().join(name)).unwrap()).unwrap().rows;
    let (payroll, key) = (office.payroll.parse().unwrap(), office.dir.path().join("boss"));
    let key = Arc::new(identity_file::read(&key).unwrap());
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let mut payments = Vec::new();
    for row in &rows[..count] {
        let bonus = client.encrypt(row.value.0, AMOUNT_LIMBS, payroll, key.address()).await.unwrap();
        payments.push((row.worker, bonus.bytes));
    }
    let run = start.checkedRun + 1;
    let file = FingerprintKey::new(fingerprints, client.network().chain_id, payroll).pay_file(run, &rows);
    let batch = contract::pay_from_file(payroll, run, file, start, payments);
    Sender::new(office.net.watcher(), key).send(batch).await.unwrap().finalized().await.unwrap();
}

/// Runs `slow` until its checks have passed, and holds up what it sends until `meanwhile` has ended.
async fn overtaken(office: &Office, slow: &str, meanwhile: &[&str]) -> Ran {
    overtaken_and_failing(office, slow, meanwhile, None).await
}

/// From then on, the ledger also fails each call of the function with the selector `failing`.
async fn overtaken_and_failing(
    office: &Office,
    slow: &str,
    meanwhile: &[&str],
    failing: Option<[u8; 4]>,
) -> Ran {
    let commands = async {
        for command in meanwhile {
            office.run("boss", command).await.succeeded();
        }
    };
    overtaken_by(office, slow, commands, failing).await
}

pub async fn overtaken_by(
    office: &Office,
    slow: &str,
    meanwhile: impl Future,
    failing: Option<[u8; 4]>,
) -> Ran {
    let failing = failing.map(alloy_primitives::hex::encode_prefixed);
    let (has_sent, is_held) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(true)));
    let (sent, held) = (has_sent.clone(), is_held.clone());
    route(office, "slow.toml", move |method, params| match method {
        "eth_call" if !held.load(SeqCst) && params[0]["data"].as_str() == failing.as_deref() => {
            Handling::ForwardThenFail(-32601, "the method is not available")
        }
        "eth_sendRawTransaction" if held.load(SeqCst) => {
            sent.store(true, SeqCst);
            Handling::Answer(json!(B256::ZERO))
        }
        _ => Handling::Forward,
    })
    .await;
    let others = async {
        eventually("the batch is sent", async || has_sent.load(SeqCst).then_some(())).await;
        meanwhile.await;
        is_held.store(false, SeqCst);
    };
    tokio::join!(run_on(office, "slow.toml", "boss", slow), others).0
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_can_be_finished_although_the_blocks_after_its_start_are_too_full_to_search() {
    let office = Office::open().await;
    office.hire_many(3).await;
    begin_run(&office, 0, "all.csv", 1).await;
    let finalized = async || office.net.rpc().header(Tag::Finalized).await.unwrap().number;
    let begun = finalized().await;
    eventually("64 blocks have passed", async || (finalized().await > begun + 64).then_some(())).await;

    // As the bundled ledger answers when strangers have filled each block with 32 MiB of logs.
    route(&office, "full.toml", |method, params| {
        let height = |end| u64::from_str_radix(params[0].get(end)?.as_str()?.strip_prefix("0x")?, 16).ok();
        match height("fromBlock").zip(height("toBlock")) {
            Some((from, to)) if method == "eth_getLogs" && to >= from + 64 => Handling::ForwardThenFail(
                -32005,
                format!("too many logs: try blocks {from} to {}", from + 63).leak(),
            ),
            _ => Handling::Forward,
        }
    })
    .await;
    let ran = run_on(&office, "full.toml", "boss", "payroll pay all.csv --run 1").await;
    assert_eq!(ran.json(), json!({ "now": 2, "before": 1 }));
}

#[tokio::test(flavor = "multi_thread")]
async fn two_clerks_who_give_one_file_two_run_numbers_pay_it_once() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let second = overtaken(
        &office,
        "payroll pay all.csv --run 2 --period 2027-02",
        &["payroll pay all.csv --run 1 --period 2027-01"],
    )
    .await;
    second.failed(4, "run 1 has begun meanwhile");
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "-3003.00");

    let february = |run| format!("payroll pay all.csv --run {run} --period 2027-02 --again");
    overtaken(&office, &february(3), &[&february(2)]).await.failed(4, "run 2 has begun meanwhile");
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "-6006.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_file_of_an_abandoned_run_is_not_paid_again_unasked_after_the_next_month() {
    let office = Office::open().await;
    let [ann, bob] = ["ann", "bob"].map(|name| office.party(name));
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    office.write("january.csv", format!("address,salary,bonus\n{ann},1000,5000\n{bob},1000,7000\n"));
    boss("hire january.csv").await.succeeded();
    begin_run(&office, 0, "january.csv", 1).await;
    boss("abandon --run 1").await.succeeded();
    office.write("rest.csv", format!("address,bonus\n{bob},7000\n"));
    boss("pay rest.csv --run 2").await.succeeded();
    office.write("february.csv", format!("address,bonus\n{ann},\n{bob},\n"));
    boss("pay february.csv --run 3 --despite-run 1 --period 2027-03").await.succeeded();

    boss("pay january.csv --run 4").await.failed(3, "this very file");
    assert_eq!(boss("treasury").await.json()["treasury"], "-16000.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn everyone_whom_an_abandoned_run_paid_is_named_and_can_be_left_out() {
    let office = Office::open().await;
    office.hire_many(60).await;
    begin_run(&office, 0, "all.csv", 40).await;
    office.run("boss", "payroll abandon --run 1").await.succeeded();

    let ran = office.run("boss", "payroll pay all.csv --run 2").await;
    let is_named = |number: &u8| ran.stderr.contains(&Address::with_last_byte(*number).to_string());
    assert_eq!((ran.code, (1..=60).filter(is_named).count()), (3, 40), "{ran:?}");
    office.run("boss", "payroll pay all.csv --run 2 --rest").await.succeeded();
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "-60060.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_is_recognized_however_many_runs_have_followed_it() {
    let office = Office::open().await;
    let [ann, bob] = ["ann", "bob"].map(|name| office.party(name));
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    office.write("staff.csv", format!("address,salary\n{ann},1000\n{bob},1\n"));
    boss("hire staff.csv").await.succeeded();
    office.write("bonuses.csv", format!("address,bonus\n{ann},50000\n"));
    begin_run(&office, 0, "bonuses.csv", 1).await;

    // Runs for one worker each, such as corrections and last pays.
    let (payroll, key) = (office.payroll.parse().unwrap(), office.dir.path().join("boss"));
    let key = Arc::new(identity_file::read(&key).unwrap());
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let fingerprints = FingerprintKey::new(&key, client.network().chain_id, payroll);
    let rows = sheet::bonuses(format!("address,bonus\n{bob},\n").as_bytes()).unwrap().rows;
    let bonus = client.encrypt(0, AMOUNT_LIMBS, payroll, key.address()).await.unwrap().bytes;
    let sender = Sender::new(office.net.watcher(), key);
    let pay = async |run| {
        let file = fingerprints.pay_file(run, &rows);
        let start = Start { checkedRun: run - 1, ..Start::default() };
        sender.send(contract::pay_from_file(payroll, run, file, start, [(bob, bonus.clone())])).await.unwrap()
    };
    for run in 2..=104 {
        pay(run).await;
    }
    boss("pay bonuses.csv --run 105").await.failed(3, "this very file");
    pay(105).await.finalized().await.unwrap();
    boss("pay bonuses.csv --run 106").await.failed(3, "this very file");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_run_number_ends_a_firms_payments_for_good() {
    let office = Office::open().await;
    office.hire_many(1).await;
    office.run("boss", &format!("payroll pay all.csv --run {} --period 2027-02", u32::MAX)).await;
    office.write("next.csv", format!("address,bonus\n{},2\n", Address::with_last_byte(1)));
    let mut ran = Vec::new();
    for run in [1, u32::MAX] {
        ran.push(
            office.run("boss", &format!("payroll pay next.csv --run {run} --period 2027-01 --again")).await,
        );
    }
    assert!(ran.iter().any(|ran| ran.code == 0), "{ran:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistyped_year_does_not_end_a_firms_tax_years_for_good() {
    let office = Office::open().await;
    office.run("boss", "payroll year 20288").await;
    office.run("boss", "payroll year 2028").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_hire_does_not_take_back_a_worker_who_is_dismissed_meanwhile() {
    let office = Office::open().await;
    let ann = office.party("ann");
    office.write("staff.csv", format!("address,salary,limit\n{ann},4200,500\n"));
    office.run("boss", "payroll hire staff.csv").await.succeeded();

    // The ledger is slow to say who is employed, until the dismissal is done.
    let (has_asked, is_dismissed) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::<()>::new()));
    let (asked, dismissed) = (has_asked.clone(), is_dismissed.clone());
    let question = alloy_primitives::hex::encode_prefixed(Payroll::areEmployedCall::SELECTOR);
    route(&office, "slow.toml", move |_, params| {
        if params.to_string().contains(&question) {
            asked.store(true, SeqCst);
            tokio::task::block_in_place(|| dismissed.wait());
        }
        Handling::Forward
    })
    .await;
    let dismiss = async {
        eventually("the hire asks", async || has_asked.load(SeqCst).then_some(())).await;
        let ran = office.run("boss", &format!("payroll dismiss {ann}")).await;
        is_dismissed.set(()).unwrap();
        ran.succeeded();
    };
    let (hire, ()) = tokio::join!(run_on(&office, "slow.toml", "boss", "payroll hire staff.csv"), dismiss);
    let call = Payroll::workerOfCall { account: ann };
    let record = office.net.rpc().call(office.payroll.parse().unwrap(), &call, Tag::Latest).await.unwrap();
    assert!(!record.employed, "{hire:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hire_that_is_overtaken_by_its_repeat_and_a_dismissal_takes_nobody_back() {
    let office = Office::open().await;
    let ann = office.party("ann");
    office.write("staff.csv", format!("address,salary\n{ann},4200\n"));
    let dismiss = format!("payroll dismiss {ann}");
    for hire in ["payroll hire staff.csv", "payroll hire staff.csv --rehire"] {
        overtaken(&office, hire, &[hire, &dismiss]).await.failed(4, "was dismissed meanwhile");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hire_that_meets_its_own_repeat_does_the_rest_and_succeeds() {
    let office = Office::open().await;
    let [ann, bob, cy] = ["ann", "bob", "cy"].map(|name| office.party(name));
    office.write("ann.csv", format!("address,salary\n{ann},4200\n"));
    office.write("both.csv", format!("address,salary\n{ann},4200\n{bob},10\n"));
    let ran = overtaken(&office, "payroll hire both.csv", &["payroll hire ann.csv"]).await;
    assert_eq!(ran.json(), json!({ "now": 1, "before": 1 }));

    office.write("low.csv", format!("address,salary\n{cy},1\n"));
    office.write("high.csv", format!("address,salary\n{cy},5000\n"));
    overtaken(&office, "payroll hire high.csv", &["payroll hire low.csv"]).await.failed(4, "already works");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_that_pays_one_file_every_month_is_still_warned_of_an_abandoned_run() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let pay = async |flags: &str| office.run("boss", &format!("payroll pay all.csv {flags}")).await;
    begin_run(&office, 0, "all.csv", 3).await;
    begin_run(&office, 1, "all.csv", 1).await;
    office.run("boss", "payroll abandon --run 2").await.succeeded();

    let named = format!("line 2: {} was paid in run 2, which was abandoned", Address::with_last_byte(1));
    for flags in ["--run 3 --again", "--run 3 --again --period 2027-02"] {
        pay(flags).await.failed(3, &named);
    }
    assert_eq!(pay("--run 3 --rest").await.json(), json!({ "now": 2, "before": 0, "left_out": 1 }));
    assert_eq!(pay("--run 3 --rest").await.json(), json!({ "now": 0, "before": 2, "left_out": 1 }));
    pay("--run 4 --rest").await.failed(3, "Nobody is paid twice for a period");
    pay("--run 4 --again").await.failed(3, "give `--despite-run 2`");
    assert_eq!(pay("--run 4 --again --despite-run 2 --period 2027-04").await.json()["now"], 3);
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "-9009.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_file_and_no_flag_pays_a_worker_twice_for_a_named_period() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let pay = async |arguments: &str| office.run("boss", &format!("payroll pay {arguments}")).await;
    office.write("one.csv", format!("address,bonus\n{},7\n", Address::with_last_byte(1)));
    pay("one.csv --run 1 --period January-2027").await.succeeded();
    pay("one.csv --run 1 --period 2027-02").await.failed(3, "run 1 pays for another period");
    pay("one.csv --run 2 --period 2027-02").await.failed(3, "this very file");
    pay("one.csv --run 2 --period 2027-02 --again").await.succeeded();

    pay("all.csv --run 3 --period 2027-01 --again --despite-run 1").await.failed(3, "was paid in run 1");
    let rest = pay("all.csv --run 3 --period 2027-01 --rest").await;
    assert_eq!(rest.json(), json!({ "now": 1, "before": 0, "left_out": 1 }));
    assert_eq!(pay("all.csv --run 4 --period 2027-03 --again").await.json()["now"], 2);
}

/// Next month's file is a changed file too, so only its period says which is meant.
#[tokio::test(flavor = "multi_thread")]
async fn a_corrected_file_is_new_pay_only_for_a_new_period_and_outside_an_abandoned_runs_period() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let [first, second] = [1, 2].map(Address::with_last_byte);
    let pay = async |bonus: u32, arguments: &str| {
        office.write("corrected.csv", format!("address,bonus\n{first},{bonus}\n{second},{bonus}\n"));
        office.run("boss", &format!("payroll pay corrected.csv {arguments}")).await
    };
    begin_run(&office, 0, "all.csv", 1).await;
    office.run("boss", "payroll abandon --run 1").await.succeeded();
    pay(71, "--run 2 --again").await.failed(3, &format!("{first} was paid in run 1"));
    assert_eq!(pay(71, "--run 2 --rest").await.json()["now"], 1);
    pay(72, "--run 3 --again").await.failed(3, &format!("{second} was paid in run 2"));

    assert_eq!(pay(73, "--run 3 --despite-run 1 --period 2027-02").await.json()["now"], 2);
    pay(74, "--run 3").await.failed(3, "pays everyone in its file a whole salary");
    pay(74, "--run 4").await.failed(3, "give `--period`");
    assert_eq!(pay(74, "--run 4 --period 2027-03").await.json()["now"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_a_wallet_with_random_signatures_paid_is_not_paid_again_unasked_after_another_run() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let [first, second] = [1, 2].map(Address::with_last_byte);
    office.write("bonus.csv", format!("address,bonus\n{first},50000\n"));
    office.write("other.csv", format!("address,bonus\n{second},\n"));
    let start = Start { period: 1, ..Start::default() };
    begin_run_with(&Identity::generate(&mut rand::thread_rng()), &office, start, "bonus.csv", 1).await;
    office.run("boss", "payroll pay other.csv --run 2 --period 2027-02").await.succeeded();
    office.run("boss", "payroll pay bonus.csv --run 3").await.failed(3, "cannot tell whether");
    office.run("boss", "payroll pay bonus.csv --run 3 --again --period 2027-03").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_cannot_read_the_ledger_after_its_change_does_not_say_that_nothing_happened() {
    let office = Office::open().await;
    office.hire_many(2).await;
    begin_run(&office, 0, "all.csv", 1).await;
    let has_sent = Arc::new(AtomicBool::new(false));
    let sent = has_sent.clone();
    route(&office, "failing.toml", move |method, _| {
        sent.fetch_or(method == "eth_sendRawTransaction", SeqCst);
        match method == "eth_call" && sent.load(SeqCst) {
            true => Handling::ForwardThenFail(-32601, "the method is not available"),
            false => Handling::Forward,
        }
    })
    .await;
    let [worker, outsider] = [1, 9].map(Address::with_last_byte);
    for change in ["abandon --run 1".into(), format!("dismiss {worker}"), format!("revoke {outsider}")] {
        has_sent.store(false, SeqCst);
        run_on(&office, "failing.toml", "boss", &format!("payroll {change}"))
            .await
            .failed(8, "has taken effect");
    }
    has_sent.store(false, SeqCst);
    let create = "payroll create --first-release --year 2030 --federal 1 --state 1 --social 1 --retirement 1 --key boss";
    veilpay(office.dir.path(), &format!("{create} --network failing.toml"))
        .await
        .failed(8, "has taken effect");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rest_that_was_paid_under_another_name_is_not_paid_again_unasked() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    begin_run(&office, 0, "all.csv", 1).await;
    boss("abandon --run 1").await.succeeded();
    let second = Address::with_last_byte(2);
    office.write("rest.csv", format!("address,bonus\n{second},1\n"));
    boss("pay rest.csv --run 2 --period 2027-01").await.succeeded();
    for flags in ["--rest", "--rest --again"] {
        boss(&format!("pay all.csv --run 3 {flags}"))
            .await
            .failed(3, &format!("{second} was paid after run 1"));
    }
    assert_eq!(boss("pay all.csv --run 3 --rest --despite-run 1").await.json()["now"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rest_of_an_abandoned_run_goes_to_another_year_or_other_rates_only_on_request() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    begin_run(&office, 0, "all.csv", 1).await;
    boss("abandon --run 1").await.succeeded();
    boss("rates --federal 1 --state 1 --social 1 --retirement 1").await.succeeded();
    boss("pay all.csv --run 2 --rest").await.failed(3, "the rates were set anew");
    boss("year 2028").await.failed(3, "1 of its workers were not paid");
    boss("year 2028 --despite-run 1").await.succeeded();
    boss("pay all.csv --run 2 --rest --again").await.failed(3, "a new tax year was started");
    assert_eq!(boss("pay all.csv --run 2 --rest --despite-change").await.json()["now"], 1);

    // A rest that is paid holds up no year.
    begin_run(&office, 2, "all.csv", 1).await;
    boss("abandon --run 3").await.succeeded();
    boss("pay all.csv --run 4 --rest-of 3").await.succeeded();
    boss("year 2029").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_periods_name_that_is_forgotten_or_lacks_a_zero_does_not_pay_it_again() {
    let office = Office::open().await;
    office.hire_many(1).await;
    let pay = async |arguments: &str| office.run("boss", &format!("payroll pay {arguments}")).await;
    office.write("corrected.csv", format!("address,bonus\n{},7\n", Address::with_last_byte(1)));
    pay("all.csv --run 1 --period 2027-01").await.succeeded();
    pay("corrected.csv --run 2 --again").await.failed(3, "give `--period`");
    pay("corrected.csv --run 2 --period 2027-1").await.failed(3, "was paid in run 1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_paid_the_same_file_for_another_period_is_not_taken_for_done() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let pay = async |flags: &str| office.run("boss", &format!("payroll pay all.csv {flags}")).await;
    begin_run(&office, 0, "all.csv", 1).await;
    office.run("boss", "payroll abandon --run 1").await.succeeded();

    // One clerk means the rest of January, and the other February.
    let february = "payroll pay all.csv --run 2 --again --despite-run 1 --period 2027-02";
    overtaken(&office, "payroll pay all.csv --run 2 --rest", &[february]).await.failed(4, "another period");
    pay("--run 2 --rest").await.failed(3, "another period");
    pay("--run 3 --rest --despite-run 1").await.succeeded();
    pay("--run 3 --again --despite-run 1").await.failed(3, "pays only the rest");
}

#[tokio::test(flavor = "multi_thread")]
async fn new_pay_is_not_taken_for_done_by_a_rest_that_left_nobody_out() {
    let office = Office::open().await;
    office.hire_many(2).await;
    begin_run(&office, 0, "all.csv", 1).await;
    office.run("boss", "payroll abandon --run 1").await.succeeded();
    office.write("one.csv", format!("address,bonus\n{},\n", Address::with_last_byte(2)));

    let (rest, new_pay) = ("payroll pay one.csv --run 2", "payroll pay one.csv --run 2 --despite-run 1");
    let february = format!("{new_pay} --period 2027-02");
    overtaken(&office, &february, &[rest]).await.failed(4, "another period");
    office.run("boss", &february).await.failed(3, "pays for another period");
    office.run("boss", new_pay).await.failed(3, "pays only the rest");
    assert_eq!(office.run("boss", rest).await.json(), json!({ "now": 0, "before": 1 }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrected_file_is_not_paid_as_the_rest_of_whichever_run_was_abandoned_last() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    for (name, bonus) in [("january", 50), ("corrected", 5000), ("february", 7), ("mended", 70)] {
        let rows = (1..=3).map(|number| format!("{},{bonus}\n", Address::with_last_byte(number)));
        office.write(&format!("{name}.csv"), format!("address,bonus\n{}", rows.collect::<String>()));
    }
    begin_run(&office, 0, "january.csv", 1).await;
    boss("abandon --run 1").await.succeeded();
    begin_run(&office, 1, "february.csv", 2).await;
    boss("abandon --run 2").await.succeeded();

    boss("pay corrected.csv --run 3 --rest").await.failed(3, "the rest of run 2 or of run 1");
    // Nor is one that comes with the number of its own run, or one that is cut to the unpaid lines.
    office.write("cut.csv", format!("address,bonus\n{},50\n", Address::with_last_byte(3)));
    for arguments in ["corrected.csv --rest --despite-run 1", "cut.csv"] {
        boss(&format!("pay {arguments} --run 3")).await.failed(3, "the rest of run 2 or of run 1");
    }
    assert_eq!(boss("pay mended.csv --run 3 --rest-of 2").await.json()["now"], 1);
    assert_eq!(
        boss("pay january.csv --run 4 --rest-of 1 --despite-run 1 --despite-run 2").await.json()["now"],
        2
    );
    assert_eq!(boss("treasury").await.json()["treasury"], "-6234.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_monthly_file_that_was_abandoned_twice_pays_the_rest_that_is_named() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    for (run, paid) in [(1, 1), (2, 2)] {
        begin_run(&office, run - 1, "all.csv", paid).await;
        boss(&format!("abandon --run {run}")).await.succeeded();
    }
    boss("pay all.csv --run 3 --rest").await.failed(3, "the rest of run 2 or of run 1");
    boss("pay all.csv --run 3 --rest-of 7").await.failed(3, "needs an abandoned run");
    let january = "pay all.csv --run 3 --rest-of 1 --despite-run 1 --despite-run 2";
    assert_eq!(boss(january).await.json(), json!({ "now": 2, "before": 0, "left_out": 1 }));
    boss("pay all.csv --run 3 --rest-of 2").await.failed(3, "another period");
    assert_eq!(boss("pay all.csv --run 4 --rest-of 2 --despite-run 2").await.json()["now"], 1);
    assert_eq!(boss("treasury").await.json()["treasury"], "-6006.00");
}

/// Writes a pay file that gives each of these workers of [`Office::hire_many`] the same bonus.
pub fn write_file(office: &Office, name: &str, workers: &[u8], bonus: u32) {
    let rows = workers.iter().map(|&number| format!("{},{bonus}\n", Address::with_last_byte(number)));
    office.write(name, format!("address,bonus\n{}", rows.collect::<String>()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_correction_that_equals_the_latest_abandoned_file_is_not_taken_for_its_rest() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    write_file(&office, "mistaken.csv", &[1, 2, 3], 500);
    for (run, file) in [(1, "mistaken.csv"), (2, "all.csv")] {
        begin_run(&office, run - 1, file, run as usize).await;
        boss(&format!("abandon --run {run}")).await.succeeded();
    }
    // January's file without its mistake is February's. The second worker is owed January alone.
    boss("pay all.csv --run 3 --rest").await.failed(3, "the rest of run 2 or of run 1");
    let january = "pay all.csv --run 3 --rest-of 1 --despite-run 1 --despite-run 2";
    boss(january).await.failed(3, "`--again`");
    assert_eq!(boss(&format!("{january} --again")).await.json()["now"], 2);
    assert_eq!(boss("treasury").await.json()["treasury"], "-5504.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clerk_who_names_no_rest_is_not_told_done_by_one_of_two() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    for run in [1, 2] {
        begin_run(&office, run - 1, "all.csv", 1).await;
        boss(&format!("abandon --run {run}")).await.succeeded();
    }
    boss("pay all.csv --run 3 --rest-of 1").await.succeeded();
    boss("pay all.csv --run 3 --rest").await.failed(3, "the rest of run 1 or of run 2");
    assert_eq!(boss("pay all.csv --run 3 --rest-of 1").await.json()["before"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomers_pay_does_not_hide_an_unpaid_rest() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    write_file(&office, "january.csv", &[1, 2], 50);
    write_file(&office, "cut.csv", &[2], 50);
    write_file(&office, "newcomer.csv", &[3], 0);
    begin_run(&office, 0, "january.csv", 1).await;
    boss("abandon --run 1").await.succeeded();
    boss("pay newcomer.csv --run 2").await.succeeded();
    begin_run(&office, 2, "all.csv", 1).await;
    boss("abandon --run 3").await.succeeded();

    for flags in ["", "--rest"] {
        boss(&format!("pay cut.csv --run 4 {flags}")).await.failed(3, "the rest of run 3 or of run 1");
    }
    boss("pay cut.csv --run 4 --rest-of 1").await.succeeded();
    assert_eq!(boss("pay all.csv --run 5 --rest-of 3 --despite-run 3").await.json()["now"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomers_pay_does_not_let_the_year_end_before_a_rest_is_paid() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    write_file(&office, "december.csv", &[1, 2], 50);
    write_file(&office, "newcomer.csv", &[3], 0);
    begin_run(&office, 0, "december.csv", 1).await;
    boss("abandon --run 1").await.succeeded();
    boss("pay newcomer.csv --run 2").await.succeeded();

    let unpaid = Address::with_last_byte(2).to_string();
    boss("year 2028").await.failed(3, &unpaid);
    assert_eq!(boss("pay december.csv --run 3 --rest").await.json()["now"], 1);
    boss("year 2028").await.succeeded();

    // Only the employer knows that the third worker was never in this file.
    begin_run(&office, 3, "december.csv", 1).await;
    boss("abandon --run 4").await.succeeded();
    boss("pay december.csv --run 5 --rest-of 4").await.succeeded();
    boss("year 2029").await.failed(3, "`--despite-run 4`");
    boss("year 2029 --despite-run 4").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_year_does_not_end_over_a_run_that_another_clerk_abandons_meanwhile() {
    let office = Office::open().await;
    office.hire_many(2).await;
    begin_run(&office, 0, "all.csv", 1).await;
    let abandon = async { office.run("boss", "payroll abandon --run 1").await.succeeded() };
    year_checked_before(&office, abandon).await.failed(4, "run 1 is unfinished");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_year_does_not_end_over_a_run_that_another_clerk_begins_and_abandons_meanwhile() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let begin_and_abandon = async {
        begin_run(&office, 0, "all.csv", 1).await;
        office.run("boss", "payroll abandon --run 1").await.succeeded();
    };
    year_checked_before(&office, begin_and_abandon).await.failed(4, "run 1 has begun meanwhile");
    office.run("boss", "payroll year 2028").await.failed(3, "1 of its workers were not paid");
}

/// Runs `payroll year`, which reads the runs as they were just before another clerk's `change`.
async fn year_checked_before(office: &Office, change: impl Future) -> Ran {
    let runs = Payroll::recentRunsCall { count: alloy_primitives::U256::from(100) }.abi_encode();
    let runs = alloy_primitives::hex::encode_prefixed(runs);
    let call = json!([{ "to": office.payroll, "data": runs }, "latest"]);
    let before: serde_json::Value = office.net.rpc().request("eth_call", call).await.unwrap();
    change.await;
    route(office, "early.toml", move |_, params| match params[0]["data"] == runs {
        true => Handling::Answer(before.clone()),
        false => Handling::Forward,
    })
    .await;
    let year = run_on(office, "early.toml", "boss", "payroll year 2028").await;
    assert_ne!(year.code, 0, "the year ended with a rest unpaid");
    year
}

#[tokio::test(flavor = "multi_thread")]
async fn the_refusal_of_two_rests_says_how_to_pay_anew_after_a_rest_was_abandoned_too() {
    let office = Office::open().await;
    office.hire_many(4).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    write_file(&office, "rest.csv", &[2, 3], 1);
    write_file(&office, "new.csv", &[4], 9);
    for (run, period, file) in [(1, 1, "all.csv"), (2, 2, "all.csv"), (3, 2, "rest.csv")] {
        let key = identity_file::read(&office.dir.path().join("boss")).unwrap();
        let start = Start { checkedRun: run - 1, period, ..Start::default() };
        begin_run_with(&key, &office, start, file, 1).await;
        boss(&format!("abandon --run {run}")).await.succeeded();
    }
    let advice = "--despite-run 3 --despite-run 2";
    boss("pay new.csv --run 4").await.failed(3, advice);
    assert_eq!(boss(&format!("pay new.csv --run 4 {advice} --period 2027-03")).await.json()["now"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_named_rests_are_paid_by_name_or_by_run_after_a_dismissal() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    let key = identity_file::read(&office.dir.path().join("boss")).unwrap();
    for (run, name) in [(1, "january"), (2, "february")] {
        let name = B256::right_padding_from(name.as_bytes());
        let start = Start { checkedRun: run - 1, period: run, periodName: name, despiteChange: false };
        begin_run_with(&key, &office, start, "all.csv", 1).await;
        boss(&format!("abandon --run {run}")).await.succeeded();
    }
    boss(&format!("dismiss {}", Address::with_last_byte(3))).await.succeeded();
    boss("pay all.csv --run 3 --rest-of 1").await.failed(3, "does not work for this firm");
    write_file(&office, "staff.csv", &[1, 2], 1);
    boss("pay staff.csv --run 3 --rest").await.failed(3, "the rest of run 2 or of run 1");
    assert_eq!(boss("pay staff.csv --run 3 --rest-of 1").await.json()["now"], 1);
    assert_eq!(boss("pay staff.csv --run 3 --rest --period january").await.json()["before"], 1);
    boss("pay staff.csv --run 3 --rest --period february").await.failed(3, "another period");
    boss("pay staff.csv --run 4 --rest --period january").await.failed(3, "Nobody is paid twice");
    boss("pay staff.csv --run 4 --rest --period february --again --despite-run 2").await.succeeded();
    assert_eq!(boss("treasury").await.json()["treasury"], "-4004.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn new_pay_is_not_taken_for_done_by_the_rest_of_a_period_before_the_latest() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    for number in [1, 2] {
        let text = format!("address,bonus\n{},\n", Address::with_last_byte(number));
        office.write(&format!("{number}.csv"), text);
    }
    begin_run(&office, 0, "all.csv", 1).await;
    boss("abandon --run 1").await.succeeded();
    begin_run(&office, 1, "1.csv", 1).await;
    boss("pay 2.csv --run 3 --rest").await.succeeded();
    // Had this come first, it would have begun a new period.
    boss("pay 2.csv --run 3 --again").await.failed(3, "pays only the rest");
    assert_eq!(boss("pay 2.csv --run 3 --rest").await.json(), json!({ "now": 0, "before": 1 }));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unfinished_run_does_not_make_a_deposit_from_before_the_last_pay_a_repeat() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    boss("fund 5000").await.succeeded();
    begin_run(&office, 0, "all.csv", 2).await;
    boss("fund 6000 --reference second").await.succeeded();
    begin_run(&office, 1, "all.csv", 1).await;
    boss("fund 5000").await.failed(3, "--reference");
    // A script that funds and then pays can still start over.
    assert_eq!(boss("fund 6000 --reference second").await.json()["when"], "before");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rehire_takes_back_only_those_who_were_dismissed_when_it_began() {
    let office = Office::open().await;
    let [ann, bob, cy] = ["ann", "bob", "cy"].map(|name| office.party(name));
    office.write("old.csv", format!("address,salary\n{ann},1\n{bob},1\n"));
    office.write("some.csv", format!("address,salary\n{bob},1\n{cy},1\n"));
    office.write("all.csv", format!("address,salary\n{ann},1\n{bob},1\n{cy},1\n"));
    office.run("boss", "payroll hire old.csv").await.succeeded();
    office.run("boss", &format!("payroll dismiss {bob}")).await.succeeded();
    let meanwhile = ["payroll hire some.csv --rehire", &format!("payroll dismiss {ann}")];
    overtaken(&office, "payroll hire all.csv --rehire", &meanwhile).await.failed(4, "already works");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hire_that_cannot_read_the_rates_after_some_batches_is_not_called_refused() {
    let office = Office::open().await;
    let [ann, bob] = ["ann", "bob"].map(|name| office.party(name));
    office.write("ann.csv", format!("address,salary\n{ann},1\n"));
    office.write("both.csv", format!("address,salary\n{ann},1\n{bob},1\n"));
    let (slow, rates) = ("payroll hire both.csv --batch 1", Some(Payroll::ratesCall::SELECTOR));
    overtaken_and_failing(&office, slow, &["payroll hire ann.csv"], rates)
        .await
        .failed(8, "has taken effect");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_with_a_stray_name_an_unpaid_rest_and_a_new_year_can_pay_on_and_repeat_each_command() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    begin_run(&office, 0, "all.csv", 1).await;
    boss("abandon --run 1").await.succeeded();
    office.write("one.csv", format!("address,bonus\n{},5\n", Address::with_last_byte(2)));
    let steps = [
        ("pay one.csv --run 2 --period 2027-12", Some(1)),
        ("year 2028 --despite-run 1", None),
        ("pay all.csv --run 3 --period 2028-1 --again --despite-run 1", Some(3)),
        ("pay all.csv --run 4 --rest --despite-run 1 --despite-change", Some(2)),
        ("pay all.csv --run 5 --period 2028-2 --again --despite-run 1", Some(3)),
    ];
    for (step, paid) in steps {
        assert_eq!(boss(step).await.json()["now"].as_u64(), paid, "{step}");
    }
    for (step, paid) in steps {
        assert_eq!(boss(step).await.json()["now"].as_u64(), paid.map(|_| 0), "{step}, again");
    }
}

/// Pays the first line of a file for the period of run 1, in the run after `latest`, and abandons that run.
async fn abandon_a_rest(office: &Office, latest: u32, name: &str) {
    let key = identity_file::read(&office.dir.path().join("boss")).unwrap();
    begin_run_with(&key, office, Start { checkedRun: latest, period: 1, ..Start::default() }, name, 1).await;
    office.run("boss", &format!("payroll abandon --run {}", latest + 1)).await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_rest_does_not_hide_who_had_the_rest_under_another_name() {
    let office = Office::open().await;
    office.hire_many(4).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    write_file(&office, "second.csv", &[2], 1);
    write_file(&office, "others.csv", &[3, 4], 1);
    begin_run(&office, 0, "all.csv", 1).await;
    boss("abandon --run 1").await.succeeded();
    boss("pay second.csv --run 2 --period 2027-01").await.succeeded();
    abandon_a_rest(&office, 2, "others.csv").await;

    let second = format!("{} was paid after run 1", Address::with_last_byte(2));
    for flags in ["--rest", "--rest-of 3", "--rest-of 3 --despite-run 3"] {
        boss(&format!("pay all.csv --run 4 {flags}")).await.failed(3, &second);
    }
    assert_eq!(boss("pay all.csv --run 4 --rest --despite-run 1").await.json()["now"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_pay_is_not_taken_for_the_rest_of_a_period_that_was_abandoned_twice() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    write_file(&office, "rest.csv", &[2, 3], 1);
    write_file(&office, "new.csv", &[3], 9);
    begin_run(&office, 0, "all.csv", 1).await;
    boss("abandon --run 1").await.succeeded();
    abandon_a_rest(&office, 1, "rest.csv").await;

    for paid in [1, 0] {
        assert_eq!(boss("pay new.csv --run 3 --despite-run 2 --period 2027-03").await.json()["now"], paid);
    }
    // The third worker is still owed the first period.
    let rest = boss("pay all.csv --run 4 --rest-of 2 --despite-run 1 --despite-run 2").await;
    assert_eq!(rest.json(), json!({ "now": 1, "before": 0, "left_out": 2 }));
    assert_eq!(boss("treasury").await.json()["treasury"], "-4012.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rest_that_new_rates_stop_does_not_promise_that_the_same_command_pays_it() {
    let office = Office::open().await;
    office.hire_many(3).await;
    begin_run(&office, 0, "all.csv", 1).await;
    office.run("boss", "payroll abandon --run 1").await.succeeded();
    let rest = "payroll pay all.csv --run 2 --rest --batch 1";
    let rates = "payroll rates --federal 20 --state 5 --social 6.2 --retirement 4";
    let stopped = overtaken(&office, rest, &[rates]).await;
    office.run("boss", rest).await.failed(3, "--despite-change");
    stopped.failed(4, "or says what stands in its way");
    assert_eq!(office.run("boss", &format!("{rest} --despite-change")).await.json()["now"], 2);
}
