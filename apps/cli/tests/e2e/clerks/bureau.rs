//! What a program that runs many firms relies on.

use super::{Desk, assert_shows, veilpay};

#[tokio::test(flavor = "multi_thread")]
async fn an_unread_column_stops_a_file_until_the_firm_ignores_it_and_one_kind_of_check_is_accepted_at_a_time()
{
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    desk.write("it.csv", format!("address,bonus,Wishes\n{ann},1.00,Give to charity\n{bob},,"));
    let pay = async |options: &str| {
        veilpay(desk.dir(), &desk.line("boss", &format!("payroll pay it.csv --period {options}"))).await
    };
    pay("2027-01 --yes").await.failed(3, "--ignore 'Wishes'");
    pay("2027-01 --ignore wishes --dry-run").await.succeeded();
    pay("2027-01 --dry-run").await.failed(3, "--ignore 'Wishes'");
    pay("2027-01 --ignore wishes").await.succeeded();
    assert!(pay("2027-02 --dry-run").await.succeeded().contains("\"Give to charity\" under \"Wishes\""));
    desk.write("raise.csv", format!("address,salary,Wishes\n{ann},5100,From April"));
    desk.boss("terms raise.csv --yes").await.failed(3, "From April");
    desk.boss("unignore Wishes").await.succeeded();
    pay("2027-02 --dry-run").await.failed(3, "--ignore 'Wishes'");

    desk.write("it.csv", format!("address,bonus\n{ann},20000"));
    pay("2027-02 --dry-run").await.failed(3, "--accept staff-left-out,unusual-amount");
    pay("2027-02 --dry-run --accept staff-left-out").await.failed(3, "--accept unusual-amount");
    pay("2027-02 --dry-run --accept staff_left_out --accept unusual-amount").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn each_payment_counts_in_one_run_and_a_quarter_is_not_called_empty() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    for (worker, net) in [(ann, 2000), (bob, 800)] {
        desk.write("it.csv", format!("address,net\n{worker},{net}"));
        desk.boss("pay it.csv --period 2027-01 --accept staff-left-out").await.succeeded();
    }
    for (which, gross, lines) in
        [("--run 1", "2000.00", 1), ("--run 2", "800.00", 1), ("--period 2027-01", "2800.00", 2)]
    {
        let totals = desk.boss(&format!("totals {which}")).await.json();
        assert_shows(&totals, &[("/amounts/gross", gross), ("/is_outdated", "false")]);
        assert_eq!(desk.boss(&format!("register {which}")).await.json().as_array().unwrap().len(), lines);
    }
    assert_shows(&desk.boss("totals --period 2027-Q1").await.json(), &[("/amounts/gross", "2800.00")]);
    desk.boss("register --period 2027-Q1").await.failed(3, "--period 2027-01-01..2027-01-31");

    let anew = desk.party("anew");
    desk.boss(&format!("dismiss {bob}")).await.succeeded();
    desk.write("it.csv", format!("name,address,salary\nBob,{anew:#x},3000"));
    desk.boss("hire it.csv --accept namesake").await.failed(3, "--accept no-checksum");
    desk.boss("hire it.csv --accept namesake,no-checksum").await.succeeded();
    desk.write("it.csv", format!("address,net\n{ann},2000\n{anew},800"));
    desk.boss("pay it.csv --period 2027-01").await.failed(3, "--accept maybe-paid-at-other-address");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reference_in_another_spelling_is_neither_called_done_nor_paid() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    desk.write("it.csv", format!("address,bonus\n{ann},75"));
    let pay = async |reference: &str| {
        desk.boss(&format!("pay it.csv --period 2027-01 --off-cycle {reference}")).await
    };
    assert_eq!(pay("claim-aB-3").await.json()["now"], 1);
    assert_eq!(pay("claim-aB-3").await.json()["before"], 1);
    for other in ["claim-Ab-3", "claim-ab-3", "claim-aB-03"] {
        pay(other).await.failed(3, "claim-aB-3");
    }

    // As an earlier release paid it, with no memo of its spelling.
    let rows = veilpay_payroll_rules::sheet::Layout::default()
        .payments(format!("address,bonus\n{ann},75").as_bytes());
    let period = veilpay_payroll_client::PayPeriod {
        dates: "2027-01".parse().unwrap(),
        off_cycle: "Old-1".parse().ok(),
    };
    let payday = veilpay_payroll_client::Payday {
        period,
        pay_date: None,
        label: 0,
        is_held: false,
        rows: rows.unwrap().rows,
    };
    desk.client().await.pay(payday, |_| ()).await.unwrap();
    for spelling in ["Old-1", "OLD-01"] {
        pay(&format!("{spelling} --yes")).await.failed(3, "An earlier release used this reference");
    }
    desk.write("it.csv", format!("address,bonus\n{bob},75"));
    assert_eq!(pay("Old-1").await.json()["now"], 1);
}
