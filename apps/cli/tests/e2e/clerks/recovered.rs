//! Payslips that went to a key which is lost.

use super::Desk;

#[tokio::test(flavor = "multi_thread")]
async fn a_payslip_of_a_former_key_has_its_year_to_date_in_whatever_order() {
    let (desk, [ann, _]) = Desk::staffed().await;
    let spare = desk.party("spare");
    desk.net.fund(&[ann, spare]).await.unwrap();
    for month in 1..=6 {
        desk.write("pay.csv", format!("address,bonus\n{ann},{month}0\n"));
        let pay = format!("pay pay.csv --period 2027-0{month} --yes");
        if month == 2 {
            desk.boss(&format!("{pay} --hold")).await.succeeded();
            desk.boss(&format!("reverse {ann}")).await.succeeded();
        }
        desk.boss(&pay).await.succeeded();
    }
    // The first is nearer to the year's start, and the second to its end.
    let payslips = async |key| {
        let payslip = async |month| desk.run(key, &format!("payslip --period 2027-{month}")).await.json();
        [payslip("02").await, payslip("04").await]
    };
    let before = payslips("ann").await;
    assert_eq!(before[0]["year_to_date"]["gross"], "10030.00");
    desk.run("ann", &format!("recovery set {spare}")).await.succeeded();
    desk.run("spare", &format!("recovery use {ann}")).await.succeeded();
    assert_eq!(payslips("spare").await, before);
}
