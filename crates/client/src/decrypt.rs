//! Decryption for one reader.

use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use tokio::time::Instant;
use veilpay_cipher::SealingKey;
use veilpay_protocol::gateway::{OpenedShares, Via};
use veilpay_protocol::{Digest, Handle, Identity, Request, RequestId, SignedRequest, needed_grants};

use crate::collector::Opening;
use crate::session::{DecryptSession, Progress, Query};
use crate::{Client, Error, Waiting};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a signed request may still be put into a block, or answered directly. It also absorbs a wrong clock.
const VALIDITY: Duration = Duration::from_secs(3600);

/// Verified plaintext.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decrypted {
    pub id: RequestId,
    /// One for each handle, in the order asked.
    pub values: Vec<Opened>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened {
    pub handle: Handle,
    pub value: i128,
    /// What the reader really sees, least significant first. For a sum they say more than its value does.
    pub limbs: Vec<i64>,
    /// Of the ciphertext that the shares were proved against.
    pub digest: Digest,
    /// Whose shares were combined.
    pub key_nodes: Vec<u8>,
}

/// A signed request that has not been sent yet. Await it.
#[must_use = "nothing is sent until this is awaited"]
pub struct Decrypt {
    pub(crate) client: Client,
    pub(crate) timeout: Duration,
    query: Query,
    key: SealingKey,
    on_progress: Option<Progress>,
}

impl Client {
    /// Asks for 1 to 32 handles under one signature, with a fresh one-time key.
    ///
    /// Handles that the reader was granted for ever open as soon as the grant is final. For any others, the request
    /// is put on the ledger and waits for its own block.
    pub fn decrypt(&self, reader: &Identity, handles: &[Handle]) -> Decrypt {
        let key = SealingKey::generate(&mut rand::thread_rng());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let request = Request {
            reader: reader.address(),
            handles: handles.to_vec(),
            public_key: key.public_key().into(),
            expiry: (now + VALIDITY).as_secs(),
        };
        let id = request.id(self.network());
        let signed = SignedRequest { signature: reader.sign(id).into(), request, grants: Vec::new() };
        let query = Query { id, signed, knows_grants: false, via: None };
        Decrypt { client: self.clone(), timeout: DEFAULT_TIMEOUT, query, key, on_progress: None }
    }
}

impl IntoFuture for Decrypt {
    type Output = Result<Decrypted, Error>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(async { Ok(self.run().await?.0) })
    }
}

impl Decrypt {
    pub fn id(&self) -> RequestId {
        self.query.id
    }

    /// For whoever would rather put the request on the ledger itself. Gateways then find it there.
    pub fn request(&self) -> &SignedRequest {
        &self.query.signed
    }

    /// Names lists that the reader was granted for ever. Those that the request does not need are left out.
    /// Unless this is called, a request that is denied looks for its lists on the ledger, and tries again.
    pub fn grants(mut self, lists: impl IntoIterator<Item = Vec<Handle>>) -> Self {
        self.query.signed.grants = needed_grants(&self.query.signed.request.handles, lists);
        self.query.knows_grants = true;
        self
    }

    /// Has the request put on the ledger, which keeps a record of it, even if it could be answered directly.
    pub fn via_ledger(mut self) -> Self {
        self.query.via = Some(Via::Ledger);
        self
    }

    /// How long to keep trying; two minutes unless set. The error then says what was still awaited.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Calls `report` whenever the request starts to wait for something else.
    pub fn on_progress(self, report: impl FnMut(Waiting) + Send + Sync + 'static) -> Self {
        Self { on_progress: Some(Box::new(report)), ..self }
    }

    pub(crate) async fn run(self) -> Result<(Decrypted, Vec<OpenedShares>), Error> {
        self.query.signed.check_sizes()?;
        let id = self.id();
        let session =
            DecryptSession::new(&self.client, self.query, self.on_progress, deadline_in(self.timeout));
        let Opening { values, shares } = session.run(self.key).await?;
        Ok((Decrypted { id, values }, shares))
    }
}

/// A time-out too long for the clock to count is as good as a year.
pub(crate) fn deadline_in(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(Duration::from_secs(365 * 24 * 3600))
}
