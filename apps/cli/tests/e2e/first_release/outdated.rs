//! An outsider's copy does not follow later pay, and says so.

use crate::employer::Office;

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_says_when_later_pay_has_outdated_it() {
    let office = Office::old_with_staff(2).await;
    let (taxman, auditor) = (office.party("taxman"), office.party("auditor"));
    let boss = async |arguments: &str| office.run("boss", &format!("payroll {arguments}")).await.succeeded();
    let before = async |arguments: &str| office.as_released("boss", &format!("payroll {arguments}")).await;
    let taxes = async || {
        let line = format!("payroll taxes {} --year 2027", Office::worker(1));
        let taxes = office.run("taxman", &line).await.json();
        assert!(taxes["as_of"].is_string(), "{taxes}");
        (taxes["gross"].as_str().unwrap().to_owned(), taxes["outdated_by_run"].as_u64())
    };
    let totals = async || {
        let totals = office.run("auditor", "payroll totals --run 1").await.json();
        ["workers_paid", "workers_paid_since"].map(|name| totals[name].as_u64().unwrap())
    };
    office.write("one.csv", format!("address\n{}\n", Office::worker(1)));
    before("fund 100000").await;

    before("pay all.csv --run 1 --only 1").await;
    boss(&format!("grant-auditor {auditor} --run 1")).await;
    boss(&format!("grant-tax {taxman} one.csv")).await;
    assert_eq!(totals().await, [1, 0]);
    boss("pay all.csv --run 1").await;
    assert_eq!(totals().await, [1, 1]);
    assert_eq!(taxes().await, ("1001.00".into(), None), "another worker's pay outdates nothing");

    before("pay all.csv --run 2 --period 2027-11").await;
    before("pay all.csv --run 3 --period 2027-12").await;
    boss("year 2028").await;
    before("pay all.csv --run 4 --period 2028-01").await;
    assert_eq!(taxes().await, ("1001.00".into(), Some(2)));
    boss(&format!("grant-tax {taxman} one.csv --year 2027")).await;
    before("pay all.csv --run 5 --period 2028-02").await;
    assert_eq!(taxes().await, ("3003.00".into(), None), "another year's pay outdates nothing");
}
