//! Decryption for one reader.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use veilpay_chain::Tag;
use veilpay_cipher::{MAX_BOUND, SessionKey};
use veilpay_protocol::gateway::DecryptCall;
use veilpay_protocol::{
    Address, Fold, Handle, Identity, Read, Request, RequestId, SignedRequest, Via, needed_grants,
};

use crate::permits::ReadSession;
use crate::query::{Query, Way};
use crate::race::{Finality, Progress, Race};
use crate::refusal::Refusal;
use crate::{Client, Error, Opened, Waiting};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a signed request may still be put into a block.
const VALIDITY_S: u64 = 3600;
/// Before a denied request is sent again as it was, because the search for its lists failed or found nothing new.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// For each block that has yet to become final.
const FINALITY_POLL: Duration = Duration::from_millis(250);

/// Verified plaintext.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decrypted {
    /// Of the read that was answered.
    pub id: RequestId,
    /// One for each handle, in the order asked.
    pub values: Vec<Opened>,
}

/// A read that has not been sent yet. Await it.
///
/// Set its lists, way and fold before asking for its [`id`](Self::id).
#[must_use = "nothing is sent until this is awaited"]
pub struct Decrypt {
    pub(crate) client: Client,
    pub(crate) timeout: Duration,
    reader: Identity,
    read: Read,
    /// Made when first needed, so that setting the options costs no signatures.
    direct: OnceLock<Query>,
    on_ledger: OnceLock<Query>,
    is_for_ledger: bool,
    /// Whether the caller has named the lists, so that none are looked for after a denial.
    knows_grants: bool,
    expected: u64,
    on_progress: Option<Progress>,
    finality: Option<Finality>,
}

impl Client {
    /// Asks for 1 to 32 handles. Many reads of one reader that are awaited together travel in few calls.
    ///
    /// Handles that the reader was granted for ever open as soon as the grant is final, under a permit that it signs
    /// about once an hour. For any others it signs a request, which is put on the ledger and waits for its own block.
    pub fn decrypt(&self, reader: &Identity, handles: &[Handle]) -> Decrypt {
        Decrypt {
            client: self.clone(),
            timeout: DEFAULT_TIMEOUT,
            reader: reader.clone(),
            read: Read::new(handles.to_vec()),
            direct: OnceLock::new(),
            on_ledger: OnceLock::new(),
            is_for_ledger: false,
            knows_grants: false,
            expected: MAX_BOUND,
            on_progress: None,
            finality: None,
        }
    }

