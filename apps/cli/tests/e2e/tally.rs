//! An application that is not payroll, from encrypted inputs to a sum that its contract has checked.

use std::sync::Arc;

use alloy_primitives::{B256, I256, hex};
use alloy_sol_types::{SolConstructor, sol};
use veilpay_chain::{SendError, Sender, Tag, Tx};
use veilpay_client::{AppCode, Client, Error};
use veilpay_localnet::Options;
use veilpay_protocol::{Handle, Identity};

use crate::support::network::TestNet;

sol!(Tally, "../../contracts/artifacts/Tally.abi.json");

#[tokio::test(flavor = "multi_thread")]
async fn a_tally_publishes_its_sum_and_none_of_its_parts() {
    let net = TestNet::start(Options::small()).await;
    let client = Client::connect(net.network().clone()).await.unwrap();
    let members = [1, 2, 3].map(|byte| Arc::new(Identity::from_secret(&[byte; 32]).unwrap()));
    let addresses: Vec<_> = members.iter().map(|member| member.address()).collect();
    net.fund(&addresses).await.unwrap();

    let code = AppCode::new(hex::decode(include_str!("../../../../contracts/artifacts/Tally.bin")).unwrap());
    let (contracts, creator) = (&net.network().contracts, net.funder().address());
    let decryption = contracts.decryption;
    let arguments = Tally::constructorCall { decryption, members_: addresses, deadline_: u64::MAX };
    let (tally, create) = code.create(contracts, creator, arguments.abi_encode(), B256::ZERO);
    assert!(matches!(client.verify_app(tally, &code).await, Err(Error::UnverifiedApp(_))));
    net.funder().send(create).await.unwrap().included().await.unwrap();
    let app = client.verify_app(tally, &code).await.unwrap();
    assert_eq!(app.creator(), creator);

    // In a tally of the first release, an input of another width would count as zero, and use up the member's only
    // contribution. This one reverts.
    let old = hex::decode(include_str!("../../../../contracts/released/b170554/Tally.bin")).unwrap();
    let (old, create) = AppCode::new(old).create(contracts, creator, arguments.abi_encode(), B256::ZERO);
    net.funder().send(create).await.unwrap().included().await.unwrap();
    let first = Sender::new(net.watcher(), members[0].clone());
    for (tally, limbs) in [tally, old].into_iter().flat_map(|tally| [1, 3, 8].map(|limbs| (tally, limbs))) {
        let input = client.encrypt(100, limbs, tally, first.address()).await.unwrap().bytes;
        let contribute = Tx::call(tally, &Tally::contributeCall { input });
        for tx in [contribute.clone(), contribute.gas(1_000_000)] {
            let refusal = first.send(tx).await.err();
            assert!(matches!(refusal, Some(SendError::WrongWidth { made, taken: 4 }) if made == limbs));
        }
    }

    for (member, amount) in members.iter().zip([u32::MAX.into(), 0, 1_234]) {
        let input = client.encrypt(amount, 4, tally, member.address()).await.unwrap();
        let contribute = Tx::call(tally, &Tally::contributeCall { input: input.bytes });
        Sender::new(net.watcher(), member.clone()).send(contribute).await.unwrap().included().await.unwrap();
        assert!(matches!(client.decrypt_public(&[input.handle]).await, Err(Error::Denied)));
    }

    let transact = async |tx| net.funder().send(tx).await.unwrap().included().await.unwrap();
    transact(Tx::call(tally, &Tally::closeCall {})).await;
    let sealed = net.rpc().call(tally, &Tally::sealedTotalCall {}, Tag::Latest).await.unwrap();
    let foreign = client.encrypt(1, 4, creator, creator).await.unwrap().handle;
    assert!(matches!(client.verify_holding(&app, foreign).await, Err(Error::ForeignHandle { .. })));
    let mut attested = client.decrypt_public(&[Handle(sealed)]).await.unwrap();
    let total_ = I256::try_from(attested.decrypted.values[0].value).unwrap();
    transact(Tx::call(tally, &Tally::revealCall { total_, signatures: attested.signatures.remove(0) })).await;

    let total = net.rpc().call(tally, &Tally::totalCall {}, Tag::Latest).await.unwrap();
    assert_eq!(total.as_i64(), i64::from(u32::MAX) + 1_234);
}
