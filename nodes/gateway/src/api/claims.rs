//! `POST /v1/claims`: gathers the key nodes' signatures on public values.
//!
//! The key of the [request for public values](Request::public) is no secret, so the gateway opens the answers itself,
//! and key nodes hear only of claims that are true. Claims that come together share that work. So a false one costs
//! only a comparison, and nobody needs an allowance that a stranger could use up.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::{BoxFuture, FutureExt, WeakShared};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use veilpay_chain::Tag;
use veilpay_cipher::{Combiner, Error, Plaintext, PublicKeys, SessionKey, Share, Subject};
use veilpay_node::{KeyedSemaphore, Threads};
use veilpay_protocol::abi::Committees::ceremonyOfCall;
use veilpay_protocol::gateway::{ClaimCall, ClaimReply, DecryptCall, Problem, ProblemKind, SealedShares};
use veilpay_protocol::shares::Values;
use veilpay_protocol::wire::MAX_BYTES_PER_LIMB;
use veilpay_protocol::wire::{Claim, ClaimRefusal};
use veilpay_protocol::{
    Address, B256, Class, Identity, Request, RequestId, Signature, SignedRequest, cost_of_reading,
    plaintext_hash,
};
use veilpay_reads::Flow;

use super::malformed;
use crate::Gateway;
use crate::pool::{Progress, rate_limited};

/// Long, because a very slow key node may still be the ninth.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// A flow may have so many pieces of work under way, here or at the key nodes. The rest wait, so tenants take turns.
const TURNS_PER_FLOW: usize = 8;
/// Anyone can claim every value that was ever made public, in the flows of all their publishers. So only this many
/// claims of one address are ahead of another's.
const TURNS_PER_ADDRESS: usize = 64;
const SHARE_BYTES_PER_LIMB: usize = 32;
/// More than a quorum's votes take.
const EVIDENCE_BYTES: usize = 8 << 10;

pub struct Claims {
    gateway: Arc<Gateway>,
    anyone: Identity,
    combiner: OnceCell<Combiner>,
    thread: Threads,
    flows: KeyedSemaphore<Option<Flow>>,
    addresses: KeyedSemaphore<IpAddr>,
    flows_at_addresses: KeyedSemaphore<(IpAddr, Option<Flow>)>,
    opening: UnderWay<Arc<Opened>>,
    /// For each `Verifier`.
    signing: [UnderWay<ClaimReply>; 2],
}

/// What a threshold of right answers to a public request came to.
struct Opened {
    block: u64,
    values: Arc<Values>,
    /// None for best effort, which takes its turns as one.
    flow: Option<Flow>,
    plaintexts: Vec<Plaintext>,
    shares: Vec<Share>,
}

impl Claims {
    pub fn new(gateway: Arc<Gateway>) -> Self {
        Self {
            gateway,
            anyone: Identity::anyone(),
            combiner: OnceCell::new(),
            thread: Threads::new("claims", 1),
            flows: KeyedSemaphore::new(TURNS_PER_FLOW),
            addresses: KeyedSemaphore::new(TURNS_PER_ADDRESS),
            flows_at_addresses: KeyedSemaphore::new(TURNS_PER_FLOW),
            opening: UnderWay::default(),
            signing: Default::default(),
        }
    }

    pub async fn gather(self: &Arc<Self>, call: ClaimCall, caller: IpAddr) -> Result<ClaimReply, Problem> {
        let (gateway, ClaimCall { handles, values, verifier }) = (&self.gateway, call);
        let values: Vec<i128> =
            values.into_iter().map(TryInto::try_into).collect::<Result<_, _>>().map_err(malformed)?;
        if values.len() != handles.len() {
            return Err(malformed("a claim has one value for each of its handles"));
        }
        let request = Request::public(handles).sign(&gateway.ctx.network, &self.anyone);
        // A claim that waits for the ledger or for answers holds no turn.
        let (id, first) =
            (request.request.id(&gateway.ctx.network), self.read(&request, Vec::new(), caller).await?);
        // An address may be a proxy's, so flows take turns at its turns too.
        let (address, flow) = (veilpay_node::caller_at(caller), covered_flow(&first));
        let _flows_turn = self.flows_at_addresses.acquire((address, flow)).await;
        let _turn = self.addresses.acquire(address).await;

        let opened = self.opening.join(id, self.clone().open(request.clone(), first, caller).boxed()).await?;

        let (shown, claimed) = (opened.clone(), values.clone());
        let is_true = move || shown.plaintexts.iter().zip(claimed).all(|(shown, value)| shown.is(value));
        if !self.compute(opened.flow, is_true).await? {
            return Err(Problem::new(ProblemKind::WrongClaim, ClaimRefusal::Wrong));
        }
        let shares = opened.shares.iter().map(|it| (it.key_node, it.bytes.clone().into())).collect();
        let (claims, plaintexts, values) = (self.clone(), values, (*opened.values).clone());
        let claim =
            Claim { request: request.request, block: opened.block, values, plaintexts, shares, verifier };
        let sign = async move {
            let _turn = claims.flows.acquire(opened.flow).await;
            claims.ask_key_nodes(&claim).await
        };
        self.signing[verifier as usize].join(id, sign.boxed()).await
    }

