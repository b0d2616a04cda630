//! The slow checks of a batch, which need nothing from the ledger: signatures, hashes and paths.

use std::sync::Arc;

use veilpay_protocol::permit::Session;
use veilpay_protocol::shares::{Acceptance, Accusation, ClaimRefusal, Refused, ShareAsk, Values, Warrant};
use veilpay_protocol::{
    Address, B256, BatchId, Digest, Handle, Network, RequestId, Signature, SignedVotes, Vote,
};
use veilpay_reads::{GrantKeys, Memo, NodeSet, Sessions};

use super::Evidence;

/// An operator signs a few dozen batches of votes a second.
const REMEMBERED_SIGNATURES: usize = 1 << 15;

/// A read that may be answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    /// What its share is bound to.
    pub id: RequestId,
    pub ask: Arc<ShareAsk>,
}

/// What the [`Judge`](super::Judge) has yet to establish about a batch, and in the end its verdicts.
#[derive(Debug)]
pub struct CheckedBatch {
    pub(super) block: u64,
    pub(super) judged_at: u64,
    pub(super) reads: Vec<CheckedRead>,
    /// Each holds if its values are accepted.
    pub(super) accusations: Vec<(Evidence, Proof)>,
}

#[derive(Debug)]
pub(super) struct CheckedRead {
    pub job: Job,
    pub access: Access,
    pub proof: Proof,
    /// Its permit has yet to be found current.
    pub is_undated: bool,
}

/// Whether the reader may see the values.
#[derive(Debug)]
pub(super) enum Access {
    /// If its account has final, permanent grants.
    IfGranted(GrantKeys),
    /// If a final block has taken its request.
    IfTaken,
    /// Only a request on the ledger is ever public.
    Allowed {
        is_public: bool,
    },
    Refused(Refused),
}

/// Whether the ciphertexts are the accepted ones.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Proof {
    /// If a quorum has signed these roots. The checker settles that for a whole batch at once.
    IfSigned(Vec<(B256, Signature)>),
    /// If operators' lists have settled these digests.
    IfListed(Vec<Vote>),
    /// If the ledger has recorded these roots.
    IfRecorded(Vec<(BatchId, B256)>),
    Holds,
    Fails(Refused),
}

impl Proof {
    pub(super) fn accepted(holds: bool) -> Self {
        if holds { Self::Holds } else { Self::Fails(Refused::NotAccepted) }
    }
}

impl CheckedBatch {
    /// Those of its reads and of its accusations.
    pub(super) fn proofs(&mut self) -> impl Iterator<Item = &mut Proof> {
        let of_reads = self.reads.iter_mut().map(|read| &mut read.proof);
        of_reads.chain(self.accusations.iter_mut().map(|(_, proof)| proof))
    }

    /// For each ask, in order. Whatever has not been established is refused.
    pub fn verdicts(&self) -> Vec<Result<Job, Refused>> {
        let verdict = |read: &CheckedRead| match (&read.access, &read.proof) {
            (Access::Allowed { .. }, Proof::Holds) if !read.is_undated => Ok(read.job.clone()),
            (&Access::Refused(refused), _) | (_, &Proof::Fails(refused)) => Err(refused),
            _ => Err(Refused::Unavailable),
        };
        self.reads.iter().map(verdict).collect()
    }

    /// The newest final block whose state it may rest on. That can be ahead of the node's own.
    pub fn judged_at(&self) -> u64 {
        self.judged_at
    }

    /// For the batch of one claim: its read, if that is a request which the ledger has taken, for values that anyone may see.
    pub fn claimable(&self) -> Result<Job, ClaimRefusal> {
        match (self.verdicts().pop(), self.reads.last().map(|read| &read.access)) {
            (Some(Ok(job)), Some(Access::Allowed { is_public: true })) => Ok(job),
            (Some(Ok(_)), _) => Err(ClaimRefusal::NotPublic),
            _ => Err(ClaimRefusal::NotReady),
        }
    }

    /// The accusations that have been proved.
    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.accusations.iter().filter(|(_, proof)| *proof == Proof::Holds).map(|(evidence, _)| evidence)
    }
}

/// Any number of threads may share it.
#[derive(Debug)]
pub struct Checker {
    sessions: Sessions,
    /// Who signed each root of votes. It keeps the address, since a seat can change hands.
    signers: Memo<(B256, Signature), Address>,
}

impl Default for Checker {
    fn default() -> Self {
        Self { sessions: Sessions::default(), signers: Memo::new(REMEMBERED_SIGNATURES) }
    }
}

