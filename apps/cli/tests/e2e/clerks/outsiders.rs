//! Auditors and tax authorities.

use super::{Desk, assert_shows};

#[tokio::test(flavor = "multi_thread")]
async fn an_outsider_reads_what_it_was_granted_until_that_is_revoked() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    let [auditor, taxman] = ["auditor", "taxman"].map(|name| desk.party(name));
    desk.write("ann.csv", format!("address,bonus\n{ann},100\n"));
    desk.boss("pay ann.csv --period 2027-01 --yes").await.succeeded();
    assert_eq!(desk.boss("totals").await.json()["workers_unpaid"], 1);
    for party in ["auditor", "ann"] {
        desk.run(party, "payroll totals").await.failed(4, "has not granted");
        desk.run(party, "payroll register").await.failed(4, "the employer is");
    }
    desk.boss(&format!("grant-auditor {bob} --period 2027-01")).await.failed(4, "belongs to the firm");
    desk.boss(&format!("grant-tax {taxman} staff.csv")).await.failed(4, "no such payment");
    desk.boss(&format!("grant-auditor {auditor} --period 2027-01")).await.succeeded();
    desk.boss(&format!("grant-tax {taxman} ann.csv")).await.succeeded();

    let (totals, taxes) = (|| desk.run("auditor", "payroll totals"), format!("payroll taxes {ann}"));
    assert_shows(
        &totals().await.json(),
        &[("/amounts/net", "3060.00"), ("/treasury", "94900.00"), ("/is_outdated", "false")],
    );
    assert_shows(
        &desk.run("taxman", &taxes).await.json(),
        &[("/federal", "1020.00"), ("/outdated_by_run", "null")],
    );
    desk.run("taxman", &format!("payroll taxes {bob}")).await.failed(4, "has not granted");
    desk.run("auditor", &taxes).await.failed(4, "has not granted");

    desk.boss("pay pay.csv --period 2027-01").await.succeeded();
    assert_shows(
        &totals().await.json(),
        &[("/amounts/net", "3060.00"), ("/is_outdated", "true"), ("/workers_paid_since", "1")],
    );
    desk.boss("pay pay.csv --period 2027-02 --run 9").await.succeeded();
    assert_shows(
        &desk.run("taxman", &taxes).await.json(),
        &[("/gross", "5100.00"), ("/outdated_by_run", "9")],
    );

    let mut slip = auditor;
    slip[3] ^= 1;
    desk.boss(&format!("revoke {slip}")).await.failed(1, &format!("Did you mean {auditor}"));
    for outsider in [auditor, taxman] {
        desk.boss(&format!("revoke {outsider}")).await.succeeded();
    }
    desk.run("auditor", "payroll totals --period 2027-01").await.failed(4, "has not granted");
    desk.run("taxman", &taxes).await.failed(4, "has not granted");

    // The pages give the sample's keys to every visitor.
    let key = std::fs::read_to_string(desk.dir().join("auditor")).unwrap();
    let account = serde_json::json!({ "name": "", "key": key.trim() });
    let sample =
        serde_json::json!({ "payroll": ann, "employer": account, "auditor": account, "workers": [] });
    let folder = desk.net.plan().dir().join("sample");
    std::fs::create_dir(&folder)
        .and_then(|()| std::fs::write(folder.join("accounts.json"), sample.to_string()))
        .unwrap();
    desk.boss(&format!("grant-auditor {auditor} --run 9")).await.failed(3, "keys are public");
    desk.boss(&format!("grant-tax {auditor} ann.csv")).await.failed(3, "keys are public");
}
