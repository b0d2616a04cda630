//! `POST /v1/claims`: gathers the key nodes' signatures on the values of a public request.

use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use veilpay_chain::Tag;
use veilpay_fair::{TokenBucket, TokenBuckets};
use veilpay_protocol::abi::Decryption;
use veilpay_protocol::gateway::{ClaimCall, ClaimReply, Problem, ProblemKind};
use veilpay_protocol::wire::{Claim, ClaimRefusal};
use veilpay_protocol::{Address, B256, MAX_REQUEST_HANDLES, RequestId, Signature, plaintext_hash};

use super::malformed;
use crate::Gateway;
use crate::pool::rate_limited;

/// Every key node verifies a claim's shares, so one request is not claimed over and over. Request ids are
/// public, so each caller has its own allowance, or a stranger's false claims would keep the true one out.
const CLAIMS_PER_S: u64 = 2;
const MAX_CLAIMS: NonZeroUsize = NonZeroUsize::new(512).unwrap();
/// Long, because a very slow key node may still be the ninth.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Claims {
    gateway: Arc<Gateway>,
    places: Semaphore,
    by_request: Mutex<TokenBuckets<(RequestId, IpAddr)>>,
}

impl Claims {
    pub fn new(gateway: Arc<Gateway>) -> Self {
        let by_request = TokenBuckets::new(TokenBucket::new(CLAIMS_PER_S, 2 * CLAIMS_PER_S), MAX_CLAIMS);
        Self { gateway, places: Semaphore::new(MAX_CLAIMS.get()), by_request: Mutex::new(by_request) }
    }

    pub async fn gather(&self, call: ClaimCall, caller: IpAddr) -> Result<ClaimReply, Problem> {
        let network = &self.gateway.ctx.network;
        let values: Vec<i128> =
            call.values.iter().map(|&value| value.try_into()).collect::<Result<_, _>>().map_err(malformed)?;
        if !(1..=MAX_REQUEST_HANDLES).contains(&values.len()) || values.len() != call.handles.len() {
            return Err(malformed("a claim has one value for each of its request's handles"));
        }
        if !(network.key_threshold..=network.key_nodes.len()).contains(&call.shares.len()) {
            return Err(malformed(format!(
                "a claim needs the shares of {} key nodes",
                network.key_threshold
            )));
        }
        let _place = self.places.try_acquire().map_err(|_| rate_limited("too many claims at once", 200))?;
        let block = self.final_block(call.id).await?;
        self.charge(call.id, caller)?;

        let hashes: Vec<B256> = call
            .handles
            .iter()
            .zip(&values)
            .map(|(&handle, &value)| plaintext_hash(network, handle, value))
            .collect();
        let shares = call.shares.into_iter().map(|shares| (shares.key_node, shares.opened.0)).collect();
        let signed = self.ask_key_nodes(&Claim { request: call.id, block, values, shares }, &hashes).await?;
        let quorum = |index| {
            Signature::concatenate(signed.iter().map(|(signer, signatures)| (*signer, signatures[index])))
        };
        Ok(ClaimReply { signatures: (0..hashes.len()).map(quorum).collect() })
    }

    async fn final_block(&self, id: RequestId) -> Result<u64, Problem> {
        let decryption = self.gateway.ctx.network.contracts.decryption;
        match self.gateway.rpc.call(decryption, &Decryption::requestedAtCall { id }, Tag::Finalized).await {
            Ok(0) => Err(Problem::new(ProblemKind::NotFinal, "no final block holds this request")),
            Ok(block) => Ok(block),
            Err(error) => Err(Problem::new(ProblemKind::Unavailable, error)),
        }
    }

    fn charge(&self, id: RequestId, caller: IpAddr) -> Result<(), Problem> {
        let (mut by_request, now_ms) = (self.by_request.lock(), self.gateway.now_ms());
        let key = (id, veilpay_node::caller_at(caller));
        match by_request.wait_ms(&key, now_ms) {
            0 => by_request.spend(key, 1, now_ms),
            wait_ms => return Err(rate_limited("this request is claimed too often", wait_ms)),
        }
        Ok(())
    }

    /// A threshold of key nodes, each with a good signature on every hash.
    async fn ask_key_nodes(
        &self,
        claim: &Claim,
        hashes: &[B256],
    ) -> Result<Vec<(Address, Vec<Signature>)>, Problem> {
        let network = &self.gateway.ctx.network;
        let mut replies: FuturesUnordered<_> = (self.gateway.key_nodes.iter().zip(&network.key_nodes))
            .map(async |(peer, info)| (info.address, peer.call(claim, CALL_TIMEOUT).await))
            .collect();
        let (mut signed, mut refusals) = (Vec::new(), Vec::new());
        while let Some((key_node, reply)) = replies.next().await {
            match reply {
                Ok(Ok(signatures)) if signs_all(key_node, &signatures, hashes) => {
                    signed.push((key_node, signatures))
                }
                Ok(Err(refusal)) => refusals.push(refusal),
                _ => {}
            }
            if signed.len() == network.key_threshold {
                return Ok(signed);
            }
        }
        // A reason is passed on only if more key nodes give it than can be bad.
        let tolerated = network.key_nodes.len() - network.key_threshold;
        let is_credible =
            |refusal: &&ClaimRefusal| refusals.iter().filter(|other| other == refusal).count() > tolerated;
        Err(match refusals.iter().find(is_credible) {
            Some(refusal @ ClaimRefusal::NotReady) => Problem::new(ProblemKind::NotFinal, refusal),
            Some(refusal @ ClaimRefusal::NotPublic) => Problem::new(ProblemKind::Denied, refusal),
            Some(refusal @ ClaimRefusal::Wrong) => Problem::new(ProblemKind::WrongClaim, refusal),
            Some(ClaimRefusal::Busy) => rate_limited("the key nodes have too many claims", 200),
            None => {
                Problem::new(ProblemKind::TooFewKeyNodes, format!("only {} key nodes signed", signed.len()))
            }
        })
    }
}

fn signs_all(key_node: Address, signatures: &[Signature], hashes: &[B256]) -> bool {
    signatures.len() == hashes.len()
        && signatures.iter().zip(hashes).all(|(signature, &hash)| signature.signer(hash) == Some(key_node))
}