    /// The permit under which this reader's direct reads are made now.
    pub fn session_of(&self, reader: &Identity) -> Arc<ReadSession> {
        let block = self.rpc().known_final_header().map(|block| (block.id(), block.timestamp));
        self.shared.permits.of(reader, self.network(), block.unwrap_or_default())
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
        let key = SessionKey::from_bytes(&anyone.sealing_secret());
        let on_ledger =
            Query::on_ledger(self.network(), &anyone, Request::public(handles.to_vec()), key).into();
        // The value is no secret, and a contract's check is nearly always zero.
        Decrypt { on_ledger, knows_grants: true, expected: 1, ..self.decrypt(&anyone, handles) }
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
    /// The id by which gateways, key nodes and the ledger know the read. One that turns out to need the ledger, or
    /// other lists, is made again, perhaps under another id.
    pub fn id(&self) -> RequestId {
        self.query().id
    }

    /// The account whose grants count.
    pub fn reader(&self) -> Address {
        self.reader.address()
    }

    /// Makes this a read [by the ledger](Self::via_ledger), for whoever would rather put its request there itself.
    /// Gateways then find it there.
    pub fn request(&self) -> &SignedRequest {
        match &self.ledger_query().way {
            Way::Ledger(signed) => signed,
            Way::Direct(_) => unreachable!("it was made for the ledger"),
        }
    }

    /// What would be sent first to the gateway in this place of the network file. Panics if there is none.
    pub fn call(&self, gateway: usize) -> DecryptCall {
        match &self.query().way {
            Way::Ledger(signed) => SignedRequest::clone(signed).into(),
            Way::Direct(session) => session.ask(gateway, vec![self.read.clone()]).into(),
        }
    }

    // Off by default. Gain: a true denial needs no search of the whole ledger. That search took 11 ms for
    // 2,000 empty blocks on loopback, which works out at 3 s for a week's ledger. Why off: only the
    // application knows its lists, and one that is left out gets the read denied. Turn on: whenever it knows
    // them all, or that there are none. See journal/bugs/treasury-denied.md.
    /// Names lists that the reader was granted for ever. Those that the request does not need are left out.
    /// Unless this is called, a request that is denied looks for its lists on the ledger, and is made again with
    /// them. It is then denied only once the whole ledger has been searched, which may take long.
    pub fn grants(mut self, lists: impl IntoIterator<Item = Vec<Handle>>) -> Self {
        self.edit().grants = needed_grants(&self.read.handles, lists);
        self.knows_grants = true;
        self
    }

    // Off by default. Gain: the ledger keeps a record of the read. Not measured. Why off: it costs gas and
    // waits for finality. In single runs of different commits, a flood's p99 was 7.32 s this way, and an old
    // value's 0.15 s directly (journal/early-figures/round-3.md). Turn on: when a read has to be on record. See
    // journal/direct-reads.md.
    /// Has the request put on the ledger, which keeps a record of it, even if it could be answered directly.
    pub fn via_ledger(mut self) -> Self {
        self.is_for_ledger = true;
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
    /// only one gateway is troubled until then, and no denial is believed. Such a read also never waits behind this
    /// client's others, so give it for every payslip.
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

    /// What was signed or named for the read as it stood is made anew.
    fn edit(&mut self) -> &mut Read {
        self.direct.take();
        self.is_for_ledger |= self.on_ledger.take().is_some();
        &mut self.read
    }

    fn query(&self) -> &Query {
        if self.is_for_ledger || self.on_ledger.get().is_some() {
            return self.ledger_query();
        }
        self.direct.get_or_init(|| Query::direct(self.client.session_of(&self.reader), self.read.clone()))
    }

    fn ledger_query(&self) -> &Query {
        self.on_ledger.get_or_init(|| {
            let (key, Read { handles, grants, fold }) =
                (SessionKey::generate(&mut rand::thread_rng()), self.read.clone());
            let expiry = self.client.shared.permits.now().saturating_add(VALIDITY_S);
            let request = Request::new(self.reader.address(), handles, key.public_key().into(), expiry);
            let request = Request { grants, fold, via: Via::Ledger, ..request };
            Query::on_ledger(self.client.network(), &self.reader, request, key)
        })
    }

    /// What calls the ledger is boxed, since it is large and few reads need it.
    pub(crate) async fn run(mut self) -> Result<Decrypted, Error> {
        let deadline = deadline_in(self.timeout);
        let on_progress = self.on_progress.take().map(|report| Arc::new(Mutex::new(report)));
        loop {
            self.read.check_sizes()?;
            let query = self.query();
            let report =
                on_progress.clone().map(|report| Box::new(move |waiting| report.lock()(waiting)) as Progress);
            let on_denial = Notify::new();
            let early = self.finality.clone().filter(|finality| finality.peek().is_none());
            let race = Race::new(&self.client, query, report, &on_denial, self.finality.clone());
            let outcome = tokio::select! {
                biased;
                outcome = race.run(self.expected, deadline) => outcome?,
                Some(grants) = self.find_grants_early(&on_denial), if !self.knows_grants => {
                    self.edit().grants = grants;
                    continue;
                }
            };
            match outcome {
                Ok(values) => return Ok(Decrypted { id: query.id, values }),
                // An endpoint that lags has yet to get the grant, or is still on a fork without it.
                Err(Refusal::Denied) if let Some(finality) = early => {
                    timeout_at(deadline, finality).await.map_err(|_| Waiting::Finality)?;
                }
                Err(Refusal::Denied) if !self.knows_grants => {
                    timeout_at(deadline, Box::pin(self.look_for_grants()))
                        .await
                        .map_err(|_| Error::StillSearching)??;
                }
                Err(Refusal::Denied) => return Err(Error::Denied),
                Err(Refusal::NeedsLedger) => self.is_for_ledger = true,
                Err(Refusal::Outdated) => _ = self.edit(),
                // The ledger's time may be the one that is wrong, but it is the one that counts.
                Err(Refusal::Misdated { ledger_time_s }) => {
                    if Instant::now() >= deadline {
                        return Err(Error::Expired);
                    }
                    self.client.shared.permits.set_time(ledger_time_s);
                    self.edit();
                }
            }
        }
    }

    /// Searches while a denial waits for a higher block, which an idle ledger does not make. The head may be on an
    /// abandoned fork, so finding nothing proves nothing.
    async fn find_grants_early(&self, on_denial: &Notify) -> Option<Vec<Vec<Handle>>> {
        on_denial.notified().await;
        loop {
            match Box::pin(self.client.find_grants(self.reader.address(), &self.read)).await {
                Ok(found) => return found.filter(|grants| *grants != self.read.grants),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// The ledger denies the request as it was sent. That ends it, unless all that it lacked were lists.
    async fn look_for_grants(&mut self) -> Result<(), Error> {
        match self.client.find_grants(self.reader.address(), &self.read).await {
            Ok(None) => return Err(Error::Denied),
            Ok(Some(grants)) if grants != self.read.grants => self.edit().grants = grants,
            Ok(Some(_)) | Err(_) => sleep(RETRY_PAUSE).await,
        }
        Ok(())
    }
}

/// A time-out too long for the clock to count is as good as a year.
pub(crate) fn deadline_in(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(Duration::from_secs(365 * 24 * 3600))
}
