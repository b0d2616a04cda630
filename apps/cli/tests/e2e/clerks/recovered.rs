//! Payslips that went to a key which is lost.

use alloy_primitives::{Address, hex};
use veilpay_chain::{Sender, Tx};
use veilpay_node::identity_file;
use veilpay_payroll_client::abi::Contract;

use super::{Desk, figures::overtaken};
use crate::employer::Office;

impl Desk {
    /// It answers every call with ERC-1271's yes, and so has any number of signers.
    async fn wallet_of_anyone(&self) -> Address {
        let code = hex!("6d631626ba7e60e01b5f5260205ff35f52600e6012f3");
        let boss =
            Sender::new(self.net.watcher(), identity_file::read(&self.dir().join("boss")).unwrap().into());
        let creation = boss.send(Tx::create(code.to_vec())).await.unwrap();
        boss.address().create(creation.finalized().await.unwrap().nonce)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payslip_of_a_former_key_has_its_year_to_date_in_whatever_order() {
    let (desk, [ann, _]) = Desk::quick_and_staffed().await;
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
        let payslip = async |month| desk.run(key, &format!("payslip --period 2027-{month}")).await.figures();
        [payslip("02").await, payslip("04").await]
    };
    let before = payslips("ann").await;
    assert_eq!(before[0]["year_to_date"]["gross"], "10030.00");
    desk.run("ann", &format!("recovery set {spare}")).await.succeeded();
    desk.run("spare", &format!("recovery use {ann}")).await.succeeded();
    assert_eq!(payslips("spare").await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_opens_two_old_payslips_at_once_and_its_next_signer_draws_no_reference_again() {
    let (desk, [ann, _]) = Desk::quick_and_staffed().await;
    let wallet = desk.wallet_of_anyone().await;
    desk.net.fund(&[ann, desk.party("first"), desk.party("second")]).await.unwrap();
    for month in [1, 2] {
        desk.boss(&format!("pay pay.csv --period 2027-0{month} --yes")).await.succeeded();
    }
    desk.run("ann", &format!("recovery set {wallet}")).await.succeeded();
    desk.run("first", &format!("recovery use {ann} --wallet {wallet}")).await.succeeded();

    let (office, line) = (Office::from(desk), |words| format!("{words} --wallet {wallet}"));
    let [january, february, rent] =
        ["payslip --period 2027-01", "payslip --period 2027-02", "advance 100 --reference rent"].map(line);
    let meanwhile = office.run("first", &february);
    overtaken::<Contract::reissueCall>(&office, "first", &january, meanwhile).await.succeeded();
    for (signer, when) in [("first", "now"), ("second", "before")] {
        assert_eq!(office.run(signer, &rent).await.json()["when"], when);
    }
}
