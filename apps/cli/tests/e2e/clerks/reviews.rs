//! What a review needs the ledger for: names, salaries and earlier periods.

use super::Desk;

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_of_file_is_held_against_the_staff_and_a_dry_run_agrees() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    let (cy, long) = (desk.party("cy"), "x".repeat(385));
    let off_cycle = "pay it.csv --period 2027-01 --off-cycle spot";
    for (command, file, words) in [
        ("hire it.csv --yes", format!("name,address,salary\nDee Ash,{bob},3000"), "is \"=Bob\""),
        ("hire it.csv", format!("name,address,salary\nCy,{cy},420000"), "the staff's median is $3,000.00"),
        ("hire it.csv", format!("name,address,salary\nAnn Muller,{cy},4000"), "a second \"Ann Muller\""),
        ("hire it.csv --yes", format!("name,address,salary\n{long},{cy},4000"), "name that is too long"),
        ("terms it.csv", format!("name,address,salary\nAnn Müller,{bob},3100"), "will be called"),
        ("terms it.csv --yes", format!("name,address\n{long},{bob}"), "name that is too long"),
        ("dismiss-file it.csv", format!("address\n{ann}"), "is \"Ann Müller\""),
        ("dismiss-file it.csv --yes", format!("name,address\nBob,{ann}"), "is called \"=Bob\""),
        ("dismiss-file it.csv --yes", format!("address\n{ann}\n{cy}"), "was never hired"),
        (off_cycle, format!("address,bonus\n{ann},50000"), "has a salary of $5,000.00"),
        (off_cycle, format!("address,bonus,payslip note\n{ann},1.00,{long}"), "note that is too long"),
    ] {
        desk.write("it.csv", file);
        desk.boss(&format!("{command} --dry-run")).await.failed(3, "nothing was sent");
        let line = desk.line("boss", &format!("payroll {command}"));
        super::veilpay(desk.dir(), &line).await.failed(3, words);
    }
    desk.boss("terms staff.csv --dry-run --proposal it.json").await.failed(3, "no second approver");

    let file = [b"name,address,salary\nIn\xe9s;=6*7,", format!("{cy},4000").as_bytes()].concat();
    std::fs::write(desk.dir().join("it.csv"), file).unwrap();
    desk.boss("hire it.csv").await.failed(3, "which encoding");
    desk.boss("hire it.csv --encoding windows-1252").await.succeeded();
    desk.boss(&format!("dismiss {ann}")).await.succeeded();
    let exported = desk.text("boss", "payroll staff").await;
    assert!(exported.contains("\"Inés;'=6*7\""), "{exported}");
    desk.write("it.csv", exported.clone());
    desk.boss("terms it.csv").await.succeeded();
    assert_eq!(desk.text("boss", "payroll staff").await, exported);
    desk.write("it.csv", exported.replace("dismissed,", "dismissed,5000"));
    desk.boss("terms it.csv --yes").await.failed(3, "does not work for this firm");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pay_file_is_held_against_the_salaries_and_the_days_that_were_paid() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    desk.write("ann.csv", format!("address,salary,bonus\n{ann},5000,10"));
    desk.write("bob.csv", format!("address,salary,gross,federal,net\n{bob},3000,3000,500,2500"));
    for line in [
        "pay ann.csv --period 2027-01 --yes",
        "pay pay.csv --period 2027-02",
        "pay bob.csv --period 2027-01",
        "pay pay.csv --period 2027-03 --dry-run",
        "pay ann.csv --period 2027-03 --off-cycle spot --dry-run",
        "pay ann.csv --period 2027-03 --hold --yes",
        &format!("salary {ann} 5600"),
    ] {
        desk.boss(line).await.succeeded();
    }
    desk.write("raised.csv", format!("address,salary,bonus\n{ann},5600,10"));
    desk.boss("pay raised.csv --period 2027-03 --yes").await.failed(3, "was paid a salary of $5,000.00");
    desk.boss("pay ann.csv --period 2027-03 --hold").await.succeeded();

    desk.boss("pay ann.csv --period 2027-04 --hold").await.failed(3, "Still no pay for 2027-03-01");

    // A run that is reversed fills no gap.
    desk.boss(&format!("reverse {ann} --period 2027-03")).await.succeeded();
    desk.boss("pay pay.csv --period 2027-04").await.failed(3, "ended on 2027-02-28");
}
