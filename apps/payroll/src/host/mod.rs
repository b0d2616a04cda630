//! Runs payroll's client in a program, with keys of its own.

mod io;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use alloy_primitives::{Address, B256, Bytes, Log, U256};
use futures::{TryFutureExt, future::try_join_all};
use parking_lot::Mutex;
use serde_json::json;
use tokio::{
    sync::{OnceCell, Semaphore},
    task::JoinHandle,
    time::{Instant, sleep},
};
use veilpay_chain::{RpcError, SendError, Sender, Tag, Tx, Watcher};
use veilpay_client::Client;
use veilpay_payroll_client::{
    Employer, Founding, Host, HostError, Message, Network, checks_in, earlier_reader_secrets, reader_secret,
};
use veilpay_protocol::Identity;
use veilpay_token::{Error as TokenError, Relayer};

pub(crate) use self::io::contracts_among;
use crate::{
    Error,
    outcome::{refusing_for_good, within},
    relayed::{self, Employee},
};

/// Enough batches for 1,000 payments in one block, and few enough not to crowd the ledger's pool, even behind a gap.
const TRANSACTIONS_IN_POOL: usize = 32;
/// Added to an estimate, since an advance may settle first. A dismissal or a new limit then runs more programs.
const SPARE_GAS: u64 = 500_000;
/// The longest that a read of the ledger is tried again.
const OUTAGE: Duration = Duration::from_secs(15);
/// By the bundled ledger, before its final block.
const STATES_KEPT: u64 = 8;
/// One ether pays for five million gas at the default cap on fees, which is more than any command of a worker takes.
const PLENTY_WEI: u64 = 10u64.pow(18);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Whose keys a [`Native`] host has.
pub struct Keys {
    /// It signs and reads.
    pub own: Arc<Identity>,
    /// A contract wallet (ERC-1271) that takes the signatures of `own` for its own.
    pub wallet: Option<Address>,
    /// Sends the transactions in place of `own`, and pays for their gas.
    pub payer: Option<Arc<Identity>>,
}

/// A network's client, and some keys. Clones share them.
#[derive(Clone)]
pub struct Native(Arc<Shared>);

struct Shared {
    client: Client,
    keys: Keys,
    reader: Arc<Identity>,
    earlier_readers: Vec<Arc<Identity>>,
    timeout: Duration,
    /// Only whoever sends transactions has to follow the ledger's blocks.
    sender: OnceCell<Sender>,
    relayer: OnceLock<Fallback>,
    pool: Semaphore,
    has_present_code: OnceCell<()>,
    has_changed: AtomicBool,
    only_reads: AtomicBool,
    snapshot: Mutex<Option<Snapshot>>,
    /// By reader and handle.
    values: Mutex<Option<BTreeMap<(Address, B256), i128>>>,
    /// By check, those that its transactions have published, and that the client has not asked for yet.
    attesting: Mutex<BTreeMap<B256, Attesting>>,
}

type Attesting = JoinHandle<Result<(i128, Bytes), veilpay_client::Error>>;

/// The relayer that sends what a worker cannot pay for.
#[derive(Clone)]
struct Fallback {
    url: String,
    has_gas: bool,
}

/// One final block, and what was read from it.
#[derive(Default)]
struct Snapshot {
    block: Option<Tag>,
    outputs: BTreeMap<(Address, Bytes), Bytes>,
}

impl Snapshot {
    /// `None` if it has moved on to another block.
    fn outputs_at(&mut self, block: Tag) -> Option<&mut BTreeMap<(Address, Bytes), Bytes>> {
        (self.block == Some(block)).then_some(&mut self.outputs)
    }
}

impl Native {
    /// `timeout` is for each decryption, and each wait for a transaction.
    pub fn new(client: Client, keys: Keys, timeout: Duration) -> Self {
        let (reader, earlier_readers) = readers_of(&client, &keys.own, keys.wallet);
        let (pool, sender) = (Semaphore::new(TRANSACTIONS_IN_POOL), OnceCell::new());
        Self(Arc::new(Shared {
            client,
            keys,
            reader,
            earlier_readers,
            timeout,
            sender,
            relayer: OnceLock::new(),
            pool,
            has_present_code: OnceCell::new(),
            has_changed: false.into(),
            only_reads: false.into(),
            snapshot: Mutex::default(),
            values: Mutex::default(),
            attesting: Mutex::default(),
        }))
    }

    /// The network's client.
    pub fn client(&self) -> &Client {
        &self.0.client
    }

