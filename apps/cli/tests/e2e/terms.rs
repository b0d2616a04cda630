//! No limit gets above its net salary, and no debt is left unrepaid, however commands overlap or end.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use alloy_primitives::{B256, hex, keccak256};
use alloy_sol_types::SolCall;
use serde_json::{Value, json};
use veilpay_chain::{Sender, Tag, Tx};
use veilpay_client::Client;
use veilpay_localnet::Options;
use veilpay_node::identity_file;
use veilpay_payroll::{
    Cents,
    contract::{self, AMOUNT_LIMBS, PayFile, Payroll, Start},
};
use veilpay_protocol::Address;

use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{route, run_on},
    support::{
        firm::TestFirm,
        network::{TestNet, eventually},
    },
};

async fn office_with_ann(limit: u32) -> (Office, Address) {
    let office = Office::open().await;
    let ann = office.party("ann");
    office.net.fund(&[ann]).await.unwrap();
    office.write("staff.csv", format!("address,salary,limit,bonus\n{ann},4200,{limit},\n"));
    office.run("boss", "payroll hire staff.csv").await.succeeded();
    office.write("staff.csv", format!("address,bonus\n{ann},\n"));
    (office, ann)
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_changes_that_are_started_together_and_fit_only_apart_one_takes_effect() {
    let (office, ann) = office_with_ann(200).await;
    office.write("new.csv", format!("address,salary,limit\n{},4200,2600\n", office.party("bob")));
    let rivals = [
        ["hire new.csv".into(), "rates --federal 40 --state 0 --social 0 --retirement 0".into()],
        [format!("salary {ann} 420"), format!("limit {ann} 2000")],
    ];
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    for [one, other] in rivals {
        let ran = tokio::join!(boss(&one), boss(&other));
        assert!((ran.0.code == 0) != (ran.1.code == 0), "{ran:?}");
    }
}

/// Writes `name`, a network whose ledger takes the first transaction with this selector, and fails from then on.
/// Gives the place where that transaction's hash will be.
async fn cut_off_after(office: &Office, name: &str, selector: [u8; 4]) -> Arc<OnceLock<B256>> {
    let sent = Arc::new(OnceLock::new());
    let (last, selector) = (sent.clone(), hex::encode(selector));
    route(office, name, move |method, params| {
        if last.get().is_some() {
            return Handling::ForwardThenFail(-32603, "internal error");
        }
        if method == "eth_sendRawTransaction" && params.to_string().contains(&selector) {
            last.get_or_init(|| keccak256(hex::decode(params[0].as_str().unwrap()).unwrap()));
        }
        Handling::Forward
    })
    .await;
    sent
}

/// Runs the employer's command, and kills it once `until` has ended.
async fn run_until(office: &Office, network: &str, arguments: &str, until: impl Future<Output = ()>) {
    let command = async {
        run_on(office, network, "boss", arguments).await;
        std::future::pending().await
    };
    tokio::select! {
        () = command => {}
        () = until => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_salary_that_is_cut_off_after_any_transaction_leaves_the_debt_to_be_repaid() {
    let (office, ann) = office_with_ann(2000).await;
    let steps = [
        (Payroll::claimCoverCall::SELECTOR, "1637.60"),
        (Payroll::confirmCoverCall::SELECTOR, "1637.60"),
        (Payroll::setSalaryCall::SELECTOR, "2140.00"),
    ];
    for (run, (last, net)) in (1..).zip(steps) {
        office.run("ann", &format!("advance 1000 --reference {run}")).await.succeeded();
        let network = format!("failing-{run}.toml");
        let sent = cut_off_after(&office, &network, last).await;
        let lands = eventually("the last transaction lands", async || {
            let receipt =
                office.net.rpc().request::<Value>("eth_getTransactionReceipt", json!([sent.get()?]));
            receipt.await.ok()?.is_object().then_some(())
        });
        run_until(&office, &network, &format!("payroll salary {ann} 5000"), lands).await;
        office
            .run("boss", &format!("payroll pay staff.csv --run {run} --period 2027-{run} --again"))
            .await
            .succeeded();
        assert_eq!(office.run("ann", "payslip").await.json()["amounts"]["net"], net);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_salary_that_is_cut_off_says_that_its_outcome_is_unknown() {
    let (office, ann) = office_with_ann(2000).await;
    // Bob has no limit to prove, so on a slow machine too the short time-out meets only the last wait.
    // Ann's changes wait for the key nodes first.
    let bob = office.party("bob");
    office.write("bob.csv", format!("address,salary\n{bob},4200\n"));
    office.run("boss", "payroll hire bob.csv").await.succeeded();
    let cuts = [
        (bob, Payroll::setSalaryCall::SELECTOR, 5),
        (ann, Payroll::claimCoverCall::SELECTOR, 15),
        (ann, Payroll::confirmCoverCall::SELECTOR, 15),
    ];
    for (worker, last, timeout) in cuts {
        let network = format!("{}.toml", hex::encode(last));
        cut_off_after(&office, &network, last).await;
        let raise = format!("payroll salary {worker} 5000 --timeout {timeout}");
        run_on(&office, &network, "boss", &raise).await.failed(8, "is unknown");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn terms_can_be_changed_after_a_worker_came_back_without_credit() {
    let (office, ann) = office_with_ann(500).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    boss(&format!("dismiss {ann}")).await.succeeded();
    office.write("back.csv", format!("address,salary\n{ann},4200\n"));
    boss("hire back.csv --rehire").await.succeeded();

    let ran = [
        boss("hire back.csv --rehire").await,
        boss(&format!("salary {ann} 5000")).await,
        boss("rates --federal 23 --state 5 --social 6.2 --retirement 4").await,
    ];
    assert!(ran.iter().all(|ran| ran.code == 0), "{ran:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_employer_cannot_read_an_advance_from_a_pay_that_costs_it_nothing() {
    let (office, ann) = office_with_ann(2000).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    office.run("ann", "advance 1234.56").await.succeeded();

    // This salary repays one percent of the debt.
    boss(&format!("limit {ann} 0")).await.succeeded();
    boss(&format!("salary {ann} 32")).await.succeeded();
    boss("pay staff.csv --run 1 --period 2027-01").await.succeeded();
    assert_eq!(office.run("ann", "payslip").await.json()["amounts"]["repaid"], "12.3456");
    let totals = boss("totals").await;
    assert!(!totals.stdout.contains("12.3456"), "{totals:?}");
    assert_eq!(totals.json()["amounts"]["net"], "20.096");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_advance_is_settled_with_the_signatures_of_twenty_seven_key_nodes() {
    let net = TestNet::start(Options { key_nodes: 27, key_threshold: 27, ..Options::small() }).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;
    firm.people[0].worker.advance(Cents(10_000), "", |_| ()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_limit_and_a_dismissal_land_although_an_advance_settles_after_their_gas_was_estimated() {
    let (office, ann) = office_with_ann(2000).await;
    for (run, change) in [(1, format!("limit {ann} 1900")), (2, format!("dismiss {ann}"))] {
        office
            .run("boss", &format!("payroll pay staff.csv --run {run} --period 2027-{run} --again"))
            .await
            .succeeded();
        let (has_sent, is_drawn) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::<()>::new()));
        let (sent, drawn) = (has_sent.clone(), is_drawn.clone());
        let network = format!("slow-{run}.toml");
        route(&office, &network, move |method, _| {
            if method == "eth_sendRawTransaction" {
                sent.store(true, SeqCst);
                tokio::task::block_in_place(|| drawn.wait());
            }
            Handling::Forward
        })
        .await;
        let draw = async {
            eventually("the change is sent", async || has_sent.load(SeqCst).then_some(())).await;
            let ran = office.run("ann", &format!("advance {run}")).await;
            is_drawn.set(()).unwrap();
            ran.succeeded();
        };
        let command = format!("payroll {change}");
        tokio::join!(run_on(&office, &network, "boss", &command), draw).0.succeeded();
    }
}

/// Sets a salary as another program would, which checks and proves nothing.
async fn set_salary_unchecked(office: &Office, worker: Address, cents: u64) {
    let payroll = office.payroll.parse().unwrap();
    let key = identity_file::read(&office.dir.path().join("boss")).unwrap();
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let cut = Payroll::setSalaryCall {
        checkedVersion: client.rpc().call(payroll, &Payroll::termsVersionCall {}, Tag::Latest).await.unwrap(),
        account: worker,
        salary: client.encrypt(cents, AMOUNT_LIMBS, payroll, key.address()).await.unwrap().bytes,
    };
    let sender = Sender::new(office.net.watcher(), key.into());
    sender.send(Tx::call(payroll, &cut)).await.unwrap().finalized().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_client_can_make_a_net_pay_negative_and_have_the_debt_count_as_repaid() {
    let (office, ann) = office_with_ann(2000).await;
    office.run("ann", "advance 2000").await.succeeded();

    set_salary_unchecked(&office, ann, 42_000).await;
    office.run("boss", "payroll pay staff.csv --run 1 --period 2027-01").await.succeeded();
    let amounts = &office.run("ann", "payslip").await.json()["amounts"];
    assert_eq!((&amounts["net"], &amounts["repaid"]), (&json!("263.76"), &json!("0.00")));

    // The debt stands, and is repaid once a salary is proved to cover it.
    office.run("boss", &format!("payroll salary {ann} 4200")).await.succeeded();
    office.run("boss", "payroll pay staff.csv --run 2 --period 2027-02 --again").await.succeeded();
    assert_eq!(office.run("ann", "payslip").await.json()["amounts"]["repaid"], "2000.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rise_of_the_rates_that_every_limit_fits_freezes_nobodys_credit() {
    let (office, _) = office_with_ann(500).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    office.run("ann", "advance 100").await.succeeded();
    boss("rates --federal 22 --state 5.1 --social 6.2 --retirement 4").await.succeeded();
    boss("pay staff.csv --run 1 --period 2027-01").await.succeeded();

    let repaid = office.run("ann", "payslip").await.json()["amounts"]["repaid"].clone();
    let next = office.run("ann", "advance 50").await;
    assert_eq!((repaid, next.code), (json!("100.00"), 0), "{next:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_advance_and_a_pay_on_either_side_of_a_rise_of_the_rates_freeze_no_credit() {
    let (office, _) = office_with_ann(500).await;
    let (has_sent, is_drawn) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::<()>::new()));
    let (sent, drawn, change) =
        (has_sent.clone(), is_drawn.clone(), hex::encode(Payroll::setRatesCall::SELECTOR));
    // The change is held up until Ann has drawn, and is the last that the command gets through.
    route(&office, "slow.toml", move |method, params| {
        if method == "eth_sendRawTransaction" {
            if params.to_string().contains(&change) {
                sent.store(true, SeqCst);
                tokio::task::block_in_place(|| drawn.wait());
            } else if sent.load(SeqCst) {
                return Handling::Answer(json!(null));
            }
        }
        Handling::Forward
    })
    .await;
    let rise = "payroll rates --federal 22 --state 5.1 --social 6.2 --retirement 4";
    let draw = async {
        eventually("the change is sent", async || has_sent.load(SeqCst).then_some(())).await;
        let ran = office.run("ann", "advance 100").await;
        is_drawn.set(()).unwrap();
        ran.succeeded();
        let (rpc, payroll) = (office.net.rpc(), office.payroll.parse().unwrap());
        let state = async || Some(rpc.call(payroll, &Payroll::ratesCall {}, Tag::Latest).await.ok()?.state);
        eventually("the rates change", async || state().await.filter(|&rate| rate == 510)).await;
    };
    run_until(&office, "slow.toml", rise, draw).await;

    office.run("boss", "payroll pay staff.csv --run 1 --period 2027-01").await.succeeded();
    let repaid = office.run("ann", "payslip").await.json()["amounts"]["repaid"].clone();
    let next = office.run("ann", "advance 50").await;
    assert_eq!((repaid, next.code), (json!("100.00"), 0), "{next:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rise_of_the_rates_takes_no_quota_from_a_run_that_is_unfinished() {
    let (office, ann) = office_with_ann(500).await;
    let (payroll, boss) = (office.payroll.parse().unwrap(), office.party("boss"));
    let key = identity_file::read(&office.dir.path().join("boss")).unwrap();
    let client = Client::connect(office.net.network().clone()).await.unwrap();
    let bonus = client.encrypt(0, AMOUNT_LIMBS, payroll, boss).await.unwrap().bytes;
    let file = PayFile { fingerprint: [1; 16].into(), size: 2 };
    let half = contract::pay_from_file(payroll, 1, file, Start::default(), [(ann, bonus)]);
    Sender::new(office.net.watcher(), key.into()).send(half).await.unwrap().finalized().await.unwrap();

    let sent = || client.rpc().request::<String>("eth_getTransactionCount", json!([boss, "latest"]));
    let before = sent().await.unwrap();
    let ran = office.run("boss", "payroll rates --federal 23 --state 5 --social 6.2 --retirement 4").await;
    assert_eq!(sent().await.unwrap(), before, "it sent proofs for a change that had to be refused");
    ran.failed(3, "run 1 has paid only 1 of its 2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_is_not_shown_credit_that_cannot_be_drawn() {
    let (office, ann) = office_with_ann(2000).await;
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await;
    let offered = async || {
        let shown = office.run("ann", "advance").await;
        office.run("ann", "advance 1").await.failed(4, "");
        (shown.code == 0).then(|| shown.json()["headroom"].clone()).filter(|headroom| headroom != "0.00")
    };
    office.run("ann", "advance 500").await.succeeded();
    boss(&format!("limit {ann} 600")).await.succeeded();
    boss(&format!("salary {ann} 1000")).await.succeeded();
    let in_instalments = offered().await;
    boss(&format!("dismiss {ann}")).await.succeeded();
    boss(&format!("close-debt {ann}")).await.succeeded();
    assert_eq!((in_instalments, offered().await), (None, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_above_the_net_salary_is_neither_offered_nor_drawn() {
    let (office, ann) = office_with_ann(2000).await;
    set_salary_unchecked(&office, ann, 42_000).await;
    for command in ["advance", "advance 1"] {
        office.run("ann", command).await.failed(4, "the salary leaves only $263.76");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_advance_names_no_negative_amount_that_can_be_drawn() {
    let (office, ann) = office_with_ann(2000).await;
    office.run("ann", "advance 500").await.succeeded();
    office.run("boss", &format!("payroll limit {ann} 100")).await.succeeded();
    office.run("ann", "advance 1").await.failed(4, "nothing can be drawn: the limit was lowered below");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_advance_where_all_pay_is_withheld_is_not_blamed_on_a_change() {
    let (office, _) = office_with_ann(0).await;
    office.run("boss", "payroll rates --federal 100 --state 0 --social 0 --retirement 0").await.succeeded();
    office.run("ann", "advance 0").await.failed(4, "has no credit");
}
