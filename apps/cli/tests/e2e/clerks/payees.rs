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

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_only_one_worker_has_waits_and_the_other_lines_do_not() {
    let (desk, _) = Desk::backed().await;
    let [ann, bob, state] = ["ann", "bob", "state"].map(|name| desk.party(name));
    for line in ["fund 19000", "hire staff.csv", &format!("payees --state-to {state}")] {
        desk.boss(line).await.succeeded();
    }
    // A regular bonus of Ann's alone goes with the third.
    desk.write("lone.csv", format!("address,bonus\n{ann},500\n"));
    for (period, anns, bobs, federal, of_state) in [
        ("2027-01", "200,50", "0,30", "0.00", "80.00"),
        ("2027-01 --off-cycle a", "7,0", "3,4", "10.00", "80.00"),
        ("2027-02 --hold", "0,1", "0,2", "10.00", "112.00"),
        ("2027-03", "20,9", "30,0", "360.00", "112.00"),
    ] {
        desk.write("pay.csv", format!("address,net,federal,state\n{ann},700,{anns}\n{bob},500,{bobs}\n"));
        desk.boss(&format!("pay pay.csv --period {period} --yes")).await.succeeded();
        if period.ends_with("--hold") {
            desk.boss("pay lone.csv --period 2027-02 --off-cycle b --hold --yes").await.succeeded();
            desk.boss("release").await.succeeded();
        }
        assert_eq!(desk.tokens("irs").await["balance"], federal, "{period}");
        assert_eq!(desk.tokens("state").await["balance"], of_state, "{period}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_employer_is_told_of_a_tax_that_waits() {
    let (desk, _) = Desk::backed().await;
    let [ann, bob, state] = ["ann", "bob", "state"].map(|name| desk.party(name));
    let typed = desk.line("boss", &format!("payroll payees --state-to {state:#x}"));
    super::veilpay(desk.dir(), &typed).await.failed(2, "no checksum");
    for line in ["fund 19000", "hire staff.csv", &format!("payees --state-to {state}")] {
        desk.boss(line).await.succeeded();
    }
    for (period, bobs, waits) in [("2027-01", 0, true), ("2027-02", 5, false)] {
        desk.write("pay.csv", format!("address,net,state\n{ann},700,80\n{bob},500,{bobs}\n"));
        for command in [&format!("pay pay.csv --period {period}"), "totals", "treasury", "show"] {
            let ran = super::veilpay(desk.dir(), &desk.line("boss", &format!("payroll {command}"))).await;
            let said = format!("{}{}", ran.stderr, ran.stdout);
            assert_eq!(said.contains("Any state tax"), waits, "{command}: {said}");
            ran.succeeded();
        }
    }
}
