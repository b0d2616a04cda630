//! An operator's votes, held so that any one can be shown to others without keeping its whole batch.

use std::sync::Arc;

use veilpay_protocol::checkpoint::Tree;
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{B256, Network, Signature, SignedVotes, Vote};

/// A vote that is kept holds on to its page, which is then under a kilobyte.
const PAGE_VOTES: usize = 8;

/// A batch whose signature has been checked. Checking is slow, so it is done before the machine is entered.
#[derive(Clone, Debug)]
pub struct CheckedVotes {
    operator: usize,
    len: usize,
    pages: Arc<[Arc<Page>]>,
}

/// A subtree of a batch.
#[derive(Debug)]
struct Page {
    operator: usize,
    votes: Box<[Vote]>,
    /// The siblings from the subtree up to the root that was signed.
    path: Box<[B256]>,
    signature: Signature,
}

/// One vote of a batch, with all that it takes to show it to others.
#[derive(Clone, Copy)]
pub struct SignedVote<'a> {
    pub operator: usize,
    pub vote: &'a Vote,
    page: &'a Arc<Page>,
    at: usize,
}

/// A [`SignedVote`] that may outlive its batch.
pub struct KeptVote {
    page: Arc<Page>,
    at: usize,
}

impl CheckedVotes {
    /// Takes only the votes of the operator whose stream carried them.
    pub fn check(network: &Network, operator: usize, batch: SignedVotes) -> Option<Self> {
        let SignedVotes { votes, signature } = batch;
        let tree = (votes.len() <= MAX_ASK).then(|| Tree::new(&votes))?;
        (SignedVotes::voter_of_root(network, tree.root(), &signature) == Some(operator)).then_some(())?;
        let page = |(index, votes): (usize, &[Vote])| {
            // A page's first vote has a sibling on every level of it.
            let levels = votes.len().next_power_of_two().ilog2() as usize;
            let path = tree.path(index * PAGE_VOTES)[levels..].into();
            Arc::new(Page { operator, votes: votes.into(), path, signature })
        };
        Some(Self {
            operator,
            len: votes.len(),
            pages: votes.chunks(PAGE_VOTES).enumerate().map(page).collect(),
        })
    }

    pub fn operator(&self) -> usize {
        self.operator
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn votes(&self) -> impl Iterator<Item = SignedVote<'_>> {
        self.pages.iter().flat_map(|page| (0..page.votes.len()).map(move |at| SignedVote::of(page, at)))
    }
}

impl<'a> SignedVote<'a> {
    fn of(page: &'a Arc<Page>, at: usize) -> Self {
        Self { operator: page.operator, vote: &page.votes[at], page, at }
    }

    pub fn keep(self) -> KeptVote {
        KeptVote { page: self.page.clone(), at: self.at }
    }

    /// From the vote up to the root of its batch.
    pub fn path(self) -> Vec<B256> {
        [&Tree::new(&self.page.votes).path(self.at)[..], &self.page.path].concat()
    }

    pub fn signature(self) -> Signature {
        self.page.signature
    }
}

impl KeptVote {
    pub fn signed(&self) -> SignedVote<'_> {
        SignedVote::of(&self.page, self.at)
    }
}
