//! Addresses in small letters, where no checksum shows a wrong character.

use veilpay_protocol::Address;

use super::Desk;

fn mistyped(address: Address) -> String {
    format!("{:#x}", address ^ Address::with_last_byte(1))
}

#[tokio::test(flavor = "multi_thread")]
async fn one_wrong_character_in_an_address_loses_no_money() {
    let (desk, _) = Desk::backed().await;
    let typed = mistyped(desk.party("cy"));
    desk.write("cy.csv", format!("address,salary\n{typed},4000\n"));
    desk.write("cys-pay.csv", format!("address,bonus\n{typed},0\n"));
    for line in ["fund 15000", "hire cy.csv --accept no-checksum", "pay cys-pay.csv --period 2027-01"] {
        desk.boss(line).await.succeeded();
    }
    // Cy has no gas, so the relayer sends all of this.
    desk.run("cy", "payslip")
        .await
        .failed(4, &format!("veilpay recovery use {}", typed.parse::<Address>().unwrap()));
    desk.run("cy", &format!("recovery use {typed}")).await.succeeded();
    desk.run("cy", "token withdraw 2400 --reference all").await.succeeded();
    assert_eq!(desk.tokens("cy").await["plain"], "2400.00");
    assert_eq!(desk.run("cy", "payslip").await.json()["amounts"]["net"], "2400.00");

    let (court, boss) = (desk.party("court"), desk.party("boss"));
    let (typed, typed_firm) = (mistyped(court), mistyped(desk.payroll.parse().unwrap()));
    // As a clerk gives it again after comparing it badly.
    let compared: Address = typed.parse().unwrap();
    desk.net.fund(&[court]).await.unwrap();
    for line in [
        &format!("payroll payees --state-to {compared}"),
        "payroll hire staff.csv",
        "payroll pay pay.csv --period 2027-01",
        &format!("payroll withdraw 1 --reference a --to {compared}"),
        "token deposit 20 --reference b",
        &format!("token send 20 --reference c --to {compared}"),
        &format!("token deposit 300 --reference d --to {}", typed_firm.parse::<Address>().unwrap()),
    ] {
        desk.run("boss", line).await.succeeded();
    }
    let send = |reference| format!("token send 20 --reference {reference} --to {typed}");
    desk.run("boss", &send("new")).await.failed(3, "has no checksum");
    assert_eq!(desk.run("boss", &send("c")).await.json()["done_before"], true);
    desk.run("boss", &format!("token claim {typed}")).await.failed(3, "wrong characters");
    for has_any in [true, false] {
        assert_eq!(desk.run("court", &format!("token claim {typed}")).await.json()["claimed"], has_any);
    }
    assert_eq!(desk.tokens("court").await["balance"], "426.00");
    let for_firm = format!("token claim {typed_firm} --to {}", desk.payroll);
    assert_eq!(desk.run("boss", &for_firm).await.json()["claimed"], true);

    let withdraw = |to: String| format!("token withdraw 5 --reference e --to {to}");
    desk.run("court", &withdraw(mistyped(boss))).await.failed(3, "has no checksum");
    desk.run("court", &withdraw(format!("{boss:#x}"))).await.succeeded();
}