    /// That of each decryption, and each wait for a transaction.
    pub fn timeout(&self) -> Duration {
        self.0.timeout
    }

    /// Who acts: the wallet, if there is one.
    pub fn actor(&self) -> Address {
        self.0.keys.wallet.unwrap_or(self.0.keys.own.address())
    }

    /// The key that reads for this actor's firms. For a plain key the pages derive the same one. For a contract wallet it
    /// is the signer's own.
    pub fn reader(&self) -> Address {
        self.0.reader.address()
    }

    /// The keys that earlier releases derived from this signer's signature for a contract wallet, and gave its money.
    pub fn earlier_readers(&self) -> Vec<Address> {
        self.0.earlier_readers.iter().map(|it| it.address()).collect()
    }

    /// Its own key, or one of its readers.
    pub fn key_of(&self, address: Address) -> Result<&Arc<Identity>, Error> {
        let mut keys = [&self.0.keys.own, &self.0.reader].into_iter().chain(&self.0.earlier_readers);
        keys.find(|key| key.address() == address).ok_or(Error::NoKey(address))
    }

    /// From now on it reads one final block, and nothing of that twice, until it has itself changed something
    /// or the ledger has dropped that state. That suits a reader who waits for nobody else. It begins with the newest
    /// final block that the client has seen, which saves one that has just connected a round trip.
    pub fn read_one_block(&self) {
        let block = self.client().rpc().known_final_header().map(|it| it.tag());
        *self.0.snapshot.lock() = Some(Snapshot { block, ..Snapshot::default() });
    }

    /// Makes these views ahead, for a host that [reads one block](Self::read_one_block). One that fails is made again
    /// when it is needed.
    pub async fn look_ahead(&self, to: Address, calls: &[Bytes]) {
        let _ = self.call_each(to, calls).await;
    }

    /// From now on it decrypts no value twice. They never change, and a command needs some of them many times.
    pub fn keep_values(&self) {
        self.0.values.lock().get_or_insert_default();
    }

    /// From now on it sends and signs nothing. That is what keeps a dry run dry, whatever it calls.
    pub fn forbid_changes(&self) {
        self.0.only_reads.store(true, Ordering::Relaxed);
    }

    /// Whether changes are [forbidden](Self::forbid_changes).
    pub fn only_reads(&self) -> bool {
        self.0.only_reads.load(Ordering::Relaxed)
    }

    /// From now on the network's relayer, if there is one, sends each of a worker's calls that this key cannot pay for.
    pub async fn relay_without_gas(&self) -> Result<(), Error> {
        let (Some(url), None) = (&self.client().network().registrar_url, &self.0.keys.payer) else {
            return Ok(());
        };
        let (rpc, own) = (self.client().rpc(), self.0.keys.own.address());
        let wei = self.patiently(|| rpc.balance(own, Tag::Latest)).await?;
        if wei < U256::from(PLENTY_WEI) {
            self.0.relayer.get_or_init(|| Fallback { url: url.clone(), has_gas: !wei.is_zero() });
        }
        Ok(())
    }

    /// How a `worker` who is paid in `token` uses the network's relayer, after [`relay_without_gas`](Self::relay_without_gas).
    pub fn token_relayer(&self, token: Address, worker: Option<Employee>) -> Option<Relayer> {
        let (host, relayer) = (self.clone(), worker.and(self.0.relayer.get().cloned())?);
        Some(Box::new(move |data| {
            let (host, relayer) = (host.clone(), relayer.clone());
            Box::pin(async move {
                let sent = host.pay_or_relay(&relayer, token, data, worker).await;
                sent.map_err(|error| match error {
                    Error::Refused(revert) => SendError::Reverted(revert).into(),
                    Error::NoRelayer => TokenError::NoRelayer,
                    Error::Unknown(cause) => TokenError::Unknown(cause),
                    other => TokenError::Unknown(other.to_string()),
                })
            })
        }))
    }

    /// Whether one of its transactions has taken effect.
    pub fn has_changed(&self) -> bool {
        self.0.has_changed.load(Ordering::Relaxed)
    }

    /// Waits for what an interrupted process may have left on its way, so that the final state says what is done.
    pub async fn wait_for_earlier(&self) -> Result<(), Error> {
        within(self.0.timeout, self.ledger_sender().await?.wait_for_earlier()).await?;
        self.with_snapshot(|it| *it = Snapshot::default());
        Ok(())
    }