    /// Waits for the shares of key nodes that are not skipped, as any reader does. Once some have been heard, it waits no
    /// longer than it takes to get one more.
    async fn read(&self, signed: &SignedRequest, skip: Vec<u8>, caller: IpAddr) -> Result<Progress, Problem> {
        let (is_first, call) = (skip.is_empty(), DecryptCall { skip, ..signed.clone().into() });
        let mut read = self.gateway.subscribe(call, caller).await?.pop().expect("a request is one read");
        while read.next().await.transpose()?.is_some_and(|update| is_first || update.answers.is_empty()) {}
        read.progress().ok_or_else(|| unavailable("the request was closed"))
    }

    /// Asks further key nodes until a threshold of the request's answers are right.
    async fn open(
        self: Arc<Self>,
        signed: SignedRequest,
        first: Progress,
        caller: IpAddr,
    ) -> Result<Arc<Opened>, Problem> {
        let (network, flow) = (&self.gateway.ctx.network, covered_flow(&first));
        let (id, mut heard) = (signed.request.id(network), first.shares);
        let (block, values) =
            first.block.zip(first.values).ok_or_else(|| unavailable("the request was closed"))?;
        loop {
            let key = SessionKey::from_bytes(&self.anyone.sealing_secret());
            let combiner = self.combiner().await?.clone();
            let (request, ciphertexts, sealed) = (signed.request.clone(), values.clone(), heard.clone());
            let combined =
                self.compute(flow, move || combine(&combiner, &key, id, &request, &ciphertexts, &sealed));
            if let Some((plaintexts, mut shares)) = combined.await? {
                shares.truncate(network.key_nodes.threshold);
                return Ok(Arc::new(Opened { block, values, flow, plaintexts, shares }));
            }
            if heard.len() >= network.key_nodes.len() {
                return Err(Problem::new(
                    ProblemKind::TooFewKeyNodes,
                    "too few key nodes gave a right answer",
                ));
            }
            heard.extend(
                self.read(&signed, heard.iter().map(|it| it.key_node).collect(), caller).await?.shares,
            );
        }
    }

    /// Only a final key will do, and there is one once key nodes answer.
    async fn combiner(&self) -> Result<&Combiner, Problem> {
        let Gateway { rpc, ctx, .. } = &*self.gateway;
        let fetch = async || {
            let call = ceremonyOfCall { serial: ctx.network.key_nodes.epoch };
            let ceremony = rpc.call(ctx.network.contracts.committees, &call, Tag::Finalized).await;
            let keys =
                PublicKeys::from_bytes(&ceremony.map_err(unavailable)?.publicKeys).map_err(unavailable)?;
            Combiner::new(&keys, ctx.network.key_nodes.threshold).map_err(unavailable)
        };
        self.combiner.get_or_try_init(fetch).await
    }

