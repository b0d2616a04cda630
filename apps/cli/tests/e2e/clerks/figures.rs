//! Every sum agrees with the others, or says why it does not.

use std::sync::{Arc, OnceLock};

use alloy_sol_types::SolCall;
use tokio::task::block_in_place;
use veilpay_payroll_client::abi::Contract;

use super::{Desk, assert_shows};
use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{calls, route, run_on},
    support::{command::Ran, network::eventually},
};

/// Runs a command whose link stalls at its first call of `C`, until `meanwhile` has ended.
pub(super) async fn overtaken<C: SolCall>(
    office: &Office,
    party: &str,
    line: &str,
    meanwhile: impl Future<Output = Ran>,
) -> Ran {
    let (has_stalled, may_go) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
    let (stalled, go) = (has_stalled.clone(), may_go.clone());
    route(office, "slow.toml", move |_, params| {
        if calls::<C>(params) {
            stalled.get_or_init(|| ());
            block_in_place(|| go.wait());
        }
        Handling::Forward
    })
    .await;
    let mut slow = std::pin::pin!(run_on(office, "slow.toml", party, line));
    tokio::select! {
        ran = &mut slow => panic!("it never made that call: {ran:?}"),
        () = eventually("the command has stalled", async || has_stalled.get().copied()) => {}
    }
    let other = meanwhile.await;
    may_go.get_or_init(|| ());
    other.succeeded();
    slow.await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_years_sums_mark_held_pay_leave_out_reversed_pay_and_outlast_a_recovery() {
    let (desk, [ann, bob]) = Desk::staffed().await;
    let [irs, spare] = ["irs", "spare"].map(|name| desk.party(name));
    desk.write("items.csv", format!("address,net,garnishment\n{ann},4900,100\n{bob},3000,0\n"));
    desk.boss("pay items.csv --period 2027-01 --yes").await.succeeded();
    for month in [2, 3] {
        desk.boss(&format!("pay pay.csv --period 2027-{month} --hold")).await.succeeded();
    }
    desk.boss(&format!("grant-tax {irs} staff.csv")).await.succeeded();
    let taxes = async || desk.run("irs", &format!("payroll taxes {ann}")).await.json();
    let year = async || desk.run("ann", "payslip --year 2027").await.json();
    assert_shows(&taxes().await, &[("/gross", "15200.00"), ("/is_due", "true")]);
    assert_shows(&year().await, &[("/amounts/gross", "15200.00"), ("/is_due", "true")]);

    desk.boss(&format!("reverse {ann} --period 2027-02")).await.succeeded();
    desk.boss("release").await.succeeded();
    assert_shows(&year().await, &[("/amounts/gross", "10100.00"), ("/is_due", "false")]);
    let march = [("/year_to_date/gross", "10100.00"), ("/bonus_to_date", "100.00"), ("/balance", "7960.00")];
    assert_shows(&desk.run("ann", "payslip --period 2027-03").await.json(), &march);

    desk.run("ann", &format!("recovery set {spare} --payer boss")).await.succeeded();
    desk.run("spare", &format!("recovery use {ann} --payer boss")).await.succeeded();
    desk.boss("pay pay.csv --period 2027-04 --yes").await.succeeded();
    let april = [("/year_to_date/gross", "15200.00"), ("/year_to_date/garnishment", "100.00")];
    assert_shows(&desk.run("spare", "payslip --payer boss").await.json(), &april);
    assert_shows(&desk.run("spare", "payslip --period 2027-03 --payer boss").await.json(), &march);
    let january = desk.run("spare", "payslip --period 2027-01 --payer boss").await.json();
    assert_shows(&january, &[("/year_to_date/gross", "5000.00"), ("/balance", "4900.00")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_figure_of_several_reads_is_true_of_one_moment() {
    let (desk, _) = Desk::backed().await;
    desk.write("half.csv", format!("address,bonus\n{},100\n", desk.party("ann")));
    for line in ["fund 10000", "hire staff.csv", "pay half.csv --period 2027-01 --yes"] {
        desk.boss(line).await.succeeded();
    }
    let office = Office::from(desk);
    let rest = office.run("boss", "payroll pay pay.csv --period 2027-01");
    let totals = overtaken::<Contract::membersCall>(&office, "boss", "payroll totals", rest).await.json();
    assert_shows(&totals, &[("/workers_paid", "1"), ("/workers_paid_since", "1"), ("/is_outdated", "true")]);

    let collect = office.run("ann", "collect");
    let held =
        overtaken::<Contract::uncollectedOfCall>(&office, "ann", "token balance", collect).await.json();
    assert_shows(&held, &[("/balance", "3060.00"), ("/uncollected", "0.00")]);

    let dismiss = format!("payroll dismiss {}", office.party("ann"));
    let staff =
        overtaken::<Contract::workersOfCall>(&office, "boss", "payroll staff", office.run("boss", &dismiss))
            .await;
    assert_shows(&staff.json(), &[("/0/status", "dismissed"), ("/0/salary", "null")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_outlasts_a_stall_in_which_its_block_is_dropped() {
    alloy_sol_types::sol! {
        function sitting();
        function confidentialBalanceOf(address account);
    }
    let office = Office::from(Desk::backed().await.0);
    let height = async || office.net.rpc().header(veilpay_chain::Tag::Finalized).await.unwrap().number;
    let pause = async || {
        let began = height().await;
        eventually("that state is dropped", async || (height().await > began + 12).then_some(())).await;
        office.run("boss", "payroll show").await
    };
    overtaken::<sittingCall>(&office, "boss", "payroll show", pause()).await.succeeded();
    overtaken::<confidentialBalanceOfCall>(&office, "boss", "token balance", pause()).await.succeeded();
}
