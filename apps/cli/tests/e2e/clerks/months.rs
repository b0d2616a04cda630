//! Paying, correcting and reading.

use super::{Desk, assert_shows};

#[tokio::test(flavor = "multi_thread")]
async fn three_months_with_mistakes_end_with_every_figure_right() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    assert_eq!(desk.create("").await, desk.payroll);

    // January: a bonus has a zero too many, and is found in the register.
    desk.write("wrong.csv", format!("address,bonus\n{ann},1000\n{bob},\n"));
    desk.boss("pay wrong.csv --period 2027-01 --run 7 --hold").await.succeeded();
    assert_shows(
        &desk.run("ann", "payslip").await.json(),
        &[("/is_due", "true"), ("/amounts/net", "3600.00")],
    );
    assert_shows(&desk.boss("register").await.json(), &[("/0/gross", "6000.00"), ("/0/status", "due")]);
    desk.boss("pay pay.csv --period 2027-01").await.failed(3, "was paid other amounts");
    desk.boss("pay pay.csv --period 2027-02").await.failed(3, "are due");
    for _ in 0..2 {
        desk.boss(&format!("reverse {ann} --period 2027-01 --note Typo")).await.succeeded();
    }
    let reversal = [("/is_reversal", "true"), ("/note", "Typo"), ("/year_to_date/gross", "0.00")];
    assert_shows(&desk.run("ann", "payslip").await.json(), &reversal);
    assert_eq!(desk.treasury().await, "97000.00");
    assert_shows(&desk.boss("pay pay.csv --run 7").await.json(), &[("/now", "1"), ("/before", "1")]);
    assert_shows(
        &desk.boss("pay pay.csv --period Jan-2027").await.json(),
        &[("/now", "0"), ("/before", "2")],
    );
    desk.boss(&format!("reverse {ann}")).await.failed(4, "recovered from later pay");

    // February: an advance, a raise from a file, and a bonus between paydays.
    assert_eq!(desk.run("ann", "advance 300 --payer boss").await.json()["headroom"], "700.00");
    desk.run("ann", "advance 300 --payer boss").await.failed(3, "give it a new reference");
    desk.run("ann", "advance 701 --payer boss").await.failed(4, "can still be drawn");
    desk.write("raises.csv", format!("address,salary,name\n{bob},3500,Bob Lee\n"));
    desk.boss("terms raises.csv").await.succeeded();
    desk.write("spot.csv", format!("address,bonus\n{bob},250\n"));
    for now in [1, 0] {
        assert_eq!(desk.boss("pay spot.csv --period 2027-02 --off-cycle spot-1").await.json()["now"], now);
    }
    assert_eq!(desk.run("bob", "payslip").await.json()["amounts"]["gross"], "250.00");
    desk.boss("pay pay.csv --period 2027-02").await.succeeded();
    assert_shows(
        &desk.run("ann", "payslip").await.json(),
        &[("/amounts/repaid", "300.00"), ("/amounts/net", "2760.00")],
    );
    assert_shows(
        &desk.boss("register").await.json(),
        &[("/0/net", "3060.00"), ("/1/name", "Bob Lee"), ("/1/gross", "3500.00")],
    );
    desk.run("ann", "advance 300 --payer boss").await.failed(3, "reference");

    // March comes from the firm's own system. It recovers Bob's bonus, and repays another advance.
    desk.run("ann", "advance 400 --reference march --payer boss").await.succeeded();
    desk.write(
        "march.csv",
        format!(
            "address,hours,rate,gross,federal,state,social,garnishment,reimbursement,net,bonus\n\
             {ann},80,25.50,2040.00,200.01,50,100,150,42.10,1539.99,\n{bob},,,3250,650,162.50,325,,,2112.50,-250\n"
        ),
    );
    desk.boss("pay march.csv --period 2027-03").await.succeeded();
    let march = [
        ("/names/firm", "Acme"),
        ("/names/worker", "Ann Müller"),
        ("/note", "80 hours at 25.50."),
        ("/is_due", "false"),
        ("/amounts/garnishment", "150.00"),
        ("/amounts/repaid", "400.00"),
        ("/amounts/net", "1182.09"),
        ("/year_to_date/gross", "12240.00"),
        ("/year_to_date/repaid", "700.00"),
        ("/bonus_to_date", "200.00"),
    ];
    assert_shows(&desk.run("ann", "payslip").await.json(), &march);
    assert_eq!(desk.run("bob", "payslip").await.json()["bonus_to_date"], "0.00");
    let january = [("/run", "7"), ("/amounts/net", "3060.00"), ("/year_to_date/garnishment", "0.00")];
    assert_shows(&desk.run("ann", "payslip --run 7").await.json(), &january);
    assert_eq!(desk.run("ann", "payslip --year 2027").await.json()["amounts"]["net"], "7002.09");
    let totals = [("/amounts/gross", "5290.00"), ("/amounts/net", "3694.59"), ("/treasury_now", "77717.90")];
    assert_shows(&desk.boss("totals").await.json(), &totals);
    assert_eq!(desk.boss("totals --period 2027-01").await.json()["amounts"]["gross"], "8100.00");

    // A new year starts from nothing, and the old one can still be read.
    desk.boss("pay pay.csv --period 2028-01 --yes").await.failed(3, "tax year 2027");
    desk.boss("year 2028 --yes").await.succeeded();
    desk.boss("pay pay.csv --period 2028-01 --yes").await.succeeded();
    assert_shows(
        &desk.run("ann", "payslip").await.json(),
        &[("/year_to_date/gross", "5100.00"), ("/year_to_date/garnishment", "0.00")],
    );
    assert_eq!(
        desk.text("boss", "payroll statements --year 2027").await,
        format!(
            "name,address,gross,federal,state,social,retirement,garnishment,deductions,reimbursement,net\n\
             \"Ann Müller\",{ann},12240.00,2240.01,560.00,1120.00,510.00,150.00,0.00,42.10,7702.09\n\
             \"Bob Lee\",{bob},10000.00,2000.00,500.00,1000.00,337.50,0.00,0.00,0.00,6162.50\n"
        )
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_debt_is_repaid_in_instalments_and_charged_in_full_by_a_dismissal() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    desk.net.fund(&[ann]).await.unwrap();
    desk.run("bob", "advance 1 --payer boss").await.failed(4, "no credit");
    desk.run("ann", "advance 700").await.succeeded();
    desk.boss(&format!("limit {ann} 100")).await.succeeded();
    desk.run("ann", "advance 1").await.failed(4, "the limit was lowered below");
    desk.boss(&format!("limit {ann} 1000.00")).await.succeeded();
    desk.boss(&format!("salary {ann} 6000")).await.succeeded();
    assert_eq!(desk.run("ann", "advance 100").await.json()["headroom"], "200.00");
    desk.boss(&format!("salary {ann} 500")).await.failed(3, "leaves only");
    desk.write("cut.csv", format!("address,salary,limit\n{ann},500,0\n"));
    desk.boss("terms cut.csv --yes").await.succeeded();
    desk.run("ann", "advance").await.failed(4, "until the debt is repaid");
    desk.write("plain.csv", format!("address,bonus\n{ann},\n{bob},\n"));
    desk.boss("pay plain.csv --period 2027-01").await.succeeded();
    // $300 covers 30% of the limit under which the debt was drawn.
    assert_shows(
        &desk.run("ann", "payslip").await.json(),
        &[("/amounts/repaid", "240.00"), ("/amounts/net", "60.00")],
    );
    desk.boss(&format!("debt {ann}")).await.failed(4, "not a dismissed worker");

    desk.boss(&format!("dismiss {ann}")).await.succeeded();
    assert_shows(
        &desk.boss(&format!("debt {ann}")).await.json(),
        &[("/owed", "800.00"), ("/treasury", "95700.00")],
    );
    desk.boss("pay plain.csv --period 2027-02 --yes").await.failed(3, "does not work for this firm");
    desk.run("ann", "advance 1 --reference late").await.failed(4, "does not work for this firm");
    assert_eq!(desk.run("ann", "payslip").await.json()["amounts"]["net"], "60.00");
    desk.boss("hire staff.csv --rehire").await.failed(3, "left a debt");
    desk.boss(&format!("close-debt {ann}")).await.succeeded();
    desk.boss("hire staff.csv").await.failed(3, "was dismissed");
    assert_eq!(desk.boss("hire staff.csv --rehire").await.json()["now"], 1);
    assert_eq!(
        desk.text("boss", "payroll staff --search bob").await,
        format!("name,address,status,salary,limit\n\"'=Bob\",{bob},employed,3000.00,\n")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_is_renamed_and_dismisses_a_file_only_when_told_to() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    for line in ["name Zenith", "terms staff.csv", "pay pay.csv --period 2027-01"] {
        desk.boss(line).await.succeeded();
    }
    assert_shows(&desk.run("ann", "payslip").await.json(), &[("/names/firm", "Zenith")]);

    desk.boss("dismiss-file staff.csv").await.failed(3, "names 2 workers, and the firm has 2");
    desk.write("stranger.csv", format!("address\n{ann}\n{}\n", desk.party("cy")));
    desk.boss("dismiss-file stranger.csv --yes").await.failed(3, &desk.party("cy").to_string());
    desk.boss("pay pay.csv --period 2027-02 --dry-run").await.succeeded();
    desk.boss("dismiss-file staff.csv --yes").await.succeeded();
    for worker in [ann, bob] {
        desk.boss(&format!("limit {worker} 1")).await.failed(4, &worker.to_string());
    }
}
