//! One attack's accounts and contracts, and the ways in which they reach the network. All that they send is
//! counted here, and all that they learn goes into the history.

use std::{sync::Arc, time::Duration};

use alloy_primitives::{Address, hex};
use alloy_sol_types::SolValue;
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::Rng;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::time::{sleep, timeout_at};
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use veilpay_chain::{Pending, Receipt, Rpc, Sender, Status, Tx, Watcher};
use veilpay_checker::{Opened, Record};
use veilpay_client::{Client, Decrypt, Decrypted, Waiting};
use veilpay_protocol::{
    Computation, Event, Handle, Identity, Operation, PermanentGrant,
    abi::{Decryption, Executor},
};
use veilpay_scenario::{Attack, AttackKind};

use crate::{
    apps,
    context::LoadContext,
    measure::{ATTACKER_THREADS, AttackCounts, AttackOutcome},
};

/// What is not sent within this long after the attack's end is not sent at all, and does not count.
const LATEST_S: f64 = 5.0;
const RESEND_PAUSE: Duration = Duration::from_millis(200);
const DEPLOYED_AT_ONCE: usize = 1024;
const DEPLOY_GAS: u64 = 3_000_000;
const REQUEST_GAS: u64 = 100_000;
const GAS_PER_REQUESTED_HANDLE: u64 = 20_000;
const LOWEST_PRIORITY: i32 = 19;

/// Handles that are granted for ever, together.
pub type List = Vec<Handle>;

/// Attackers share no connection, queue or thread pool with honest people. If they did, the benchmark would
/// measure how they hold up the benchmark.
#[derive(Clone)]
pub struct Means {
    watcher: Watcher,
    client: Client,
}

impl Means {
    pub async fn connect(ctx: &LoadContext) -> Result<Self> {
        let watcher = Watcher::start(Rpc::new(&ctx.network.ledger)?).await?;
        let client = Client::connect(ctx.network.clone()).await?.verifying_on(idle_cores()?);
        Ok(Self { watcher, client })
    }
}

/// A real attacker has machines of its own, or does not verify at all.
fn idle_cores() -> Result<Arc<ThreadPool>> {
    let threads = ThreadPoolBuilder::new().thread_name(|_| ATTACKER_THREADS.into());
    Ok(Arc::new(threads.start_handler(|_| veilpay_node::process::give_way(LOWEST_PRIORITY)).build()?))
}

pub struct Account {
    pub identity: Arc<Identity>,
    pub sender: Sender,
    /// Its own [`Hostile`](super::Hostile).
    pub contract: Address,
}

impl Account {
    async fn open(means: &Means, identity: Arc<Identity>, start: u8, sponsor: Address) -> Result<Self> {
        let code = hex::decode(include_str!("../../../../contracts/artifacts/Hostile.bin"))?;
        let arguments = (means.client.network().contracts.decryption, u64::from(start), sponsor).abi_encode();
        let sender = Sender::new(&means.watcher, identity.clone());
        let deployed = sender.send(Tx::create([code, arguments].concat()).gas(DEPLOY_GAS)).await?;
        let contract = identity.address().create(deployed.included().await?.nonce);
        Ok(Self { identity, sender, contract })
    }
}

pub struct Attacker {
    pub attack: Attack,
    pub accounts: Vec<Account>,
    pub ctx: Arc<LoadContext>,
    index: usize,
    client: Client,
    counts: Mutex<AttackCounts>,
    error: Mutex<Option<String>>,
    last_final_block: Mutex<u64>,
    schedule: TaskTracker,
    transactions: TaskTracker,
    tasks: TaskTracker,
    ended: CancellationToken,
}

