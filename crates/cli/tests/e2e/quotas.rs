//! A payroll on a network that has a registrar.

use std::sync::Arc;

use veilpay_chain::{Sender, Tag, Tx};
use veilpay_localnet::{Options, Registrar};
use veilpay_protocol::{Identity, abi::Executor};

use crate::support::{firm::TestFirm, network::TestNet};

/// An input, five multiplications and 21 additions.
const PAYMENT_MS: u64 = 280;
const QUOTA_MS: u64 = 100_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_pays_rightly_with_no_quota_and_then_out_of_its_employers() {
    let registrar = Arc::new(Identity::generate(&mut rand::thread_rng()));
    let net =
        TestNet::start(Options { registrar: Registrar::Account(registrar.address()), ..Options::small() })
            .await;
    net.fund(&[registrar.address()]).await.unwrap();
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;

    let (executor, sponsor) = (net.network().contracts.executor, firm.employer.firm().employer());
    let grant = Executor::setQuotaCall { sponsor, capacityMs: QUOTA_MS, refillMsPerSecond: 0 };
    let registrar = Sender::new(net.watcher(), registrar);
    registrar.send(Tx::call(executor, &grant)).await.unwrap().finalized().await.unwrap();
    firm.pay_and_check(2).await;

    // It pays for the first run too, unless that was recorded in time.
    let quota = net.rpc().call(executor, &Executor::quotaOfCall { sponsor }, Tag::Latest).await.unwrap();
    assert!(QUOTA_MS - quota.availableMs >= PAYMENT_MS * firm.people.len() as u64);
}