    async fn compute<T: Send + 'static>(
        &self,
        flow: Option<Flow>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let _turn = self.flows.acquire(flow).await;
        self.thread.reserve().await.run(work).await.map_err(unavailable)
    }

    /// For each handle, the good signatures of a threshold of key nodes.
    async fn ask_key_nodes(&self, claim: &Claim) -> Result<ClaimReply, Problem> {
        let network = &self.gateway.ctx.network;
        let hash = |(&handle, &value)| plaintext_hash(network, claim.verifier, handle, value);
        let hashes: Vec<B256> = claim.request.handles.iter().zip(&claim.plaintexts).map(hash).collect();
        // One signature of a key node that the contract does not know would make it revert.
        let known = network.key_nodes_known_to(claim.verifier);
        let mut replies: FuturesUnordered<_> = (self.gateway.key_nodes.iter().zip(&network.key_nodes))
            .filter(|(_, info)| known.iter().any(|node| node.address == info.address))
            .map(async |(peer, info)| (info.address, peer.call(claim, CALL_TIMEOUT).await))
            .collect();
        let (mut signed, mut busy) = (Vec::new(), 0);
        while signed.len() + replies.len() >= known.threshold
            && let Some((key_node, reply)) = replies.next().await
        {
            match reply {
                Ok(Ok(signatures)) if signs_all(key_node, &signatures, &hashes) => {
                    signed.push((key_node, signatures))
                }
                Ok(Err(ClaimRefusal::Busy)) => busy += 1,
                _ => {}
            }
            if signed.len() == known.threshold {
                let quorum =
                    |at| Signature::concatenate(signed.iter().map(|(signer, all)| (*signer, all[at])));
                return Ok(ClaimReply { signatures: (0..hashes.len()).map(quorum).collect() });
            }
        }
        // A reason is passed on only if more key nodes give it than can be bad.
        Err(if busy > network.key_nodes.len() - network.key_nodes.threshold {
            rate_limited("the key nodes have too many claims", 200)
        } else {
            Problem::new(ProblemKind::TooFewKeyNodes, format!("only {} key nodes signed", signed.len()))
        })
    }
}

/// What a claim makes the gateway hold for each key node: its answer, and the shares that are sent to it.
pub fn bytes_per_key_node(call: &ClaimCall, key_nodes: usize) -> usize {
    EVIDENCE_BYTES
        + cost_of_reading(&call.handles) as usize
            * (2 * MAX_BYTES_PER_LIMB as usize + key_nodes * SHARE_BYTES_PER_LIMB)
}

fn covered_flow(progress: &Progress) -> Option<Flow> {
    progress.flow.filter(|_| progress.class != Some(Class::BestEffort))
}

/// The plaintexts, and the shares whose first gave them, if enough are right.
fn combine(
    combiner: &Combiner,
    key: &SessionKey,
    id: RequestId,
    request: &Request,
    values: &Values,
    sealed: &[SealedShares],
) -> Option<(Vec<Plaintext>, Vec<Share>)> {
    let subjects = (request.handles.iter().zip(&values.ciphertexts))
        .map(|(&handle, bytes)| Subject::new(handle.0.0, bytes, request.fold.limbs_of(handle)).ok());
    let subjects: Vec<_> = subjects.collect::<Option<_>>()?;
    let channels = key.channels(&Vec::from_iter(sealed.iter().map(|it| it.key.key.0)));
    let unseal = |(it, channel): (&SealedShares, Option<_>)| {
        combiner.unseal(&channel?, &id.0, &subjects, it.key_node, &it.sealed)
    };
    let mut shares: Vec<_> = sealed.iter().zip(channels).filter_map(unseal).collect();
    loop {
        match combiner.combine(&id.0, &subjects, &shares) {
            Err(Error::BadShares { key_nodes }) if !key_nodes.is_empty() => {
                shares.retain(|share| !key_nodes.contains(&share.key_node));
            }
            outcome => return Some((outcome.ok()?, shares)),
        }
    }
}

fn signs_all(key_node: Address, signatures: &[Signature], hashes: &[B256]) -> bool {
    signatures.len() == hashes.len()
        && signatures.iter().zip(hashes).all(|(signature, &hash)| signature.signer(hash) == Some(key_node))
}

fn unavailable(reason: impl ToString) -> Problem {
    Problem::new(ProblemKind::Unavailable, reason)
}

type Work<T> = BoxFuture<'static, Result<T, Problem>>;

/// One piece of work for each request. It goes on for as long as anyone waits for it.
struct UnderWay<T>(Arc<Mutex<HashMap<RequestId, WeakShared<Work<T>>>>>);

impl<T> Default for UnderWay<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + Send + Sync + 'static> UnderWay<T> {
    /// `work` is done only if none is under way. Otherwise it is held, unbegun, until that has ended.
    async fn join(&self, id: RequestId, work: Work<T>) -> Result<T, Problem> {
        let mut spare = None;
        let shared = {
            let mut all = self.0.lock();
            if let Some(shared) = all.get(&id).and_then(WeakShared::upgrade) {
                spare = Some(work);
                shared
            } else {
                let listed = Listed(Self(self.0.clone()), id);
                let work = async move {
                    let _listed = listed;
                    work.await
                };
                let shared = work.boxed().shared();
                all.extend(shared.downgrade().map(|weak| (id, weak)));
                shared
            }
        };
        let outcome = shared.await;
        drop(spare);
        outcome
    }
}

/// Forgets a piece of work when it ends or is given up.
struct Listed<T>(UnderWay<T>, RequestId);

impl<T> Drop for Listed<T> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}
