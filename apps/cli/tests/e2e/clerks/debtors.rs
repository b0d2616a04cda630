//! A debt locks no more money than it can come to, is passed over by no pay, and keeps no firm from its token.

use veilpay_payroll_client::abi::Contract;

use super::{Desk, assert_shows, figures::overtaken};
use crate::employer::Office;

#[tokio::test(flavor = "multi_thread")]
async fn only_the_larger_limit_is_set_aside_and_a_pay_repays_an_advance_that_overtakes_it() {
    let (desk, _) = Desk::backed().await;
    let [ann, bob] = ["ann", "bob"].map(|name| desk.party(name));
    desk.net.fund(&[ann]).await.unwrap();
    desk.write("items.csv", format!("address,net,federal\n{ann},3000,900\n{bob},2000,600\n"));
    desk.write("nothing.csv", format!("address,net,federal\n{ann},0,1\n"));
    for line in ["fund 20000", "hire staff.csv"] {
        desk.boss(line).await.succeeded();
    }
    desk.run("ann", "advance 1").await.succeeded();
    for (limit, set_aside) in [(1000, "1000.00"), (1500, "1500.00"), (400, "1000.00")] {
        desk.boss(&format!("limit {ann} {limit}")).await.succeeded();
        assert_shows(&desk.boss("treasury").await.json(), &[("/set_aside", set_aside)]);
    }
    for line in ["nothing.csv --off-cycle tax", "pay.csv"] {
        desk.boss(&format!("pay {line} --period 2027-01 --yes")).await.succeeded();
    }
    assert_shows(&desk.boss("treasury").await.json(), &[("/set_aside", "400.00")]);

    let (office, pay) = (Office::from(desk), "payroll pay items.csv --period 2027-02");
    overtaken::<Contract::executeCall>(&office, "boss", pay, office.run("ann", "advance 300"))
        .await
        .succeeded();
    assert_shows(
        &office.run("ann", "payslip").await.json(),
        &[("/amounts/repaid", "300.00"), ("/amounts/net", "2700.00")],
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_who_always_draws_first_delays_the_token_by_one_pay_at_most() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    desk.net.fund(&[ann, bob]).await.unwrap();
    let adopt = format!("use-token --token {} --yes", desk.give_dollars().await);
    desk.boss(&format!("limit {bob} 0")).await.succeeded();
    desk.run("bob", "advance 0").await.failed(4, "no credit");
    desk.run("ann", "advance 10").await.succeeded();
    desk.boss(&adopt).await.failed(4, "lends no more");
    desk.boss("pay pay.csv --period 2027-01").await.succeeded();
    desk.run("ann", "advance 20").await.failed(4, "no credit");
    for line in [&adopt, "fund 5000"] {
        desk.boss(line).await.succeeded();
    }
    assert_eq!(desk.run("ann", "advance 20").await.json()["headroom"], "980.00");
}
