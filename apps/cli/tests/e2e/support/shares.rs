//! Asks a key node for its share as a gateway does, with no gateway or client library between.

use std::time::Duration;

use alloy_primitives::bytes::Bytes;
use veilpay_adversary::{Evidence, id_of};
use veilpay_cipher::{Combiner, Plaintext, SessionKey, Share, Subject};
use veilpay_node::Peer;
use veilpay_protocol::permit::SignedAnswerKey;
use veilpay_protocol::shares::{AskShares, Refused, ShareAsk, Shares, Warrant};
use veilpay_protocol::{Class, Handle, Network};

/// Only a bound on a hang.
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, PartialEq)]
pub struct Answer {
    pub key: SignedAnswerKey,
    pub sealed: Bytes,
    /// The block that the key node held final.
    pub finalized: u64,
}

/// With the true ciphertexts, and a quorum's votes on them. So only its warrant can get it refused.
pub async fn true_ask(network: &Network, warrant: Warrant) -> ShareAsk {
    let values = tokio::time::timeout(PATIENCE, Evidence::start(network).values(warrant.handles())).await;
    ShareAsk { values: values.expect("a quorum votes"), warrant }
}

/// What a key node says in the end to one ask, which `block` is said to allow. One that is down, has not reached that
/// block or lacks its ledger has said nothing, and is asked again.
pub async fn outcome(key_node: &Peer, class: Class, block: u64, ask: &ShareAsk) -> Result<Answer, Refused> {
    let batch = AskShares::new(class, block, [ask.clone()]);
    let persist = async {
        loop {
            if let Ok(Shares { key, finalized, mut answers, .. }) = key_node.call(&batch, PATIENCE).await
                && !matches!(answers[..], [Err(Refused::NotFinal | Refused::Unavailable)])
            {
                return answers.remove(0).map(|sealed| Answer { key, sealed, finalized });
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(PATIENCE, persist).await.expect("a key node settles every ask")
}

/// Unseals the answers of the first key nodes, whose keys must be their own, and combines them. `None` if one does not open.
pub fn open(
    network: &Network,
    combiner: &Combiner,
    key: &SessionKey,
    ask: &ShareAsk,
    answers: &[Answer],
) -> Option<Vec<Plaintext>> {
    let (id, fold) = (id_of(&ask.warrant, network), ask.warrant.fold());
    let subject =
        |(&handle, bytes): (&Handle, &Bytes)| Subject::new(handle.0.0, bytes, fold.limbs_of(handle)).unwrap();
    let subjects: Vec<_> = ask.warrant.handles().iter().zip(&ask.values.ciphertexts).map(subject).collect();
    let unseal = |(seat, answer): (u8, &Answer)| {
        assert!(answer.key.is_of(network, seat));
        let channel = key.channels(&[answer.key.key.0]).remove(0).unwrap();
        combiner.unseal(&channel, &id, &subjects, seat, &answer.sealed)
    };
    let shares: Vec<Share> = (0..).zip(answers).map(unseal).collect::<Option<_>>()?;
    Some(combiner.combine(&id, &subjects, &shares).unwrap())
}
