//! Decryption for one reader.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use veilpay_chain::Tag;
use veilpay_cipher::{MAX_BOUND, SealingKey};
use veilpay_protocol::{Fold, Handle, Identity, Request, RequestId, SignedRequest, Via, needed_grants};

use crate::session::{DecryptSession, Finality, Progress, Query};
use crate::{Client, Error, Opened, Waiting};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a signed request may still be put into a block, or answered directly.
const VALIDITY: Duration = Duration::from_secs(3600);
/// Before a denied request is sent again as it was, because the search for its lists failed or found nothing new.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// For each block that has yet to become final.
const FINALITY_POLL: Duration = Duration::from_millis(250);

/// Verified plaintext.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decrypted {
    /// Of the request that was answered.
    pub id: RequestId,
    /// One for each handle, in the order asked.
    pub values: Vec<Opened>,
}

/// A request that has not been sent yet. Await it.
///
/// Its lists, way and fold are signed, so set them before asking for its [`id`](Self::id).
#[must_use = "nothing is sent until this is awaited"]
pub struct Decrypt {
    pub(crate) client: Client,
    pub(crate) timeout: Duration,
    reader: Identity,
    request: Request,
    /// Signed when first needed, so that setting the options costs no signatures.
    query: OnceLock<Query>,
    /// Whether the caller has named the lists, so that none are looked for after a denial.
    knows_grants: bool,
    expected: u64,
    key: SealingKey,
    on_progress: Option<Progress>,
    finality: Option<Finality>,
}

impl Client {
    /// Asks for 1 to 32 handles under one signature, with a fresh one-time key.
    ///
    /// Handles that the reader was granted for ever open as soon as the grant is final. For any others, the request
    /// is put on the ledger and waits for its own block.
    pub fn decrypt(&self, reader: &Identity, handles: &[Handle]) -> Decrypt {
        let key = SealingKey::generate(&mut rand::thread_rng());
        let expiry = unix_now() + VALIDITY.as_secs();
        Decrypt {
            client: self.clone(),
            timeout: DEFAULT_TIMEOUT,
            reader: reader.clone(),
            request: Request::new(reader.address(), handles.to_vec(), key.public_key().into(), expiry),
            query: OnceLock::new(),
            knows_grants: false,
            expected: MAX_BOUND,
            key,
            on_progress: None,
            finality: None,
        }
    }

    /// Ends when `block` is final, or the ledger fails to say. It makes no call if that is known already.
    pub fn until_final(&self, block: u64) -> impl Future<Output = ()> + Clone + Send + use<> {
        let rpc = self.rpc().clone();
        let wait = async move {
            while rpc.known_finalized() < block
                && let Ok(Ok(finalized)) = timeout(4 * FINALITY_POLL, rpc.header(Tag::Finalized)).await
            {
                sleep(FINALITY_POLL * block.saturating_sub(finalized.number).min(4) as u32).await;
            }
        };
        wait.boxed().shared()
    }

    /// The [request that everyone makes](Request::public) for these public handles.
    pub(crate) fn decrypt_as_anyone(&self, handles: &[Handle]) -> Decrypt {
        let anyone = Identity::anyone();
        let (request, key) =
            (Request::public(handles.to_vec()), SealingKey::from_bytes(&anyone.sealing_secret()));
        // The value is no secret, and a contract's check is nearly always zero.
        Decrypt { request, key, knows_grants: true, expected: 1, ..self.decrypt(&anyone, handles) }
    }
}

impl IntoFuture for Decrypt {
    type Output = Result<Decrypted, Error>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.run())
    }
}

impl Decrypt {
    /// The id by which gateways, key nodes and the ledger know the request.
    pub fn id(&self) -> RequestId {
        self.query().id
    }

    /// For whoever would rather put the request on the ledger itself. Gateways then find it there.
    pub fn request(&self) -> &SignedRequest {
        &self.query().signed
    }

    // Off by default. Gain: a true denial needs no search of the whole ledger. That search took 11 ms for
    // 2,000 empty blocks on loopback, which works out at 3 s for a week's ledger. Why off: only the
    // application knows its lists, and one that is left out gets the read denied. Turn on: whenever it knows
    // them all, or that there are none. See journal/bugs/treasury-denied.md.
    /// Names lists that the reader was granted for ever. Those that the request does not need are left out.
    /// Unless this is called, a request that is denied looks for its lists on the ledger, and is made again with
    /// them, under another id. It is then denied only once the whole ledger has been searched, which may take long.
    pub fn grants(mut self, lists: impl IntoIterator<Item = Vec<Handle>>) -> Self {
        self.edit().grants = needed_grants(&self.request.handles, lists);
        self.knows_grants = true;
        self
    }

    // Off by default. Gain: the ledger keeps a record of the read. Not measured. Why off: it costs gas and
    // waits for finality. In single runs of different commits, a flood's p99 was 7.32 s this way, and an old
    // value's 0.15 s directly (journal/early-figures/round-3.md). Turn on: when a read has to be on record. See
    // journal/direct-reads.md.
    /// Has the request put on the ledger, which keeps a record of it, even if it could be answered directly.
    pub fn via_ledger(mut self) -> Self {
        self.edit().via = Via::Ledger;
        self
    }

