//! One key that signs for several contract wallets.

use alloy_primitives::Bytes;
use alloy_sol_types::SolCall;
use veilpay_chain::{Sender, Tx};
use veilpay_node::identity_file;
use veilpay_payroll::{Keys, Native};
use veilpay_payroll_client::{Employer, Firm, Holder, Host, Worker};
use veilpay_protocol::Address;

use super::{Desk, lost_signers::recoverCall};
use crate::support::{command::Ran, network::PATIENCE};

impl Desk {
    async fn as_wallet(&self, wallet: Address, line: &str) -> Ran {
        self.run("boss", &format!("{line} --wallet {wallet}")).await
    }

    async fn signer_of(&self, wallet: Address) -> (Native, Firm<Native>) {
        let own = identity_file::read(&self.dir().join("boss")).unwrap().into();
        let client = veilpay_client::Client::connect(self.net.network().clone()).await.unwrap();
        let host = Native::new(client, Keys { own, wallet: Some(wallet), payer: None }, PATIENCE);
        (host.clone(), Firm::open(host, self.payroll.parse().unwrap()).await.unwrap())
    }

    /// Makes a firm for `wallet`, with the reader that 0.2.0 derived, and withdraws from it.
    async fn found_as_in_0_2_0(&mut self, token: Address, wallet: Address, dollars: u64) {
        self.payroll = self.create(&format!("--token {token} --reference {dollars}")).await;
        self.boss("fund 5000").await.succeeded();
        let (host, firm) = self.signer_of(wallet).await;
        let [_, reader] = host.readers();
        let message = Employer::new(firm).consent(wallet, None, Some(reader)).await.unwrap();
        let signature = host.sign(wallet, &message).await.unwrap();
        let consent = Bytes::from([wallet.as_slice(), reader.as_slice(), &signature].concat());
        self.boss(&format!("officers --employer {wallet} --consent {consent}")).await.succeeded();
        self.as_wallet(wallet, &format!("payroll withdraw {dollars} --reference old")).await.succeeded();
    }

    async fn balance_of(&self, wallet: Address, options: &str) -> serde_json::Value {
        self.as_wallet(wallet, &format!("token balance {options}")).await.json()["balance"].clone()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_wallet_has_its_own_tokens_and_those_that_0_2_0_mixed_stay_in_reach() {
    let (mut desk, token) = Desk::backed().await;
    let (first, second) = (desk.wallet_of("boss").await, desk.wallet_of("boss").await);
    desk.found_as_in_0_2_0(token, first, 800).await;
    assert_eq!(desk.balance_of(first, "").await, "800.00");
    desk.found_as_in_0_2_0(token, second, 50).await;
    desk.as_wallet(second, "token withdraw 850 --reference all").await.failed(4, "another wallet");

    let officers = format!("--employer {second}");
    let consent = desk.consent("boss", &format!("{officers} --wallet {second}")).await;
    desk.as_wallet(second, &format!("payroll officers {officers} {consent}")).await.succeeded();
    desk.as_wallet(second, "payroll withdraw 7 --reference new").await.succeeded();
    assert_eq!(desk.balance_of(second, "").await, "7.00");
    assert_eq!(desk.balance_of(second, "--shared-key").await, "850.00");

    // Both work for that firm. The first is read by the key that its page would derive.
    desk.write("staff.csv", format!("address,salary\n{first},1000\n{second},1000\n"));
    desk.write("pay.csv", format!("address,bonus\n{first},\n"));
    desk.as_wallet(second, "payroll hire staff.csv --yes").await.succeeded();
    assert_eq!(desk.balance_of(second, "").await, "7.00");
    let (host, firm) = desk.signer_of(first).await;
    let worker = Worker::open(firm, first).await.unwrap();
    worker.set_keys(host.reader(), None).await.unwrap();
    desk.as_wallet(second, "payroll pay pay.csv --period 2027-01 --yes").await.succeeded();
    assert_eq!(desk.as_wallet(first, "payslip").await.json()["amounts"]["net"], "600.00");
    desk.party("cosigner");
    desk.run("cosigner", &format!("payslip --wallet {first}")).await.failed(4, "gets its pay");
    assert_eq!(worker.recipient().await.unwrap(), host.reader());
    desk.as_wallet(first, "collect").await.succeeded();
    assert_eq!(worker.holder().await.unwrap(), Some(Holder::Wallet));
    assert_eq!(desk.balance_of(first, "").await, "600.00");

    // They follow that wallet to its next signer's reader, and stay the wallet's.
    let guardian = identity_file::read(&desk.dir().join("boss")).unwrap().into();
    let call = Tx::raw(first, recoverCall { owner: desk.party("cosigner") }.abi_encode());
    Sender::new(desk.net.watcher(), guardian).send(call).await.unwrap().finalized().await.unwrap();
    desk.run("cosigner", &format!("recovery use {first} --wallet {first} --payer boss")).await.succeeded();
    assert_eq!(worker.holder().await.unwrap(), Some(Holder::Wallet));
    assert_eq!(
        desk.run("cosigner", &format!("token balance --wallet {first}")).await.json()["balance"],
        "600.00"
    );
}