impl Attacker {
    /// Deploys a contract for each account of the scenario's attack `index`.
    pub async fn open(ctx: Arc<LoadContext>, means: Means, index: usize) -> Result<Self> {
        let attack = ctx.population.scenario.attacks[index];
        let mut rng = ctx.population.rng(&format!("attack/{index}/starts"));
        let identities = ctx.population.attackers[index].clone();
        // An insider's first account has the quota.
        let is_insider = attack.quota_s > 0.0;
        let sponsor = if is_insider { identities[0].address() } else { Address::ZERO };
        let open = |identity| Account::open(&means, identity, rng.gen_range(1..=u8::MAX), sponsor);
        let accounts: Vec<_> =
            stream::iter(identities).map(open).buffered(DEPLOYED_AT_ONCE).try_collect().await?;
        if is_insider {
            let (sponsor, quotas) = (&accounts[0].sender, means.client.quotas());
            let agree = async |tx| sponsor.send(tx).await?.included().await.map(drop);
            let all: Vec<_> = accounts.iter().map(|account| quotas.sponsor(account.contract)).collect();
            stream::iter(all).map(agree).buffer_unordered(DEPLOYED_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(Self {
            attack,
            accounts,
            ctx,
            index,
            client: means.client,
            counts: Mutex::default(),
            error: Mutex::default(),
            last_final_block: Mutex::default(),
            schedule: TaskTracker::new(),
            transactions: TaskTracker::new(),
            tasks: TaskTracker::new(),
            ended: CancellationToken::new(),
        })
    }

    pub fn rng(&self, label: &str) -> impl Rng + Send + use<> {
        self.ctx.population.rng(&format!("attack/{}/{label}", self.index))
    }

    pub(super) fn start(&self, schedule: impl Future<Output = ()> + Send + 'static) {
        let end = self.ctx.clock().instant(self.latest_s());
        self.schedule.spawn(timeout_at(end, schedule));
    }

    /// Runs one step of the attack beside all others, so that nothing that is due waits for something earlier.
    pub fn spawn<F>(self: &Arc<Self>, step: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (this, step) = (self.clone(), Box::pin(step(self.clone())));
        self.tasks.spawn(async move {
            if let Some(Err(error)) = this.ended.run_until_cancelled(step).await {
                this.error.lock().get_or_insert_with(|| format!("{error:#}"));
            }
        });
    }

    /// Sends a transaction that does `units` of the schedule. Gives `None` if the ledger would not take it in time.
    pub async fn send(self: &Arc<Self>, account: usize, tx: Tx, units: u64) -> Option<Pending> {
        while self.is_in_time() {
            match self.broadcast(account, tx.clone(), units).await {
                Ok(pending) => return Some(pending),
                Err(error) => tracing::debug!(%error, "cannot send an attacker's transaction; trying again"),
            }
            sleep(RESEND_PAUSE).await;
        }
        None
    }

    /// Like [`Self::send`], for a call of the account's contract. Gives the lists that it granted.
    pub async fn emit(self: &Arc<Self>, account: usize, tx: Tx, units: u64) -> Result<Vec<List>> {
        let Some(pending) = self.send(account, tx, units).await else { return Ok(Vec::new()) };
        let receipt = pending.included().await.context("the hostile contract failed")?;
        for log in &receipt.logs {
            let event =
                Event::decode(&self.ctx.network.contracts, log.address, log.topics(), &log.data.data)?;
            let Some(Event::Program(program)) = event else { continue };
            for Computation { result, operation } in program.computations {
                // Only set-up sends real ones.
                if matches!(operation, Operation::Input(_)) {
                    self.ctx.recorder.record(Record::Input { handle: result.0, value: 0 });
                }
            }
        }
        Ok(granted(&receipt))
    }

    /// Puts a request for each of `parts` on the ledger, where no gateway can limit them, and then asks the gateways too.
    pub async fn request_on_ledger(
        self: &Arc<Self>,
        account: usize,
        parts: &[List],
        grants: &[List],
    ) -> Result<()> {
        if parts.is_empty() {
            return Ok(());
        }
        let requests: Vec<_> =
            parts.iter().map(|part| self.sign(account, part, grants).via_ledger()).collect();
        let call =
            Decryption::submitCall { requests: requests.iter().map(|one| one.request().to_abi()).collect() };
        let gas =
            REQUEST_GAS * requests.len() as u64 + GAS_PER_REQUESTED_HANDLE * parts.concat().len() as u64;
        let tx = Tx::call(self.ctx.network.contracts.decryption, &call).gas(gas);
        // A block may have come late, and these still belong to it.
        let pending = loop {
            match self.broadcast(account, tx.clone(), 0).await {
                Ok(pending) => break pending,
                Err(_) => sleep(RESEND_PAUSE).await,
            }
        };
        requests.iter().zip(parts).for_each(|(request, part)| self.count_request(request, part));
        pending.included().await.context("the ledger failed on an attacker's requests")?;
        for request in requests {
            self.spawn(async |this| {
                this.note_answer(request.await.ok());
                Ok(())
            });
        }
        Ok(())
    }

    /// One unit of the schedule: a request that costs no gas. It is given up if a gateway limits it.
    pub async fn request_through_gateway(&self, account: usize, handles: &[Handle], grants: &[List]) {
        let limited = CancellationToken::new();
        let on_limit = limited.clone();
        let request = self.sign(account, handles, grants).on_progress(move |waiting| {
            if waiting == Waiting::RateLimit {
                on_limit.cancel();
            }
        });
        self.count_request(&request, handles);
        self.counts.lock().schedule.sent += u64::from(self.is_in_time());
        let answer = limited.run_until_cancelled(request.into_future()).await.and_then(Result::ok);
        self.counts.lock().schedule.end(answer.is_some());
        self.note_answer(answer);
    }

    pub(super) fn has_played(&self) -> bool {
        self.schedule.is_empty()
    }

    /// Whether all its transactions are in final blocks, none of them after this one.
    pub(super) fn is_final_by(&self, block: u64) -> bool {
        self.transactions.is_empty() && *self.last_final_block.lock() <= block
    }

    pub(super) fn is_idle(&self) -> bool {
        self.tasks.is_empty()
    }

    pub(super) async fn close(&self, form: String) -> AttackOutcome {
        self.ended.cancel();
        self.tasks.close();
        self.tasks.wait().await;
        AttackOutcome { form, counts: *self.counts.lock(), error: self.error.lock().clone() }
    }

    fn latest_s(&self) -> f64 {
        self.attack.at_s + self.attack.for_s + LATEST_S
    }

    fn is_in_time(&self) -> bool {
        self.ctx.now_s() <= self.latest_s()
    }

    async fn broadcast(self: &Arc<Self>, account: usize, tx: Tx, units: u64) -> Result<Pending> {
        let _on_its_way = self.transactions.token();
        let pending = self.accounts[account].sender.send(tx).await?;
        self.counts.lock().schedule.sent += if self.is_in_time() { units } else { 0 };
        let (mut watched, not_final) = (pending.clone(), self.transactions.token());
        self.spawn(async move |this| {
            let mut status = watched.status();
            // Stuffing fails on purpose, so a failed transaction counts as much as any other.
            let receipt = loop {
                match status {
                    Status::Final(receipt) => break receipt,
                    // A ledger may refuse what takes it too long.
                    Status::Failed(_) if this.attack.kind == AttackKind::Stuffing => {
                        this.counts.lock().schedule.turned_away += units;
                        return Ok(());
                    }
                    _ => {
                        status =
                            watched.changed().await.context("the ledger lost an attacker's transaction")?
                    }
                }
            };
            let mut counts = this.counts.lock();
            counts.gas += receipt.gas_used;
            counts.schedule.served += units;
            let mut last = this.last_final_block.lock();
            *last = receipt.block.number.max(*last);
            drop(not_final);
            Ok(())
        });
        Ok(pending)
    }

    fn sign(&self, account: usize, handles: &[Handle], grants: &[List]) -> Decrypt {
        // A permit for each, or the same handles would be the same read, which costs the network less.
        self.client
            .separate()
            .decrypt(&self.accounts[account].identity, handles)
            .grants(grants.iter().cloned())
            .timeout(Duration::MAX)
    }

    fn count_request(&self, request: &Decrypt, handles: &[Handle]) {
        let (id, reader, asked) =
            (request.id(), request.reader(), handles.iter().map(|handle| handle.0).collect());
        self.ctx.recorder.record(Record::Asked { request: id, reader, handles: asked, entitled: false });
        // Nobody owes an attacker an answer. One that it gets is checked all the same.
        self.ctx.recorder.record(Record::Withdrawn { request: id });
        let mut counts = self.counts.lock();
        counts.requests.sent += 1;
        counts.handles_requested += handles.len() as u64;
    }

    fn note_answer(&self, answer: Option<Decrypted>) {
        self.counts.lock().requests.end(answer.is_some());
        let Some(Decrypted { id, values, .. }) = answer else { return };
        let opened = values.into_iter().map(|one| Opened {
            value: one.value,
            digest: one.digest.0,
            key_nodes: one.key_nodes,
        });
        self.ctx.recorder.record(Record::Answered { request: id, opened: opened.collect() });
    }
}

/// The lists that a call of a hostile contract let its owner read.
pub fn granted(receipt: &Receipt) -> Vec<List> {
    let events = receipt.logs.iter().filter_map(apps::event::<Executor::GrantedForever>);
    events.map(|event| PermanentGrant::from(event).handles).collect()
}
