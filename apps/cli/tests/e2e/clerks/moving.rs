//! Moving a firm that the first release made. testing/frozen/README.md tells its story.

use super::assert_shows;
use crate::{frozen::Thawed, support::command::veilpay};

const OLD: &str = "0x06f99b7f65a9b21908ec3c6b24d381c7bf742070";
const UNFINISHED: &str = "0x432b75b1f4418603659bf3e56660a97f2885b503";
const ANN: &str = "0xd5442458078fa81299b248626fb625b9003f5c3c";

#[tokio::test(flavor = "multi_thread")]
async fn an_old_firm_moves_once_its_debts_are_repaid_and_no_day_is_paid_in_both() {
    let thawed = Thawed::unpack("three-ledgers");
    thawed.up("").await;
    let run = async |party: &str, firm: &str, line: &str| {
        veilpay(thawed.dir(), &format!("{line} --payroll {firm} --key {party}.key --json")).await
    };
    run("baker", UNFINISHED, "payroll move --paid-until 2025-02-28")
        .await
        .failed(3, "has paid only 1 of its 3");
    run("boss", OLD, "payroll register").await.failed(3, "payroll move");
    run("boss", OLD, "payroll move --paid-until 2025-02-27").await.failed(3, "up to 2025-02-28");
    run("boss", OLD, "payroll move --paid-until 2025-02-28 --name Acme")
        .await
        .failed(4, "2 of the staff owe");
    run("ann", OLD, "advance 1").await.failed(4, "nothing can be drawn");
    run("boss", OLD, "payroll pay boss-run-5.csv --run 5 --period 2025-03").await.succeeded();

    let moved = run("boss", OLD, "payroll move --paid-until 2025-03-31").await.json();
    assert_shows(
        &moved,
        &[("/year", "2025"), ("/state", "4.95"), ("/moved_from", OLD), ("/is_moving", "false")],
    );
    assert_eq!(run("boss", OLD, "payroll move --paid-until 2025-03-31").await.json(), moved);
    let new = moved["payroll"].as_str().unwrap();
    run("boss", OLD, "payroll pay boss-run-5.csv --run 6 --period 2025-04 --yes")
        .await
        .failed(3, "does not work");
    run("boss", new, "payroll pay boss-run-5.csv --period 2025-03 --yes").await.failed(4, "before it moved");
    assert_eq!(run("boss", new, "payroll treasury").await.json()["treasury"], "144279.85");
    assert_eq!(run("ann", new, "payslip").await.json()["amounts"]["repaid"], "300.00");
    assert_eq!(run("ann", new, "advance").await.json()["headroom"], "500.00");

    assert_eq!(run("boss", new, "payroll pay boss-run-5.csv --period 2025-04").await.json()["now"], 3);
    let year = [
        ("/names/firm", "Acme"),
        ("/amounts/net", "2597.70"),
        ("/year_to_date/gross", "16840.33"),
        ("/year_to_date/repaid", "300.00"),
        ("/year_to_date/net", "10115.744105"),
    ];
    assert_shows(&run("ann", new, "payslip").await.json(), &year);
    let statements = run("boss", new, "payroll statements").await.json();
    assert_shows(
        &statements,
        &[
            ("/0/gross", "16840.33"),
            ("/0/federal", "4041.6792"),
            ("/0/net", "10415.744105"),
            ("/3/gross", "2750.55"),
        ],
    );
    let taxman = veilpay(thawed.dir(), "keygen taxman.key --address").await.succeeded();
    run("boss", new, &format!("payroll grant-tax {taxman} boss-staff.csv")).await.succeeded();
    let taxes = format!("payroll taxes {ANN}");
    assert_shows(
        &run("taxman", new, &taxes).await.json(),
        &[("/gross", "16840.33"), ("/outdated_by_run", "null")],
    );
    run("boss", new, &format!("payroll revoke {taxman}")).await.succeeded();
    for firm in [OLD, new] {
        run("taxman", firm, &taxes).await.failed(4, "has not granted");
    }
}