impl Checker {
    /// `network` must show who sits now. `block` is the one that the batch names.
    pub fn check(
        &self,
        network: &Network,
        block: u64,
        asks: &[Arc<ShareAsk>],
        accusations: &[Accusation],
    ) -> CheckedBatch {
        let permits = asks.iter().filter_map(|ask| ask.warrant.permit().copied());
        let mut sessions = self.sessions.check_all(network, &Vec::from_iter(permits)).into_iter();
        let check = |ask: &Arc<ShareAsk>| {
            let (id, access) = access(network, &ask.warrant, &mut sessions)
                .unwrap_or((B256::ZERO, Access::Refused(Refused::NotAllowed)));
            let proof = match access {
                Access::Refused(refused) => Proof::Fails(refused),
                _ => proof(ask.warrant.handles(), &ask.values),
            };
            CheckedRead {
                job: Job { id, ask: ask.clone() },
                access,
                proof,
                is_undated: ask.warrant.permit().is_some(),
            }
        };
        let accusations = accusations.iter().filter_map(|it| self.accusation(network, it)).collect();
        let mut batch =
            CheckedBatch { block, judged_at: 0, reads: asks.iter().map(check).collect(), accusations };

        let signed =
            batch.proofs().flat_map(|it| if let Proof::IfSigned(roots) = it { &roots[..] } else { &[] });
        let mut seats = self.seats(network, &Vec::from_iter(signed.copied())).into_iter();
        for proof in batch.proofs() {
            if let Proof::IfSigned(roots) = proof {
                let voters =
                    seats.by_ref().take(roots.len()).flatten().fold(NodeSet::default(), NodeSet::with);
                *proof = Proof::accepted(voters.len() >= network.operators.threshold);
            }
        }
        batch
    }

    fn accusation(&self, network: &Network, accusation: &Accusation) -> Option<(Evidence, Proof)> {
        let Accusation { handles, values, voted, proof: shown } = accusation;
        let Vote { handle, digest: accepted } = Vote::on_list(handles, &values.digests());
        let voted: Digest = Some(*voted).filter(|&voted| voted != accepted)?;
        let evidence = Evidence {
            operator: self.seats(network, &[(shown.root(Vote { handle, digest: voted })?, shown.signature)])
                [0]?,
            address: None,
            handle,
            list: if handles.len() > 1 { handles.clone() } else { Vec::new() },
            accepted,
            voted,
            path: shown.path.as_chunks().0.iter().map(B256::from).collect(),
            signature: shown.signature,
        };
        Some((evidence, proof(handles, values)))
    }

    /// The seat of the operator that signed each root, if one did.
    fn seats(&self, network: &Network, signed: &[(B256, Signature)]) -> Vec<Option<usize>> {
        let seated = |signer: Option<Address>| signer.filter(|&it| network.operator_index(it).is_some());
        let recover =
            |new: &[_]| SignedVotes::signers_of_roots(network, new).into_iter().map(seated).collect();
        self.signers.get_all(signed, recover).into_iter().map(|it| network.operator_index(it?)).collect()
    }
}

/// A permit takes the next of `sessions`.
fn access(
    network: &Network,
    warrant: &Warrant,
    sessions: &mut impl Iterator<Item = Option<Session>>,
) -> Option<(RequestId, Access)> {
    match warrant {
        Warrant::Permit { permit, read } => {
            let session = sessions.next()??;
            read.check_sizes().ok()?;
            let keys = GrantKeys::of(&permit.permit, read);
            Some((read.id(session.id()), Access::IfGranted(keys)))
        }
        Warrant::Ledger(request) => {
            request.read().check_sizes().ok()?;
            Some((request.id(network), Access::IfTaken))
        }
    }
}

fn proof(handles: &[Handle], values: &Values) -> Proof {
    let digests = values.digests();
    let each = || handles.iter().zip(&digests).map(|(&handle, &digest)| Vote { handle, digest });
    let proof = match &values.evidence {
        _ if handles.is_empty() || digests.len() != handles.len() => None,
        Acceptance::Listed => Some(Proof::IfListed(each().collect())),
        Acceptance::Votes(votes) => {
            let (vote, mut roots) = (Vote::on_list(handles, &digests), Vec::with_capacity(votes.len()));
            for alike in votes.chunk_by(|a, b| a.path == b.path) {
                let root = alike[0].root(vote);
                roots.extend(alike.iter().filter_map(|it| Some((root?, it.signature))));
            }
            Some(Proof::IfSigned(roots))
        }
        Acceptance::Checkpoints(paths) if paths.len() == handles.len() => {
            let roots = each().zip(paths).map(|(vote, path)| Some((path.batch, path.root(vote)?)));
            roots.collect::<Option<_>>().map(Proof::IfRecorded)
        }
        Acceptance::Checkpoints(_) => None,
    };
    proof.unwrap_or(Proof::accepted(false))
}
