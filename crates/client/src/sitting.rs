//! The key nodes that a client takes answers from, as they change.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use veilpay_chain::{Rpc, Tag};
use veilpay_cipher::{Combiner, PublicKeys};
use veilpay_protocol::Network;

use crate::Error;

/// For so long after a change, retired key nodes and a gateway could pass for the committee.
const TRUSTED_FOR: Duration = Duration::from_secs(60);
/// An old payslip needs no ledger, so one that is down delays a read by no more than this.
const LEDGER_PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(200);

/// One epoch of the key nodes.
pub(crate) struct Epoch {
    pub network: Arc<Network>,
    pub keys: PublicKeys,
    pub combiner: Combiner,
}

impl Epoch {
    /// `block` must be final. An input under a key that a reorganization replaced would be lost.
    pub async fn read(rpc: &Rpc, network: &Network, block: Tag) -> Result<Self, Error> {
        let (network, keys) = rpc.sitting(network, block).await?;
        if keys.is_empty() {
            return Err(Error::NoKey);
        }
        let keys = PublicKeys::from_bytes(&keys)?;
        Ok(Self {
            combiner: Combiner::new(&keys, network.key_nodes.threshold)?,
            network: Arc::new(network),
            keys,
        })
    }

    pub fn number(&self) -> u32 {
        self.network.key_nodes.epoch
    }
}

/// The newest epoch that the ledger has shown.
pub(crate) struct Sitting {
    newest: Mutex<Arc<Epoch>>,
    looked_at: Mutex<Instant>,
    /// Held during a look at the ledger, so that any number of reads make one.
    looking: tokio::sync::Mutex<()>,
}

impl Sitting {
    pub fn new(epoch: Arc<Epoch>) -> Self {
        Self { newest: Mutex::new(epoch), looked_at: Instant::now().into(), looking: ().into() }
    }

    pub fn newest(&self) -> Arc<Epoch> {
        self.newest.lock().clone()
    }

    /// For the start of a read.
    pub async fn refresh(&self, rpc: &Rpc) {
        self.look_unless_within(TRUSTED_FOR, LEDGER_PATIENCE, rpc).await;
    }

    /// Those whose signatures a contract takes now. They are seated some blocks before they answer.
    pub async fn at_head(&self, rpc: &Rpc) -> Arc<Network> {
        let known = self.newest().network.clone();
        match timeout(LEDGER_PATIENCE, rpc.sitting(&known, Tag::Latest)).await {
            Ok(Ok((found, _))) if found.key_nodes.epoch > known.key_nodes.epoch => Arc::new(found),
            _ => known,
        }
    }

    /// Returns once this epoch or a later one is final, which may be never.
    pub async fn reach(&self, number: u32, rpc: &Rpc) {
        while self.newest().number() < number {
            self.look_unless_within(POLL, TRUSTED_FOR, rpc).await;
            if self.newest().number() < number {
                sleep(POLL).await;
            }
        }
    }

    async fn look_unless_within(&self, age: Duration, patience: Duration, rpc: &Rpc) {
        // The lock passes from one task to the next. If every read took it, a queue there would never clear.
        if !self.has_looked_within(age) {
            // Boxed, or every read would carry room for calls to the ledger.
            Box::pin(self.look_in_turn(age, patience, rpc)).await;
        }
    }

    fn has_looked_within(&self, age: Duration) -> bool {
        self.looked_at.lock().elapsed() < age
    }

    async fn look_in_turn(&self, age: Duration, patience: Duration, rpc: &Rpc) {
        let Ok(_looking) = timeout(patience, self.looking.lock()).await else { return };
        if self.has_looked_within(age) {
            return;
        }
        let known = self.newest();
        // The header is for the next permit to name.
        let (header, epoch) = (rpc.header(Tag::Finalized), Epoch::read(rpc, &known.network, Tag::Finalized));
        if let (_, Ok(Ok(found))) = tokio::join!(timeout(patience, header), timeout(patience, epoch))
            && found.number() > known.number()
        {
            *self.newest.lock() = Arc::new(found);
        }
        *self.looked_at.lock() = Instant::now();
    }
}
