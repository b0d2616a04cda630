//! Nothing is paid for good that an officer has held, called off or not seen.

use std::sync::Arc;

use veilpay_client::Client;
use veilpay_node::identity_file;
use veilpay_payroll::{Cents, Keys, Native, sheet::Layout};
use veilpay_payroll_client::{
    Employer, Error, Firm, Job, PayPeriod, Payday, Withdrawal,
    abi::Contract::{self, ContractErrors as Refusal},
};

use super::{Desk, assert_shows, figures::overtaken};
use crate::{employer::Office, support::network::PATIENCE};

impl Desk {
    pub(super) async fn client(&self) -> Employer<Native> {
        let keys = Keys {
            own: Arc::new(identity_file::read(&self.dir().join("boss")).unwrap()),
            wallet: None,
            payer: None,
        };
        let host = Native::new(Client::connect(self.net.network().clone()).await.unwrap(), keys, PATIENCE);
        Employer::new(Firm::open(host, self.payroll.parse().unwrap()).await.unwrap())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_release_or_its_own_file_ends_a_hold_and_either_officer_can_release() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    desk.write("ann.csv", format!("address,bonus\n{ann},100\n"));
    desk.write("bob.csv", format!("address,bonus\n{bob},15000\n"));
    for line in ["ann.csv", "bob.csv --hold", "ann.csv"] {
        desk.boss(&format!("pay {line} --period 2027-01 --yes")).await.succeeded();
    }
    // All that the firm's reader can do.
    assert!(matches!(desk.client().await.fund().await, Err(Error::Refused(Refusal::RunHeld(_)))));
    desk.boss(&format!("reverse {bob}")).await.succeeded();

    desk.appoint_cfo().await;
    desk.both("pay bob.csv --period 2027-02 --hold --yes").await;
    desk.boss("pay ann.csv --period 2027-02 --yes --proposal job.json").await.failed(3, "other payments for");
    desk.run("cfo", "payroll release").await.succeeded();
    assert_shows(&desk.boss("register").await.json(), &[("/0/gross", "18000.00"), ("/0/status", "paid")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unfinished_withdrawal_is_shown_and_can_always_be_called_off() {
    let (desk, _) = Desk::backed().await;
    let [ann, to] = ["ann", "wrong"].map(|name| desk.party(name));
    for line in ["fund 10000", "hire staff.csv"] {
        desk.boss(line).await.succeeded();
    }
    let withdrawal =
        Withdrawal { amount: Cents(300_000).into(), to, reference: "slip".into(), replaces: None };
    desk.client().await.apply(&Job::Withdraw(withdrawal), |_| ()).await.unwrap();
    desk.boss("fund 100").await.succeeded();
    assert_shows(
        &desk.boss("treasury").await.json(),
        &[("/treasury", "7100.00"), ("/withdrawing", "3000.00")],
    );

    desk.write("spot.csv", format!("address,bonus\n{ann},100\n"));
    desk.boss("pay spot.csv --period 2027-01 --off-cycle spot --hold").await.succeeded();
    desk.boss("withdraw 0").await.succeeded();
    // A run whose only payment is reversed holds nothing up.
    desk.boss(&format!("reverse {ann}")).await.succeeded();
    desk.boss("withdraw 100 --reference out").await.succeeded();
    assert_eq!(desk.treasury().await, "10000.00");
    assert_eq!(desk.tokens("wrong").await["balance"], "0.00");

    desk.appoint_cfo().await;
    desk.run("boss", &format!("token deposit 50 --to {} --reference gift", desk.payroll)).await.succeeded();
    desk.boss("withdraw 9001 --reference more").await.failed(3, "nothing was sent");
    assert_eq!(desk.treasury().await, "10000.00");
    for (party, when) in [("boss", "now"), ("cfo", "before")] {
        assert_eq!(desk.run(party, "payroll fund 500 --reference may").await.json()["when"], when);
    }

    let withdraw = format!("payroll withdraw 700 --to {to} --reference approved --proposal job.json");
    desk.run("boss", &withdraw).await.failed(5, "waits for");
    desk.run("cfo", &withdraw).await.succeeded();
    let office = Office::from(desk);
    let cancel = office.run("cfo", "payroll cancel job.json");
    assert_ne!(overtaken::<Contract::requestFundingCall>(&office, "boss", &withdraw, cancel).await.code, 0);
    office.run("boss", &withdraw).await.failed(4, "cancelled");
    office.run("cfo", &withdraw).await.failed(4, "cancelled");
    office.run("boss", "payroll release").await.succeeded();
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "10550.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_another_clerk_overtakes_says_what_is_true() {
    let (desk, [ann, bob]) = Desk::quick_and_staffed().await;
    desk.write("other.csv", format!("address,bonus\n{ann},900\n{bob},900\n"));
    let office = Office::from(desk);
    let boss = async |line: &str| office.run("boss", &format!("payroll {line}")).await;
    let correct = async {
        boss(&format!("reverse {ann}")).await.succeeded();
        boss("release").await
    };
    let pay = "payroll pay pay.csv --period";
    overtaken::<Contract::finalizeFundingCall>(&office, "boss", &format!("{pay} 2027-01"), correct)
        .await
        .failed(4, "had its payment reversed");

    let other = boss("pay other.csv --period 2027-02 --hold");
    let statements = overtaken::<Contract::membersCall>(&office, "boss", "payroll statements", other).await;
    assert!(statements.stderr.contains("payments that are due"), "{statements:?}");

    let reverse = format!("reverse {bob}");
    overtaken::<Contract::executeCall>(&office, "boss", &format!("payroll {reverse}"), boss(&reverse))
        .await
        .succeeded();

    for (own, others, code) in [(5100, 5100, 0), (5200, 5300, 4)] {
        let [own, others] = [own, others].map(|it| format!("payroll salary {ann} {it}"));
        let ran =
            overtaken::<Contract::executeCall>(&office, "boss", &own, office.run("boss", &others)).await;
        assert_eq!(ran.code, code, "{ran:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_with_nothing_left_to_send_is_still_held_against_what_was_paid() {
    let (desk, [ann, _]) = Desk::quick_and_staffed().await;
    desk.boss("pay pay.csv --period 2027-01 --hold").await.succeeded();
    let job = |bonus| {
        let rows =
            Layout::default().payments(format!("address,bonus\n{ann},{bonus}\n").as_bytes()).unwrap().rows;
        let period = PayPeriod { dates: "2027-01".parse().unwrap(), off_cycle: None };
        Job::Pay(Payday { period, pay_date: None, label: 0, is_held: false, rows })
    };
    // As if the other file had landed between this one's check and its steps.
    let client = desk.client().await;
    let nothing = client.prepare(&job(100), 60).await.unwrap();
    assert!(matches!(client.send(&job(900), &nothing, |_| ()).await, Err(Error::Lines(_))));
}
