//! Pay dates, and a quarter's figures.

use super::{Desk, assert_shows};

#[tokio::test(flavor = "multi_thread")]
async fn a_pay_date_decides_the_year_and_the_quarter() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    desk.boss("pay pay.csv --period 2027-11 --pay-date 2027-12-03").await.succeeded();
    desk.boss("pay pay.csv --period 2027-11 --pay-date 2027-12-04")
        .await
        .failed(3, "with the pay date 2027-12-03");
    desk.write("it.csv", format!("address,bonus,Pay Date\n{ann},300,01/07/2028\n{bob},0,01/07/2028"));
    desk.boss("pay it.csv --period 2027-12 --yes").await.failed(3, "counts in 2028");
    desk.boss("year 2028 --yes").await.succeeded();
    let review = desk.text("boss", "payroll pay it.csv --period 2027-12 --dry-run").await;
    assert!(review.contains("gets $5,300.00, and got $5,100.00"), "{review}");
    desk.boss("pay it.csv --period 2027-12").await.succeeded();
    assert_shows(&desk.run("ann", "payslip").await.json(), &[("/pay_date", "2028-01-07"), ("/year", "2028")]);

    assert_shows(&desk.boss("totals --period 2028-Q1").await.json(), &[("/amounts/gross", "8300.00")]);
    let history = desk.boss("history").await.json();
    let sums = [("/quarters/2027-Q4/amounts/federal", "1620.00"), ("/sums/deposited", "100000.00")];
    assert_shows(&history, &sums);
    assert_eq!(history["sums"]["change"], desk.treasury().await);
    let journal = desk.text("boss", "payroll history --from 2027-12-03 --to 2027-12-03 --csv").await;
    assert!(
        journal.contains(",2027-12-03,\"Run 1, for 2027-11-01 to 2027-11-30\",Wages,8100.00,0.00\n"),
        "{journal}"
    );
    assert!(journal.contains(",Treasury:Net pay,0.00,4860.00\n") && !journal.contains("Run 2"), "{journal}");
}