    /// Creates a firm unless it exists. This key becomes its employer and its sponsor.
    pub async fn found(&self, founding: &Founding, name: &str) -> Result<Employer<Self>, Error> {
        self.check_version().await.map_err(veilpay_payroll_client::Error::from)?;
        let (address, _) = founding.creation(&self.network(), self.sender());
        let (sponsored, created) =
            tokio::join!(self.sponsor(address), Employer::create(self.clone(), founding, name));
        sponsored.and(created.map_err(Error::from))
    }

    /// Has the sender's quota pay for a firm, after asking for one if the registrar grants on request.
    pub async fn sponsor(&self, firm: Address) -> Result<(), Error> {
        if self.client().network().registrar.is_none() {
            return Ok(());
        }
        // A firm works without a quota, so a registrar that is away or grants none must not stop it.
        let _ = self.client().quotas().request(self.sender()).await;
        self.transact(self.client().quotas().sponsor(firm)).await.map(drop)
    }

    fn may_change(&self) -> Result<(), Error> {
        if self.only_reads() { Err(Error::OnlyReads) } else { Ok(()) }
    }

    fn sending_key(&self) -> &Arc<Identity> {
        self.0.keys.payer.as_ref().unwrap_or(&self.0.keys.own)
    }

    async fn ledger_sender(&self) -> Result<&Sender, Error> {
        let start = async || {
            Ok(Sender::new(&Watcher::start(self.client().rpc().clone()).await?, self.sending_key().clone()))
        };
        self.0.sender.get_or_try_init(start).await
    }

    async fn transact(&self, tx: Tx) -> Result<Vec<Log>, Error> {
        self.may_change()?;
        let (sender, timeout) = (self.ledger_sender().await?, self.0.timeout);
        let place = self.0.pool.acquire().await.expect("it is never closed");
        let send = || sender.send(tx.clone()).err_into();
        let pending =
            refusing_for_good(timeout, send, || sender.simulate(&tx, Tag::Finalized).err_into()).await?;
        self.begin_attesting(&within(timeout, pending.included()).await?.logs);
        drop(place);
        let logs = within(timeout, pending.finalized()).await?.logs.clone();
        self.note_change();
        Ok(logs)
    }

    /// The key nodes sign only once the request for it is final, so that wait can overlap the transaction's own.
    fn begin_attesting(&self, logs: &[Log]) {
        let Some(firm) = logs.last().map(|it| it.address) else { return };
        for check in checks_in(firm, logs) {
            let task = tokio::spawn(io::attest(self.client().clone(), check, self.0.timeout));
            self.0.attesting.lock().insert(check, task);
        }
    }

    /// For a call that anyone may send. Only the ledger knows whether this key's gas is enough for it.
    async fn pay_or_relay(
        &self,
        relayer: &Fallback,
        to: Address,
        data: Bytes,
        worker: Option<Employee>,
    ) -> Result<Vec<Log>, Error> {
        self.may_change()?;
        if relayer.has_gas {
            match self.transact(call_to(to, data.clone())).await {
                Err(Error::NoGas) => {}
                sent => return sent,
            }
        }
        relayed::send(self.client().rpc(), &relayer.url, to, data, worker, self.0.timeout).await
    }

    async fn relay(&self, relayer: &Fallback, to: Address, data: Bytes) -> Result<Vec<Log>, Error> {
        match self.pay_or_relay(relayer, to, data, None).await {
            // Anyone can still settle an advance that was requested.
            Err(error @ Error::NoRelayer) if self.has_changed() => Err(Error::Unknown(error.to_string())),
            sent => sent.inspect(|_| self.note_change()),
        }
    }

    fn note_change(&self) {
        self.0.has_changed.store(true, Ordering::Relaxed);
        self.with_snapshot(|it| *it = Snapshot::default());
    }

    fn with_snapshot<T>(&self, act: impl FnOnce(&mut Snapshot) -> T) -> Option<T> {
        self.0.snapshot.lock().as_mut().map(act)
    }

    async fn final_block(&self) -> Result<Tag, RpcError> {
        if let Some(Some(block)) = self.with_snapshot(|it| it.block) {
            return Ok(block);
        }
        let block = self.client().rpc().header(Tag::Finalized).await?.tag();
        Ok(self.with_snapshot(|it| *it.block.get_or_insert(block)).unwrap_or(block))
    }