    // Off by default. Gain: the reader sees each limb. Not measured. Why off: folding took a reader's work
    // for a statement from 9,730 to 7,170 us, and a key node's from 2,290 to 1,680, when it went further than
    // it now does. Turn on: to make carries. See journal/one-proof.md and
    // journal/bugs/gateway-times-the-pay.md.
    /// Has every limb decrypted by itself, which [`Client::encrypt_carries`] needs. It costs more.
    pub fn unfolded(mut self) -> Self {
        self.edit().fold = Fold::None;
        self
    }

    // Off by default. Gain: decoding does not search a limb's whole bound. That was not measured by itself;
    // the whole search took the SDK 251 s for a treasury near the largest bound, where stopping at the value
    // took 34 s. Why off: whoever times the reader can tell a value that is larger than this. Turn on: for a
    // value that is public, or is known to lie far within its bound. See
    // journal/bugs/gateway-times-the-pay.md.
    /// Says how large a limb is expected to be, if that is far below its handle's bound, as after `Veil.normalize`.
    /// Decoding is then quicker. A larger limb still opens, but whoever times the reader learns that it is larger.
    pub fn expecting(self, magnitude: u64) -> Self {
        Self { expected: magnitude, ..self }
    }

    // Off by default. Gain: a new payslip is asked of one gateway, and not of all three. Why off: only the
    // application knows the block. Turn on: whenever a value may be asked for before its grant is final. See
    // journal/lists-and-paths.md.
    /// `finality` ends when the grant is final, as [`Client::until_final`] does. No answer can exist before that, so
    /// only one gateway is troubled until then, and no denial is believed.
    pub fn final_after(self, finality: impl Future<Output = ()> + Send + 'static) -> Self {
        Self { finality: Some(finality.boxed().shared()), ..self }
    }

    /// How long to keep trying; two minutes unless set. The error then says what was still awaited.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Calls `report` whenever the request starts to wait for something else.
    pub fn on_progress(self, report: impl FnMut(Waiting) + Send + Sync + 'static) -> Self {
        Self { on_progress: Some(Box::new(report)), ..self }
    }

    fn edit(&mut self) -> &mut Request {
        self.query.take();
        &mut self.request
    }

    fn query(&self) -> &Query {
        self.query.get_or_init(|| {
            let id = self.request.id(self.client.network());
            let signature = self.reader.sign(id).into();
            Query { id, signed: SignedRequest { request: self.request.clone(), signature } }
        })
    }

    /// What calls the ledger is boxed, since it is large and few reads need it.
    pub(crate) async fn run(mut self) -> Result<Decrypted, Error> {
        let deadline = deadline_in(self.timeout);
        let on_progress = self.on_progress.take().map(|report| Arc::new(Mutex::new(report)));
        loop {
            let query = self.query().clone();
            query.signed.check_sizes()?;
            let id = query.id;
            let report =
                on_progress.clone().map(|report| Box::new(move |waiting| report.lock()(waiting)) as Progress);
            let on_denial = Notify::new();
            let early = self.finality.clone().filter(|finality| finality.peek().is_none());
            let session = DecryptSession::new(&self.client, query, report, &on_denial, deadline)
                .awaiting(self.finality.clone());
            let outcome = tokio::select! {
                biased;
                outcome = session.run(self.key.clone(), self.expected) => outcome,
                Some(grants) = self.find_grants_early(&on_denial), if !self.knows_grants => {
                    self.edit().grants = grants;
                    continue;
                }
            };
            match outcome {
                Ok(values) => return Ok(Decrypted { id, values }),
                // An endpoint that lags has yet to get the grant, or is still on a fork without it.
                Err(Error::Denied) if let Some(finality) = early => {
                    timeout_at(deadline, finality).await.map_err(|_| Waiting::Finality)?;
                }
                Err(Error::Denied) if !self.knows_grants => {
                    timeout_at(deadline, Box::pin(self.look_for_grants()))
                        .await
                        .map_err(|_| Error::StillSearching)??;
                }
                Err(Error::Expired) if unix_now() <= self.request.expiry => {
                    timeout_at(deadline, Box::pin(self.date_by_the_ledger()))
                        .await
                        .map_err(|_| Error::Expired)?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// The ledger's time is ahead of this machine's. It may be the one that is wrong, and it never goes back.
    async fn date_by_the_ledger(&mut self) {
        match self.client.rpc().header(Tag::Latest).await {
            Ok(head) if head.timestamp > self.request.expiry => {
                self.edit().expiry = head.timestamp.saturating_add(VALIDITY.as_secs());
            }
            Ok(_) | Err(_) => sleep(RETRY_PAUSE).await,
        }
    }

    /// Searches while a denial waits for a higher block, which an idle ledger does not make. The head may be on an
    /// abandoned fork, so finding nothing proves nothing.
    async fn find_grants_early(&self, on_denial: &Notify) -> Option<Vec<Vec<Handle>>> {
        on_denial.notified().await;
        loop {
            match Box::pin(self.client.find_grants(&self.query().signed)).await {
                Ok(found) => return found.filter(|grants| *grants != self.request.grants),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// The ledger denies the request as it was sent. That ends it, unless all that it lacked were lists.
    async fn look_for_grants(&mut self) -> Result<(), Error> {
        match self.client.find_grants(&self.query().signed).await {
            Ok(None) => return Err(Error::Denied),
            Ok(Some(grants)) if grants != self.request.grants => self.edit().grants = grants,
            Ok(Some(_)) | Err(_) => sleep(RETRY_PAUSE).await,
        }
        Ok(())
    }
}

fn unix_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// A time-out too long for the clock to count is as good as a year.
pub(crate) fn deadline_in(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(Duration::from_secs(365 * 24 * 3600))
}
