//! A revocation says truly whether it took anything back.

use crate::employer::Office;

#[tokio::test(flavor = "multi_thread")]
async fn a_mistyped_revocation_fails_and_names_who_may_still_read() {
    let office = Office::old_with_staff(1).await;
    office.as_released("boss", "payroll fund 100000").await;
    office.as_released("boss", "payroll pay all.csv --run 1 --period 2027-01").await;
    let [auditor, taxman] = ["auditor", "taxman"].map(|name| office.party(name));
    office.run("boss", &format!("payroll grant-auditor {auditor} --run 1")).await.succeeded();
    office.run("boss", &format!("payroll grant-tax {taxman} all.csv")).await.succeeded();
    for meant in [auditor, taxman] {
        let mut typed = meant;
        typed[9] ^= 0x11;
        let ran = office.run("boss", &format!("payroll revoke {typed}")).await;
        ran.failed(1, &format!("{meant}, which may still read"));
    }
    for told in [format!("{auditor} may no longer read"), format!("{taxman} may still read")] {
        let ran = office.run("boss", &format!("payroll revoke {auditor}")).await;
        assert!(ran.json().to_string().contains(&told));
    }
}
