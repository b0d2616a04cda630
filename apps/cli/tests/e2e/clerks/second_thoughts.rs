//! What was refused, cancelled or held afterwards does not happen anyway.

use std::sync::{Arc, OnceLock};

use serde_json::{Value, json};
use veilpay_payroll_client::abi::Contract;

use super::{Desk, figures::overtaken};
use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{calls, route, run_on},
};

/// The call with which anyone who watched the employer's refused command could send its step.
pub(super) async fn refused_step(office: &Office, line: &str, reason: &str) -> Value {
    let seen = Arc::new(OnceLock::new());
    let spy = seen.clone();
    route(office, "spy.toml", move |method, params| {
        if method == "eth_estimateGas" && calls::<Contract::executeCall>(params) {
            spy.get_or_init(|| params[0].clone());
        }
        Handling::Forward
    })
    .await;
    run_on(office, "spy.toml", "boss", line).await.failed(4, reason);
    json!([seen.get().unwrap(), "latest"])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_hold_holds_and_nobody_can_send_a_refused_change_once_it_would_pass() {
    let (desk, [ann, bob]) = Desk::staffed().await;
    desk.write("ann.csv", format!("address,bonus\n{ann},150000\n"));
    desk.write("bob.csv", format!("address,bonus\n{bob},0\n"));
    desk.boss("pay ann.csv --period 2027-01 --yes").await.failed(4, "lacks");
    for line in ["pay ann.csv --period 2027-01 --yes --hold", "fund 900000"] {
        desk.boss(line).await.succeeded();
    }
    for option in ["--dry-run", ""] {
        desk.boss(&format!("pay ann.csv --period 2027-01 --yes {option}")).await.failed(4, "Only a release");
    }
    desk.boss("pay bob.csv --period 2027-01 --yes").await.failed(3, "other payments for");

    let office = Office::from(desk);
    let replay = refused_step(&office, "payroll year 2028 --yes", "released first").await;
    office.run("boss", &format!("payroll reverse {ann}")).await.succeeded();
    assert!(
        office
            .net
            .rpc()
            .request::<String>("eth_call", replay)
            .await
            .unwrap_err()
            .to_string()
            .contains("revert")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancelled_pay_stays_due_and_an_approver_releases_after_its_own_deposit() {
    let (desk, _) = Desk::backed().await;
    for line in ["fund 10000", "hire staff.csv"] {
        desk.boss(line).await.succeeded();
    }
    desk.appoint_cfo().await;
    let dollars = format!("fund {} --dollars 5 --key funder.key --network network.toml", desk.party("cfo"));
    crate::support::command::veilpay(desk.net.plan().dir(), &dollars).await.succeeded();
    let (office, pay) = (Office::from(desk), "payroll pay pay.csv --period 2027-01 --proposal job.json");
    office.run("boss", pay).await.failed(5, "waits for");
    office.run("cfo", pay).await.succeeded();
    let cancel = office.run("cfo", "payroll cancel job.json");
    overtaken::<Contract::requestFundingCall>(&office, "boss", pay, cancel).await.failed(4, "is held");
    office.run("boss", pay).await.failed(4, "cancelled");
    office.run("cfo", "payroll abandon").await.succeeded();
    office.run("boss", &pay.replace("job.json", "new.json")).await.failed(4, "Only a release");
    office.run("cfo", "payroll fund 5").await.succeeded();
    assert_eq!(office.run("boss", "payroll totals").await.json()["is_due"], true);
    let first = office.run("cfo", "payroll release");
    overtaken::<Contract::requestFundingCall>(&office, "boss", "payroll release", first).await.succeeded();
    assert_eq!(office.run("boss", "payroll totals").await.json()["is_due"], false);
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "1905.00");
}
