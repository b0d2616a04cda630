//! Gets ciphertexts and a quorum's votes on them from the operators, as any stranger can.
//!
//! A key node refuses an ask that lacks those. So whoever tests its other checks must bring them.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use veilpay_node::Peer;
use veilpay_protocol::shares::{Acceptance, ShareAsk, Values, Warrant};
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::wire::AskCiphertexts;
use veilpay_protocol::{Class, Digest, Handle, Network, SignedVotes, Vote, VoteProof, list_name};

use crate::behaviour::lie_operator::forgery;

const RECONNECT_PAUSE: Duration = Duration::from_millis(300);
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// An operator's seat, what it voted for, and the proof of that.
type Ballot = (usize, Digest, VoteProof);

/// Keeps a stream open to each operator, until the last clone is dropped.
#[derive(Clone)]
pub struct Evidence {
    wanted: Arc<Wanted>,
    operators: Arc<[Peer]>,
    quorum: usize,
    _streams: Arc<[AbortOnDropHandle<()>]>,
}

struct Wanted {
    lists: Mutex<HashMap<Handle, List>>,
    /// To each operator's stream.
    changes: Vec<mpsc::UnboundedSender<WantResults>>,
}

struct List {
    handles: Vec<Handle>,
    ballots: Vec<Ballot>,
    waiters: Vec<mpsc::UnboundedSender<Ballot>>,
}

/// Cancels a list when its last waiter has gone.
struct Waiter<'a> {
    wanted: &'a Wanted,
    name: Handle,
    ballots: mpsc::UnboundedReceiver<Ballot>,
}

/// A read to ask key nodes for, whose values are being fetched.
pub struct Target {
    warrant: Warrant,
    values: Arc<OnceLock<Values>>,
    _fetching: AbortOnDropHandle<()>,
}

impl Evidence {
    pub fn start(network: &Network) -> Self {
        let operators = Peer::operators(network);
        let (changes, queues): (_, Vec<_>) = operators.iter().map(|_| mpsc::unbounded_channel()).unzip();
        let wanted = Arc::new(Wanted { lists: Mutex::default(), changes });
        let follow = |(seat, (operator, changes)): (usize, (&Peer, _))| {
            AbortOnDropHandle::new(tokio::spawn(wanted.clone().follow(seat, operator.clone(), changes)))
        };
        let _streams = operators.iter().zip(queues).enumerate().map(follow).collect();
        Self { wanted, operators: operators.into(), quorum: network.operators.threshold, _streams }
    }

    /// Ends once a quorum has computed all of these, which may be never.
    pub async fn values(&self, handles: &[Handle]) -> Values {
        let (mut waiter, mut tally) = (self.wanted.join(handles), HashMap::<Digest, BTreeMap<_, _>>::new());
        let (digest, voters) = loop {
            let (seat, digest, proof) = waiter.ballots.recv().await.expect("a list keeps its waiters");
            let voters = tally.entry(digest).or_default();
            voters.insert(seat, proof);
            if voters.len() >= self.quorum {
                break (digest, std::mem::take(voters));
            }
        };
        loop {
            for &seat in voters.keys() {
                let reply = self.operators[seat].call(&AskCiphertexts(handles.to_vec()), FETCH_TIMEOUT).await;
                let ciphertexts = reply.into_iter().flatten().flatten().collect();
                let values =
                    Values { ciphertexts, evidence: Acceptance::Votes(voters.values().cloned().collect()) };
                if Vote::on_list(handles, &values.digests()).digest == digest {
                    return values;
                }
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }

    pub fn target(&self, warrant: Warrant) -> Target {
        let (evidence, handles, values) =
            (self.clone(), warrant.handles().to_vec(), Arc::<OnceLock<_>>::default());
        let found = values.clone();
        let fetching = tokio::spawn(async move { _ = found.set(evidence.values(&handles).await) });
        Target { warrant, values, _fetching: AbortOnDropHandle::new(fetching) }
    }
}

impl Target {
    /// With the true values once they have come, and with forged ones until then.
    pub fn ask(&self) -> ShareAsk {
        let values = self.values.get().cloned().unwrap_or_else(|| forged_values(self.warrant.handles()));
        ShareAsk { warrant: self.warrant.clone(), values }
    }
}

/// Bytes that would decrypt, and that no quorum has voted for.
pub fn forged_values(handles: &[Handle]) -> Values {
    Values::listed(handles.iter().map(|handle| forgery(handle.limbs()).0.clone()).collect())
}

impl Wanted {
    fn join(&self, handles: &[Handle]) -> Waiter<'_> {
        let (name, (sender, ballots), mut lists) =
            (list_name(handles), mpsc::unbounded_channel(), self.lists.lock());
        let list = lists.entry(name).or_insert_with(|| {
            self.tell(&WantResults { add: vec![handles.to_vec()], cancel: Vec::new() });
            List { handles: handles.to_vec(), ballots: Vec::new(), waiters: Vec::new() }
        });
        list.ballots.iter().for_each(|ballot| _ = sender.send(ballot.clone()));
        list.waiters.push(sender);
        Waiter { wanted: self, name, ballots }
    }

    fn tell(&self, change: &WantResults) {
        self.changes.iter().for_each(|stream| _ = stream.send(change.clone()));
    }

    async fn follow(
        self: Arc<Self>,
        seat: usize,
        operator: Peer,
        mut changes: mpsc::UnboundedReceiver<WantResults>,
    ) {
        loop {
            self.converse(seat, &operator, &mut changes).await;
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn converse(
        &self,
        seat: usize,
        operator: &Peer,
        changes: &mut mpsc::UnboundedReceiver<WantResults>,
    ) -> Option<()> {
        let stream = operator.subscribe::<WantResults>(Class::Covered).await;
        while changes.try_recv().is_ok() {}
        let (outbox, mut inbox) = stream.ok()?;
        let add = self.lists.lock().values().map(|list| list.handles.clone()).collect();
        outbox.send(WantResults { add, cancel: Vec::new() }).await.then_some(())?;
        loop {
            tokio::select! {
                change = changes.recv() => outbox.send(change?).await.then_some(())?,
                batch = inbox.recv() => self.count(seat, &batch?),
            }
        }
    }

    fn count(&self, seat: usize, batch: &SignedVotes) {
        let mut lists = self.lists.lock();
        for (index, vote) in batch.votes.iter().enumerate() {
            let Some(List { ballots, waiters, .. }) = lists.get_mut(&vote.handle) else { continue };
            let ballot = ballots.push_mut((seat, vote.digest, batch.proof(index)));
            waiters.iter().for_each(|waiter| _ = waiter.send(ballot.clone()));
        }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.ballots.close();
        let mut lists = self.wanted.lists.lock();
        if lists.get(&self.name).is_some_and(|list| list.waiters.iter().all(mpsc::UnboundedSender::is_closed))
        {
            lists.remove(&self.name);
            self.wanted.tell(&WantResults { cancel: vec![self.name], add: Vec::new() });
        }
    }
}
