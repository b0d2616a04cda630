//! A reader's permits, and the keys under which key nodes answer it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::SystemTime;

use parking_lot::Mutex;
use veilpay_cipher::{Channel, SessionKey};
use veilpay_protocol::gateway::{Ask, DirectReads};
use veilpay_protocol::permit::{PERMIT_LIFETIME_S, Permit, SignedPermit, Ticket};
use veilpay_protocol::{Address, B256, BlockId, Identity, Network, Read, RequestId};

use crate::calls::Outbox;

/// A permit is asked for this much less than its hour, and is replaced this long before its end. So a reader's clock
/// may be that far off either way before it costs a call.
pub(crate) const CLOCK_SLACK_S: u64 = 300;
/// A client that reads for more accounts than this signs again now and then.
const MAX_PERMITS: usize = 4096;
/// Far more than key nodes make in an hour. A gateway can make up any number.
const MAX_CHANNELS: usize = 256;

/// A signed permit with its secrets. A [`Client`](crate::Client) makes and renews these by itself.
pub struct ReadSession {
    id: B256,
    permit: SignedPermit,
    /// In the order of the network's gateways.
    tickets: Vec<Ticket>,
    pub(crate) channels: Arc<Channels>,
    pub(crate) outbox: Outbox,
}

impl ReadSession {
    /// Lets a new session key read what `app` has granted to `reader` for ever, or any contract if `app` is zero. It
    /// counts in the hour before the Unix second `expires_at`, if `block` is a recent final one.
    pub fn new(network: &Network, reader: &Identity, app: Address, expires_at: u64, block: BlockId) -> Self {
        let key = SessionKey::generate(&mut rand::thread_rng());
        let addresses: Vec<_> = network.gateways.iter().map(|gateway| gateway.address).collect();
        let (tickets, gateways) = Ticket::issue(&rand::random(), &addresses);
        let permit = Permit {
            account: reader.address(),
            session_key: key.public_key().into(),
            app,
            expires_at,
            block_number: block.number,
            block_hash: block.hash,
            gateways,
        };
        let id = permit.id(network);
        let permit = SignedPermit { permit, signature: reader.sign(id) };
        Self { id, permit, tickets, channels: Channels::new(key), outbox: Outbox::default() }
    }

    /// What the reader has signed.
    pub fn permit(&self) -> &SignedPermit {
        &self.permit
    }

    /// What key nodes seal their shares to.
    pub fn key(&self) -> &SessionKey {
        &self.channels.key
    }

    /// The id by which gateways and key nodes know this read.
    pub fn id_of(&self, read: &Read) -> RequestId {
        read.id(self.id)
    }

    /// What to ask of the gateway in this place of the network file. Panics if there is none.
    pub fn ask(&self, gateway: usize, reads: Vec<Read>) -> Ask {
        Ask::Direct(DirectReads { permit: self.permit, ticket: self.tickets[gateway].clone(), reads })
    }
}

/// A session key, and the secrets that it has agreed with key nodes so far.
pub(crate) struct Channels {
    key: SessionKey,
    known: Mutex<HashMap<B256, Option<Channel>>>,
}

impl Channels {
    pub fn new(key: SessionKey) -> Arc<Self> {
        Arc::new(Self { key, known: Mutex::default() })
    }

    /// With each of these answer keys. New ones are agreed together, which costs less.
    pub fn with(&self, answer_keys: &[B256]) -> Vec<Option<Channel>> {
        let mut known = self.known.lock();
        if known.len() > MAX_CHANNELS {
            known.clear();
        }
        let new: Vec<_> =
            answer_keys.iter().filter(|key| !known.contains_key(*key)).map(|key| key.0).collect();
        if !new.is_empty() {
            known.extend(new.iter().map(B256::from).zip(self.key.channels(&new)));
        }
        answer_keys.iter().map(|key| known[key].clone()).collect()
    }
}

/// The permit that each of a client's readers is using.
#[derive(Default)]
pub(crate) struct Permits {
    sessions: Mutex<HashMap<Address, Arc<ReadSession>>>,
    /// What to add to this machine's clock, once the ledger has shown it to be wrong.
    correction_s: AtomicI64,
}

impl Permits {
    /// `block` is a final one, of the Unix second `final_time_s`. Nodes go by the later of that and their clocks.
    pub fn of(
        &self,
        reader: &Identity,
        network: &Network,
        (block, final_time_s): (BlockId, u64),
    ) -> Arc<ReadSession> {
        let now = self.now().max(final_time_s);
        let lasts = |session: &&Arc<ReadSession>| {
            let permit = &session.permit.permit;
            permit.is_current(now) && permit.is_current(now.saturating_add(CLOCK_SLACK_S))
        };
        if let Some(session) = self.sessions.lock().get(&reader.address()).filter(lasts) {
            return session.clone();
        }
        let expires_at = now.saturating_add(PERMIT_LIFETIME_S - CLOCK_SLACK_S);
        let session = Arc::new(ReadSession::new(network, reader, Address::ZERO, expires_at, block));
        let mut sessions = self.sessions.lock();
        if sessions.len() >= MAX_PERMITS {
            sessions.clear();
        }
        sessions.insert(reader.address(), session.clone());
        session
    }

    /// Its reader signs anew, unless it has already.
    pub fn forget(&self, session: &ReadSession) {
        self.sessions.lock().retain(|_, held| held.id != session.id);
    }

    /// Unix seconds.
    pub fn now(&self) -> u64 {
        clock_s().saturating_add_signed(self.correction_s.load(Ordering::Relaxed))
    }

    /// From now on, dates permits and requests as if it were this Unix second.
    pub fn set_time(&self, time_s: u64) {
        self.correction_s.store(time_s.checked_signed_diff(clock_s()).unwrap_or(0), Ordering::Relaxed);
    }
}

fn clock_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
