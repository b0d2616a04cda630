//! Public decryption: plaintext with signatures that a contract can check.

use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, FixedBytes, I256, b256};
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use serde_json::json;
use tokio::time::{Instant, sleep_until, timeout_at};
use veilpay_chain::{Tag, until_found};
use veilpay_protocol::gateway::{ClaimCall, ClaimReply, ProblemKind};
use veilpay_protocol::{Handle, Network, RequestId, Signature, Verifier, plaintext_hash};

use crate::decrypt::deadline_in;
use crate::gateways::Blame;
use crate::hedge::Hedge;
use crate::{Client, Decrypt, Decrypted, Error, Opened, Waiting};

/// Where `Veil.connect` keeps an app's Decryption contract.
const DECRYPTION_SLOT: B256 = b256!("0xd12d21f272d96a9b9560aa2a40f6688390dac7ec773071b5767dc84b3021a501");

/// Public values, with the signatures that a contract checks them by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attested {
    /// The values.
    pub decrypted: Decrypted,
    /// For each handle, what `checkSignatures` takes. They have been checked.
    pub signatures: Vec<Bytes>,
}

/// A public decryption that has not been sent yet. Await it.
#[must_use = "nothing is sent until this is awaited"]
pub struct DecryptPublic {
    decrypt: Decrypt,
    app: Option<Address>,
}

impl Client {
    /// Decrypts handles that a contract has made publicly decryptable. Any others are [`Error::Denied`].
    ///
    /// Ask for one at a time. Gateways serve several in one request only as best effort.
    pub fn decrypt_public(&self, handles: &[Handle]) -> DecryptPublic {
        DecryptPublic { decrypt: self.decrypt_as_anyone(handles), app: None }
    }
}

impl DecryptPublic {
    /// The id by which gateways, key nodes and the ledger know the request.
    pub fn id(&self) -> RequestId {
        self.decrypt.id()
    }

    /// See [`Decrypt::request`].
    pub fn request(&self) -> &veilpay_protocol::SignedRequest {
        self.decrypt.request()
    }

    /// Names the contract that will check the signatures. One of the first release takes other ones than later apps do.
    pub fn for_app(self, app: Address) -> Self {
        Self { app: Some(app), ..self }
    }

    /// See [`Decrypt::timeout`].
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { decrypt: self.decrypt.timeout(timeout), ..self }
    }

    /// See [`Decrypt::on_progress`].
    pub fn on_progress(self, report: impl FnMut(Waiting) + Send + Sync + 'static) -> Self {
        Self { decrypt: self.decrypt.on_progress(report), ..self }
    }

    async fn run(self) -> Result<Attested, Error> {
        let (client, deadline) = (self.decrypt.client.clone(), deadline_in(self.decrypt.timeout));
        let verifier = verifier_of(&client, self.app).await?;
        let decrypted = self.decrypt.run().await?;
        let claim = ClaimCall {
            verifier,
            handles: decrypted.values.iter().map(|opened| opened.handle).collect(),
            values: decrypted.values.iter().map(|opened| I256::unchecked_from(opened.value)).collect(),
        };
        let mut error = Error::TooFewKeyNodes;
        let gather = gather(&client, &claim, &decrypted.values, &mut error);
        let signatures = timeout_at(deadline, gather).await.ok().flatten().ok_or(error)?;
        Ok(Attested { decrypted, signatures })
    }
}

impl IntoFuture for DecryptPublic {
    type Output = Result<Attested, Error>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.run())
    }
}

async fn verifier_of(client: &Client, app: Option<Address>) -> Result<Verifier, Error> {
    let Some((app, founding)) = app.zip(client.network().contracts.founding) else {
        return Ok(Verifier::Current);
    };
    let params = json!([app, DECRYPTION_SLOT, client.rpc().header(Tag::Head).await?.tag()]);
    let named: B256 = until_found(|| client.rpc().request("eth_getStorageAt", params.clone())).await?;
    if named != founding.decryption.into_word() {
        return Ok(Verifier::Current);
    }
    let network = &client.shared.sitting.newest().network;
    let founders = network.key_nodes_known_to(Verifier::Founding);
    let sitting = founders.iter().filter_map(|node| network.key_node_index(node.address)).count();
    if sitting < founders.threshold { Err(Error::FoundersLeft) } else { Ok(Verifier::Founding) }
}

/// Brings a claim to the gateways, each a moment after the last, until one returns good signatures.
async fn gather(
    client: &Client,
    claim: &ClaimCall,
    values: &[Opened],
    error: &mut Error,
) -> Option<Vec<Bytes>> {
    let (gateways, started) = (&client.shared.gateways, Instant::now());
    let (ranked, mut hedge, mut calls) =
        (gateways.ranked(), Hedge::new(gateways.len()), FuturesUnordered::new());
    loop {
        while let Some((rank, _)) = hedge.next_call(started.elapsed()) {
            let gateway = ranked[rank];
            calls.push(async move { (rank, gateways.claim(gateway, claim).await) });
        }
        let due = hedge.next_due();
        let (rank, reply) = tokio::select! {
            biased;
            Some(ended) = calls.next() => ended,
            () = sleep_until(started + due.unwrap_or_default()), if due.is_some() => continue,
            else => return None,
        };
        match &reply {
            Ok(ClaimReply { signatures }) => {
                let sitting = &client.shared.sitting;
                let is_quorum_of = |network: &Network| attest(network, claim.verifier, values, signatures);
                if is_quorum_of(&*sitting.at_head(client.rpc()).await) {
                    return Some(signatures.clone());
                }
                // Those who are leaving sign until the change is final.
                if !is_quorum_of(&sitting.newest().network) {
                    gateways.blame(ranked[rank], Blame::Lied);
                }
            }
            Err(problem) => match problem.error {
                ProblemKind::Unavailable => gateways.blame(ranked[rank], Blame::Unreachable),
                ProblemKind::RateLimited => *error = Error::RateLimited,
                _ => *error = Error::TooFewKeyNodes,
            },
        }
        hedge.on_end(rank, reply.as_ref().err(), started.elapsed(), rand::random());
    }
}

/// The contract's own test, so that no gas is spent on signatures that it would refuse.
fn attest(network: &Network, verifier: Verifier, values: &[Opened], signatures: &[Bytes]) -> bool {
    let known = network.key_nodes_known_to(verifier);
    let is_quorum = |(opened, bytes): (&Opened, &Bytes)| {
        let (signatures, []) = bytes.as_chunks::<65>() else { return false };
        if !(known.threshold..=known.len()).contains(&signatures.len()) {
            return false;
        }
        let hash = plaintext_hash(network, verifier, opened.handle, opened.value);
        let key_node = |&bytes| {
            Signature(FixedBytes(bytes))
                .signer(hash)
                .filter(|&signer| known.iter().any(|node| node.address == signer))
        };
        let signers: Option<Vec<_>> = signatures.iter().map(key_node).collect();
        signers.is_some_and(|signers| signers.is_sorted_by(|a, b| a < b))
    };
    values.len() == signatures.len() && values.iter().zip(signatures).all(is_quorum)
}
