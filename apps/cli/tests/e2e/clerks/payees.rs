//! What leaves a firm for others than its workers.

use super::Desk;

#[tokio::test(flavor = "multi_thread")]
async fn no_payment_of_zero_shows_a_payee_anothers_pay_and_no_part_of_a_cent_stays_behind() {
    let (desk, _) = Desk::backed().await;
    let [ann, bob] = ["ann", "bob"].map(|name| desk.party(name));
    for line in ["fund 19000", "hire staff.csv", &format!("salary {bob} 0 --yes")] {
        desk.boss(line).await.succeeded();
    }
    for (period, columns, anns, bobs, credited) in [
        ("2027-01 --off-cycle lone", "bonus", "1000", "0", "0.00"),
        ("2027-01 --off-cycle both", "bonus", "100", "50", "30.00"),
        ("2027-01", "bonus", "0", "0", "30.00"),
        ("2027-02", "net,federal", "700,300", "0,0", "30.00"),
        ("2027-03", "net,state", "90,10", "90,10", "30.00"),
        ("2027-04", "bonus", "0", "500", "2630.00"),
    ] {
        desk.write("pay.csv", format!("address,{columns}\n{ann},{anns}\n{bob},{bobs}\n"));
        desk.boss(&format!("pay pay.csv --period {period} --yes")).await.succeeded();
        assert_eq!(desk.tokens("irs").await["balance"], credited, "{period}");
    }

    let gift = format!("token deposit 0.009999 --to {} --reference gift", desk.payroll);
    desk.run("boss", &gift).await.succeeded();
    desk.boss("withdraw 5150.009999 --reference all").await.succeeded();
    desk.boss("withdraw 5150.009998 --reference all").await.failed(4, "another amount");
    assert_eq!(desk.boss("withdraw 5150.009999 --reference all").await.json()["when"], "before");
    assert_eq!(desk.treasury().await, "1000.00");
}

// Known issue: payee-learns-gross
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the payee has one worker's line")]
async fn a_line_that_only_one_worker_of_an_itemised_run_has_waits() {
    let (desk, _) = Desk::backed().await;
    let [ann, bob] = ["ann", "bob"].map(|name| desk.party(name));
    desk.write("pay.csv", format!("address,net,federal,state\n{ann},700,200,50\n{bob},500,0,30\n"));
    for line in ["fund 5000", "hire staff.csv", "pay pay.csv --period 2027-01 --yes"] {
        desk.boss(line).await.succeeded();
    }
    assert_ne!(desk.tokens("irs").await["balance"], "200.00", "the payee has one worker's line");
}
