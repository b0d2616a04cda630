//! No limit gets above its net salary, and no debt is left unrepaid, however commands overlap or end.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use veilpay_localnet::Options;
use veilpay_payroll::Cents;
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

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_salary_that_is_cut_off_after_one_transaction_leaves_the_debt_to_be_repaid() {
    let (office, ann) = office_with_ann(2000).await;
    office.run("ann", "advance 1000").await.succeeded();
    let has_sent = AtomicBool::new(false);
    route(&office, "failing.toml", move |method, _| {
        match has_sent.fetch_or(method == "eth_sendRawTransaction", SeqCst) {
            true => Handling::ForwardThenFail(-32603, "internal error"),
            false => Handling::Forward,
        }
    })
    .await;
    let raise = format!("payroll salary {ann} 5000 --timeout 5");
    run_on(&office, "failing.toml", "boss", &raise).await.failed(8, "is unknown");
    office.run("boss", "payroll pay staff.csv --run 1").await.succeeded();
    assert_eq!(office.run("ann", "payslip").await.json()["amounts"]["net"], "2140.00");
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
    boss("pay staff.csv --run 1").await.succeeded();
    assert_eq!(office.run("ann", "payslip").await.json()["amounts"]["repaid"], "12.3456");
    let totals = boss("totals").await;
    assert!(!totals.stdout.contains("12.3456"), "{totals:?}");
    assert_eq!(totals.json()["amounts"]["net"], "20.096");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_advance_is_settled_on_a_network_of_forty_key_nodes() {
    let net = TestNet::start(Options { key_nodes: 40, key_threshold: 27, ..Options::small() }).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;
    firm.people[0].worker.advance(Cents(10_000), "", |_| ()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_limit_and_a_dismissal_land_although_an_advance_settles_after_their_gas_was_estimated() {
    let (office, ann) = office_with_ann(2000).await;
    for (run, change) in [(1, format!("limit {ann} 1900")), (2, format!("dismiss {ann}"))] {
        office.run("boss", &format!("payroll pay staff.csv --run {run} --again")).await.succeeded();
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
