//! No limit gets above its net salary, and no debt is left unrepaid, however commands overlap or end.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use veilpay_protocol::Address;

use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{route, run_on},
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