    /// All at one final block. Those that the snapshot has are not made again.
    async fn call_each(&self, to: Address, calls: &[Bytes]) -> Result<Vec<Bytes>, RpcError> {
        let at = self.final_block().await?;
        let known =
            |data: &Bytes| self.with_snapshot(|it| it.outputs_at(at)?.get(&(to, data.clone())).cloned())?;
        let known = Vec::from_iter(calls.iter().map(known));
        let new =
            Vec::from_iter(calls.iter().zip(&known).filter(|(_, it)| it.is_none()).map(|it| it.0.clone()));
        let outputs = self.call_at(to, &new, at).await?;
        let answers = new.into_iter().map(|data| (to, data)).zip(outputs.clone());
        self.with_snapshot(|it| it.outputs_at(at).map(|it| it.extend(answers)));
        let mut outputs = outputs.into_iter();
        Ok(known.into_iter().filter_map(|it| it.or_else(|| outputs.next())).collect())
    }

    async fn call_at(&self, to: Address, calls: &[Bytes], at: Tag) -> Result<Vec<Bytes>, RpcError> {
        let rpc = self.client().rpc();
        let calls: Vec<_> = calls.iter().map(|data| json!({ "to": to, "data": data })).collect();
        let outputs = match calls.len() {
            count @ (0 | 1) => vec![None; count],
            _ => rpc.batch("eth_call", calls.iter().map(|it| json!([it, at])).collect()).await?,
        };
        let alone = outputs.into_iter().zip(calls).map(async |(output, call)| match output {
            Some(output) => Ok(output),
            None => match rpc.request("eth_call", json!([call, at])).await {
                Err(error) if error.may_lack_the_block() && !self.has_left_behind(at).await? => {
                    rpc.read_state("eth_call", call, at).await
                }
                outcome => outcome,
            },
        });
        try_join_all(alone).await
    }

    /// A state that a backend has dropped never comes back, unlike one that it has yet to reach.
    async fn has_left_behind(&self, block: Tag) -> Result<bool, RpcError> {
        let rpc = self.client().rpc();
        let (read, newest) = tokio::try_join!(rpc.header(block), rpc.header(Tag::Finalized))?;
        Ok(newest.number >= read.number + STATES_KEPT)
    }

    /// A job takes dozens of reads, so a short outage must not end it. With `AsyncFn`, no caller could be spawned.
    async fn patiently<T, F: Future<Output = Result<T, RpcError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, RpcError> {
        let deadline = Instant::now() + self.0.timeout.min(OUTAGE);
        loop {
            let outcome = read().await;
            // A decryption can take longer than a ledger keeps a block's state.
            if outcome.as_ref().is_err_and(RpcError::may_lack_the_block) {
                self.with_snapshot(|it| *it = Snapshot::default());
            }
            match outcome {
                Err(error) if error.may_pass_for_a_read() && Instant::now() < deadline => {
                    sleep(RETRY_PAUSE).await
                }
                outcome => return outcome,
            }
        }
    }
}

fn readers_of(
    client: &Client,
    signer: &Arc<Identity>,
    wallet: Option<Address>,
) -> (Arc<Identity>, Vec<Arc<Identity>>) {
    let signature = signer.sign(Message::sign_in(&network_of(client.network())).digest).0;
    let key =
        |secret: B256| Identity::from_secret(&secret.0).map(Arc::new).expect("nearly every hash is a key");
    match wallet.filter(|it| *it != signer.address()) {
        Some(wallet) => {
            (signer.clone(), earlier_reader_secrets(signature.as_slice(), wallet).map(key).into())
        }
        None => (key(reader_secret(signature.as_slice())), Vec::new()),
    }
}

/// One at a time, a firm in another region than the ledger's leader would send three batches a second.
fn call_to(to: Address, data: Bytes) -> Tx {
    Tx::raw(to, data).known_widths().spare_gas(SPARE_GAS).pipelined()
}

/// What payroll's client needs to know of a network.
pub fn network_of(network: &veilpay_protocol::Network) -> Network {
    let (chain_id, at) = (network.chain_id, network.contracts);
    Network {
        chain_id,
        executor: at.executor,
        second_executor: at.second.map(|it| it.executor),
        decryption: at.decryption,
        app_registry: at.app_registry,
        releases: at.releases,
    }
}

/// Whatever the client has no word for stays this crate's [`Error`], for its exit code.
fn failure(error: impl Into<Error>) -> HostError {
    match error.into() {
        Error::Refused(revert) => HostError::Reverted(revert.data),
        Error::Unknown(reason) => HostError::Unknown(reason),
        other => HostError::Other(other.into()),
    }
}
