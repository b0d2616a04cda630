//! A firm whose quota is too small.

use veilpay_localnet::Registrar;

use super::{Desk, assert_shows};
use crate::{registrar::AS_REGISTRAR, support::command::veilpay};

impl Desk {
    pub(super) async fn set_quota(&self, core_seconds: &str) {
        let line = format!("quota set {} --capacity {core_seconds} --refill 0", self.party("boss"));
        let line = format!("{line} {AS_REGISTRAR} --network network.toml");
        veilpay(self.net.plan().dir(), &line).await.succeeded();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_exceeds_the_quota_is_warned_of_and_then_done_in_full() {
    let desk = Desk::with(Registrar::OnRequest).await;
    let [ann, bob] = ["ann", "bob"].map(|name| desk.party(name));
    desk.write("staff.csv", format!("address,salary\n{ann},5000\n{bob},3000\n"));
    desk.write("pay.csv", format!("address,bonus\n{ann},100\n{bob},\n"));
    desk.boss("fund 100000").await.succeeded();

    desk.set_quota("0").await;
    let hired = desk.boss("hire staff.csv").await;
    assert!(hired.stderr.contains("This takes 0.3 core-seconds."), "{hired:?}");
    assert_eq!(hired.json()["now"], 2);

    desk.set_quota("0.4").await;
    let pay = "pay pay.csv --period 2027-01";
    assert_shows(&desk.boss(&format!("{pay} --check-quota")).await.json(), &[("/shortfall/cost_ms", "770")]);
    let paid = desk.boss(pay).await;
    assert!(paid.stderr.contains("Waiting will not make it fit"), "{paid:?}");
    assert_eq!(paid.json()["now"], 2, "checking paid nobody");
    for (worker, net) in [("ann", "3060.00"), ("bob", "1800.00")] {
        let payslip = desk.run(worker, "payslip").await.json();
        assert_shows(&payslip, &[("/amounts/net", net), ("/is_due", "false")]);
    }
    let again = desk.boss(pay).await;
    assert_eq!((again.code, again.stderr.as_str()), (0, ""), "nobody is left to pay, so there is no warning");

    let line =
        format!("quota set {} --capacity 0 --refill 0 {AS_REGISTRAR} --network network.toml", desk.payroll);
    let said = veilpay(desk.net.plan().dir(), &line).await.succeeded();
    assert!(said.contains(&format!("set the quota of {}", desk.party("boss"))), "{said}");
    assert!(!said.contains("has no quota"), "the firm still draws on its sponsor's: {said}");

    let parent = desk.party("parent");
    desk.net.fund(&[parent]).await.unwrap();
    desk.boss(&format!("sponsor {parent}")).await.succeeded();
    let network = desk.net.network_file();
    let quota = async |line: &str| {
        veilpay(desk.dir(), &format!("quota {line} --json --network {}", network.display())).await.json()
    };
    quota(&format!("sponsor {} --key parent", desk.payroll)).await;
    assert_eq!(quota(&format!("show {}", desk.payroll)).await["quota"]["sponsor"], format!("{parent:#x}"));
}
