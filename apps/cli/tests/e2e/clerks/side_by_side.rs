//! Proposals that stand at the same time, and those that were refused or replaced.

use super::{Desk, assert_shows, second_thoughts::refused_step};
use crate::employer::Office;

/// Gives the employer's line that sends it.
async fn approve(office: &Office, job: &str, file: &str) -> String {
    let line = format!("payroll {job} --proposal {file}");
    office.run("boss", &line).await.failed(5, "waits for");
    office.run("cfo", &line).await.succeeded();
    line
}

#[tokio::test(flavor = "multi_thread")]
async fn no_pay_voids_another_proposal_although_it_renews_secrets_and_pays_the_same_workers() {
    let (desk, [ann, bob]) = Desk::staffed().await;
    desk.boss("pay pay.csv --period 2027-01").await.succeeded();
    desk.appoint_cfo().await;
    desk.write("february.csv", format!("address,bonus,payslip note\n{ann},0,February\n"));
    desk.write("prize.csv", format!("address,bonus,payslip note\n{ann},50,Prize\n{bob},20,Prize\n"));
    let office = Office::from(desk);
    let february = approve(&office, "pay february.csv --period 2027-02", "a").await;
    let deposit = approve(&office, "fund 5 --reference more", "b").await;
    let march = approve(&office, "pay pay.csv --period 2027-03", "c").await;
    // This one is signed only after the others have been sent.
    let prize = "payroll pay prize.csv --period 2027-03 --off-cycle prize --proposal d";
    office.run("boss", prize).await.failed(5, "waits for");
    for (party, line) in
        [("boss", &*february), ("boss", &deposit), ("boss", &march), ("cfo", prize), ("boss", prize)]
    {
        office.run(party, line).await.succeeded();
    }

    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "78735.00");
    assert_shows(&office.run("ann", "payslip --period 2027-02").await.json(), &[("/note", "February")]);
    for (worker, gross) in [("ann", "15250.00"), ("bob", "6020.00")] {
        let payslip = office.run(worker, "payslip").await.json();
        assert_shows(&payslip, &[("/note", "Prize"), ("/year_to_date/gross", gross)]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_proposal_is_void_and_a_cancel_holds_what_an_earlier_one_paid_of_its_file() {
    let (desk, [ann, bob]) = Desk::staffed().await;
    desk.appoint_cfo().await;
    desk.write("half.csv", format!("address,bonus\n{ann},150000\n"));
    desk.write("whole.csv", format!("address,bonus\n{ann},150000\n{bob},0\n"));
    let office = Office::from(desk);
    // As if the whole file had been interrupted.
    let half = approve(&office, "pay half.csv --period 2027-01", "pay.json").await;
    office.run("boss", &half).await.failed(4, "lacks");
    office.run("boss", &half.replace("half", "whole")).await.failed(5, "waits for");
    office.run("cfo", "payroll cancel pay.json").await.succeeded();
    office.run("boss", &approve(&office, "fund 900000", "fund.json").await).await.succeeded();
    office.run("boss", &half.replace("pay.json", "new.json")).await.failed(4, "Only a release");

    let year = approve(&office, "year 2028 --yes", "year.json").await;
    let replay = refused_step(&office, &year, "released first").await;
    office.run("boss", "payroll release").await.succeeded();
    let outcome = office.net.rpc().request::<String>("eth_call", replay).await;
    assert!(outcome.is_err_and(|it| it.to_string().contains("revert")), "the refused step can be sent");
    office.run("boss", &year).await.failed(4, "takes a new file");
}
