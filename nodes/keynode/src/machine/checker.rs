//! The slow checks of a batch, which need nothing from the ledger: signatures, hashes and paths.

use std::sync::Arc;

use parking_lot::Mutex;
use veilpay_protocol::permit::Session;
use veilpay_protocol::shares::{Acceptance, Accusation, ClaimRefusal, Refused, ShareAsk, Values, Warrant};
use veilpay_protocol::{
    Address, B256, BatchId, Digest, Handle, Network, RequestId, Signature, SignedVotes, Vote, VoteProof,
};
use veilpay_reads::{Generations, GrantKeys, NodeSet, Sessions};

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
}

/// Whether the reader may see the values.
#[derive(Debug)]
pub(super) enum Access {
    /// If its account has final, permanent grants.
    IfGranted(Box<Session>, GrantKeys),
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
    /// If operators' lists have settled these digests.
    IfListed(Vec<Vote>),
    /// If the ledger has recorded these roots.
    IfRecorded(Vec<(BatchId, B256)>),
    Holds,
    Fails(Refused),
}

impl CheckedBatch {
    /// For each ask, in order. Whatever has not been established is refused.
    pub fn verdicts(&self) -> Vec<Result<Job, Refused>> {
        let verdict = |read: &CheckedRead| match (&read.access, &read.proof) {
            (Access::Allowed { .. }, Proof::Holds) => Ok(read.job.clone()),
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
    signers: Mutex<Generations<(B256, Signature), Address>>,
}

impl Default for Checker {
    fn default() -> Self {
        Self { sessions: Sessions::default(), signers: Mutex::new(Generations::new(REMEMBERED_SIGNATURES)) }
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
        let check = |ask: &Arc<ShareAsk>| {
            let (id, access) = self
                .access(network, &ask.warrant)
                .unwrap_or((B256::ZERO, Access::Refused(Refused::NotAllowed)));
            let proof = match access {
                Access::Refused(refused) => Proof::Fails(refused),
                _ => self.proof(network, ask.warrant.handles(), &ask.values),
            };
            CheckedRead { job: Job { id, ask: ask.clone() }, access, proof }
        };
        let accusations = accusations.iter().filter_map(|it| self.accusation(network, it)).collect();
        CheckedBatch { block, judged_at: 0, reads: asks.iter().map(check).collect(), accusations }
    }

    fn access(&self, network: &Network, warrant: &Warrant) -> Option<(RequestId, Access)> {
        match warrant {
            Warrant::Permit { permit, read } => {
                read.check_sizes().ok()?;
                let session = self.sessions.check(network, permit)?;
                let keys = GrantKeys::of(&permit.permit, read);
                Some((read.id(session.id()), Access::IfGranted(session.into(), keys)))
            }
            Warrant::Ledger(request) => {
                request.read().check_sizes().ok()?;
                Some((request.id(network), Access::IfTaken))
            }
        }
    }

    fn proof(&self, network: &Network, handles: &[Handle], values: &Values) -> Proof {
        let digests = values.digests();
        let each = || handles.iter().zip(&digests).map(|(&handle, &digest)| Vote { handle, digest });
        let proof = match &values.evidence {
            _ if handles.is_empty() || digests.len() != handles.len() => None,
            Acceptance::Listed => Some(Proof::IfListed(each().collect())),
            Acceptance::Votes(votes) => {
                let vote = Vote::on_list(handles, &digests);
                let voters = votes.iter().filter_map(|proof| self.voter(network, vote, proof));
                let voters = voters.fold(NodeSet::default(), NodeSet::with);
                (voters.len() >= network.operators.threshold).then_some(Proof::Holds)
            }
            Acceptance::Checkpoints(paths) if paths.len() == handles.len() => {
                let roots = each().zip(paths).map(|(vote, path)| Some((path.batch, path.root(vote)?)));
                roots.collect::<Option<_>>().map(Proof::IfRecorded)
            }
            Acceptance::Checkpoints(_) => None,
        };
        proof.unwrap_or(Proof::Fails(Refused::NotAccepted))
    }

    fn accusation(&self, network: &Network, accusation: &Accusation) -> Option<(Evidence, Proof)> {
        let Accusation { handles, values, voted, proof } = accusation;
        let Vote { handle, digest: accepted } = Vote::on_list(handles, &values.digests());
        let voted: Digest = Some(*voted).filter(|&voted| voted != accepted)?;
        let evidence = Evidence {
            operator: self.voter(network, Vote { handle, digest: voted }, proof)?,
            address: None,
            handle,
            list: if handles.len() > 1 { handles.clone() } else { Vec::new() },
            accepted,
            voted,
            path: proof.path.as_chunks().0.iter().map(B256::from).collect(),
            signature: proof.signature,
        };
        Some((evidence, self.proof(network, handles, values)))
    }

    /// The seat of the operator that signed the vote, if one did.
    fn voter(&self, network: &Network, vote: Vote, proof: &VoteProof) -> Option<usize> {
        let key @ (root, signature) = (proof.root(vote)?, proof.signature);
        if let Some(&signer) = self.signers.lock().get(&key) {
            return network.operator_index(signer);
        }
        let seat = SignedVotes::voter_of_root(network, root, &signature)?;
        self.signers.lock().insert(key, network.operators[seat].address);
        Some(seat)
    }
}
