//! A bureau's files, which go by staff numbers.

use super::{Desk, assert_shows};

#[tokio::test(flavor = "multi_thread")]
async fn a_roster_and_pay_files_without_addresses_run_a_firm() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    let cy = desk.party("cy");
    desk.write(
        "roster.csv",
        format!(
            "Employee ID,Wallet,Name,Salary,Effective Date\nE1,{ann},,5500,2027-02-01\nE2,{bob},,,\n003,{cy},Cy Fir,2000,"
        ),
    );
    assert_shows(&desk.boss("roster roster.csv").await.json(), &[("/hired", "1"), ("/changed", "2")]);
    assert_shows(&desk.boss("roster roster.csv").await.json(), &[("/hired", "0"), ("/changed", "0")]);
    desk.write("list.csv", desk.text("boss", "payroll staff").await);
    assert_shows(&desk.boss("roster list.csv").await.json(), &[("/changed", "0")]);
    assert_shows(
        &desk.boss("staff --search e1").await.json(),
        &[("/0/waiting_raise", "5500.00 from 2027-02-01")],
    );

    desk.write("pay.csv", "Employee ID,Bonus\nE1,100\ne2,\n3,".into());
    desk.boss("pay pay.csv --period 2027-01").await.succeeded();
    assert_shows(&desk.boss("register").await.json(), &[("/0/gross", "5100.00"), ("/2/staff_number", "003")]);
    assert_shows(
        &desk.boss("pay pay.csv --period 2027-02 --dry-run").await.json(),
        &[("/summary/total", "10600.00")],
    );
    assert_shows(&desk.boss("staff").await.json(), &[("/0/salary", "5000.00")]);
    desk.boss("pay pay.csv --period 2027-02 --hold").await.succeeded();
    desk.boss("reverse 3").await.succeeded();
    desk.boss("release").await.succeeded();
    assert_shows(
        &desk.boss("statements").await.json(),
        &[("/0/gross", "10700.00"), ("/0/staff_number", "E1")],
    );
    desk.boss("dismiss E9").await.failed(3, "no worker has the staff number");

    desk.write("roster.csv", "Employee ID\nE1\nE2".into());
    desk.boss("roster roster.csv --dismiss-absent").await.failed(3, "003 (Cy Fir) is not in the file");
    let done = desk.boss("roster roster.csv --dismiss-absent --accept leavers").await.json();
    assert_shows(&done, &[("/dismissed", "1")]);
}
