//! One key that signs for several contract wallets.

use alloy_sol_types::SolCall;
use veilpay_chain::{Sender, Tx};
use veilpay_node::identity_file;
use veilpay_protocol::Address;

use super::{Desk, lost_signers::recoverCall};
use crate::support::command::Ran;

impl Desk {
    async fn as_wallet(&self, wallet: Address, line: &str) -> Ran {
        self.run("boss", &format!("{line} --wallet {wallet}")).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_wallet_holds_its_own_tokens_and_its_next_signer_reads_and_spends_them_without_gas() {
    let (desk, _) = Desk::backed().await;
    let (employer, worker) = (desk.wallet_of("boss").await, desk.wallet_of("boss").await);
    desk.write("staff.csv", format!("address,salary\n{worker},1000\n"));
    desk.write("pay.csv", format!("address,bonus\n{worker},\n"));
    desk.boss("fund 5000").await.succeeded();
    desk.boss("hire staff.csv --yes").await.succeeded();
    let consent = desk.consent("boss", &format!("--employer {employer} --wallet {employer}")).await;
    desk.boss(&format!("officers --employer {employer} {consent}")).await.succeeded();
    desk.as_wallet(employer, "payroll withdraw 7 --reference profit").await.succeeded();
    let (desk, bob) = (&desk, desk.party("bob"));
    let pay = async |month| {
        desk.as_wallet(employer, &format!("payroll pay pay.csv --period 2027-0{month} --yes"))
            .await
            .succeeded();
    };
    pay(1).await;
    let rent = format!("token send 100 --to {bob} --reference rent");
    desk.as_wallet(worker, &rent).await.succeeded();
    pay(2).await;
    desk.as_wallet(worker, "collect").await.succeeded();
    pay(3).await;
    // With what was withheld for no other payee.
    assert_eq!(desk.as_wallet(employer, "token balance").await.json()["balance"], "607.00");
    assert_eq!(desk.tokens("boss").await["balance"], "0.00");

    let guardian = identity_file::read(&desk.dir().join("boss")).unwrap().into();
    let call = Tx::raw(worker, recoverCall { owner: desk.party("next") }.abi_encode());
    Sender::new(desk.net.watcher(), guardian).send(call).await.unwrap().finalized().await.unwrap();
    desk.as_wallet(worker, "token withdraw 1 --reference theft").await.failed(4, "sign");
    let next = async |line: &str| desk.run("next", &format!("{line} --wallet {worker}")).await.json();
    let found = next("token balance").await;
    assert_eq!([&found["balance"], &found["uncollected"]], ["1100.00", "600.00"]);
    assert_eq!(next("payslip --period 2027-01").await["amounts"]["net"], "600.00");
    assert_eq!(next(&rent).await["done_before"], true);
    next("token withdraw 1700 --reference all").await;
    assert_eq!(next("token balance").await["plain"], "1700.00");
}
