use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes};
use futures::FutureExt;
use parking_lot::Mutex;
use rand::{CryptoRng, RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
use veilpay_chain::{Rpc, Tag, check_adoption, verify_network};
use veilpay_cipher::{InputContext, InputKey, PublicKeys, Share};
use veilpay_protocol::{Handle, Input, Network, Operation, RequestId};

use crate::freshness::{AsOf, refuse_stale_ledger, until_final};
use crate::gateways::Gateways;
use crate::permits::Permits;
use crate::quota::Quotas;
use crate::sitting::{Epoch, Sitting};
use crate::threads::{Provers, Threads, Verifiers, off_thread};
use crate::{App, Error};

type OnLie = dyn Fn(RequestId, u8, &Share) + Send + Sync;

/// A connection to one network, for any number of identities and requests. Clones share it, and all that it
/// has learnt about gateways and key nodes.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) on_lie: Arc<OnLie>,
    pub(crate) verifiers: Arc<dyn Threads>,
}

pub(crate) struct Shared {
    /// As of connecting.
    first: Arc<Epoch>,
    pub rpc: Rpc,
    pub gateways: Gateways,
    pub permits: Permits,
    pub quotas: Quotas,
    pub sitting: Arc<Sitting>,
    pub input_key: Arc<InputKey>,
    pub last_origin: Mutex<Option<(App, B256)>>,
    liars: Mutex<BTreeSet<Address>>,
}

/// An amount for a contract's `fromExternal`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncryptedInput {
    /// The handle that the executor will give it.
    pub handle: Handle,
    /// The ciphertext and its proof.
    pub bytes: Bytes,
}

impl Client {
    /// Verifies the network's contracts, and reads its key, on the ledger that the network file names.
    pub async fn connect(network: impl Into<Arc<Network>>) -> Result<Self, Error> {
        let network = network.into();
        Self::connect_through(Rpc::new(&network.ledger)?, network).await
    }

    /// Like [`connect`](Self::connect), with a ledger endpoint of one's own.
    pub async fn connect_through(rpc: Rpc, network: impl Into<Arc<Network>>) -> Result<Self, Error> {
        let network = network.into();
        Self::join(rpc, Gateways::new(&network.gateways), network, Duration::MAX).await
    }

    /// For a command that acts on the ledger's state as the present. It refuses an endpoint that has stopped, and waits for
    /// one that hears late of finality. It never waits longer than `timeout` for the ledger or the registrar.
    pub async fn connect_within(network: impl Into<Arc<Network>>, timeout: Duration) -> Result<Self, Error> {
        let (client, as_of) = Self::connect_as_of(network, timeout).await?;
        client.catch_up(as_of, timeout).await?;
        Ok(client)
    }

    /// The same for one that only shows figures, and says as of when. It does not wait for finality.
    pub async fn connect_as_of(
        network: impl Into<Arc<Network>>,
        timeout: Duration,
    ) -> Result<(Self, AsOf), Error> {
        let network = network.into();
        let (rpc, gateways) = (Rpc::new(&network.ledger)?.within(timeout), Gateways::new(&network.gateways));
        let asked = gateways.separate();
        let freshness = refuse_stale_ledger(&rpc, &asked).map(Ok);
        let joined = Self::join(rpc.clone(), gateways, network, timeout);
        let (client, final_elsewhere) = tokio::try_join!(joined, freshness)?;
        let final_elsewhere = final_elsewhere?;
        let as_of = AsOf { final_elsewhere, ..client.as_of() };
        Ok((client, as_of))
    }

    /// Waits until the endpoint holds final what was so elsewhere at `as_of`.
    pub async fn catch_up(&self, as_of: AsOf, timeout: Duration) -> Result<AsOf, Error> {
        if let Some(height) = as_of.final_elsewhere {
            let wait = tokio::time::timeout(timeout, until_final(self.rpc(), height));
            wait.await.map_err(|_| Error::LateFinality(height))??;
        }
        Ok(self.as_of())
    }

    fn as_of(&self) -> AsOf {
        let block = self.rpc().known_final_header().expect("connecting has read it");
        AsOf { block: block.number, time_s: block.timestamp, final_elsewhere: None }
    }

    async fn join(
        rpc: Rpc,
        gateways: Gateways,
        network: Arc<Network>,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let verified = async {
            verify_network(&rpc, &network).await?;
            check_adoption(&rpc, &network).await
        };
        let read = || async {
            let finalized = rpc.header(Tag::Finalized).await?;
            if finalized.number < network.deployed_at {
                return Err(Error::NoKey);
            }
            Epoch::read(&rpc, &network, finalized.tag()).await
        };
        // Both are asked at once. A network file that is wrong explains whatever else has failed.
        let ((), first) =
            tokio::try_join!(verified, Self::at_a_kept_block(read, Error::may_lack_the_block).map(Ok))?;
        let first = Arc::new(first?);
        let shared = Shared {
            gateways,
            quotas: Quotas::new(rpc.clone(), &network).within(timeout),
            sitting: Arc::new(Sitting::new(first.clone())),
            input_key: Arc::new(InputKey::new(&first.keys).with_seed(network.contracts.input_seed().0)),
            permits: Permits::default(),
            last_origin: Mutex::default(),
            liars: Mutex::default(),
            first,
            rpc,
        };
        Ok(Self { shared: Arc::new(shared), on_lie: Arc::new(|_, _, _| {}), verifiers: Verifiers::global() })
    }

    /// For a read that picks a recent block, and asks it several things. A ledger soon drops that state, so after a
    /// stall the read begins again, with a newer block.
    pub async fn at_a_kept_block<T, E, F>(read: impl Fn() -> F, lacks_it: fn(&E) -> bool) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>>,
    {
        const RETRIES: usize = 3;
        for _ in 0..RETRIES {
            match read().await {
                Err(error) if lacks_it(&error) => {}
                outcome => return outcome,
            }
        }
        read().await
    }

    /// A client for another person, who knows nothing of which gateways and key nodes have been slow or have
    /// lied. It is cheap: the two share their sockets and the network's key, but no permit.
    pub fn separate(&self) -> Self {
        self.through(self.shared.gateways.separate())
    }

    /// Like [`separate`](Self::separate), with connections of its own to the gateways.
    pub fn with_own_connections(&self) -> Self {
        self.through(Gateways::new(&self.network().gateways))
    }

    fn through(&self, gateways: Gateways) -> Self {
        let Shared { first, rpc, quotas, sitting, input_key, .. } = &*self.shared;
        let shared = Shared {
            first: first.clone(),
            rpc: rpc.clone(),
            gateways,
            quotas: quotas.clone(),
            sitting: sitting.clone(),
            input_key: input_key.clone(),
            permits: Permits::default(),
            last_origin: Mutex::default(),
            liars: Mutex::default(),
        };
        Self { shared: Arc::new(shared), ..self.clone() }
    }

    /// Hands over each wrong share that a key node has sealed, with its seat. That proves nothing to others. `keep` must not block.
    pub fn on_lie(self, keep: impl Fn(RequestId, u8, &Share) + Send + Sync + 'static) -> Self {
        Self { on_lie: Arc::new(keep), ..self }
    }

    /// Verifies and decodes answers on these threads, instead of on [`Verifiers::global`]. A pool of rayon's will do.
    pub fn verifying_on(self, threads: Arc<impl Threads + 'static>) -> Self {
        Self { verifiers: threads, ..self }
    }

    /// With the members who sat when the client connected.
    pub fn network(&self) -> &Arc<Network> {
        &self.shared.first.network
    }

    /// Reads, asks for and sets quotas.
    pub fn quotas(&self) -> Quotas {
        self.shared.quotas.clone()
    }

    /// Its ledger endpoint.
    pub fn rpc(&self) -> &Rpc {
        &self.shared.rpc
    }

    /// The network key, and the public shares of the key nodes that sat when the client connected.
    pub fn public_keys(&self) -> &PublicKeys {
        &self.shared.first.keys
    }

    /// The seats of the key nodes that have sealed a wrong share to this client.
    pub fn lying_key_nodes(&self) -> Vec<u8> {
        let (epoch, liars) = (self.shared.sitting.newest(), self.shared.liars.lock());
        (0..)
            .zip(&epoch.network.key_nodes)
            .filter(|(_, node)| liars.contains(&node.address))
            .map(|(seat, _)| seat)
            .collect()
    }

    /// Encrypts `value` in `limbs` bytes. Only `sender` can use the result, and only with the contract `app`.
    pub async fn encrypt(
        &self,
        value: u64,
        limbs: u8,
        app: Address,
        sender: Address,
    ) -> Result<EncryptedInput, Error> {
        let client = self.clone();
        off_thread(&Provers, move || client.encrypt_blocking(value, limbs, app, sender)).await
    }

    /// Like [`encrypt`](Self::encrypt), with all randomness drawn from `seed`, so that whoever has it can make the same
    /// bytes again. The seed is as secret as the value, and must serve no other input.
    pub async fn encrypt_seeded(
        &self,
        value: u64,
        limbs: u8,
        app: Address,
        sender: Address,
        seed: [u8; 32],
    ) -> Result<EncryptedInput, Error> {
        let (client, mut rng) = (self.clone(), ChaCha20Rng::from_seed(seed));
        off_thread(&Provers, move || client.encrypt_with(value, limbs, app, sender, &mut rng)).await
    }

    /// [`encrypt`](Self::encrypt) on the caller's thread. The proof takes milliseconds.
    pub fn encrypt_blocking(
        &self,
        value: u64,
        limbs: u8,
        app: Address,
        sender: Address,
    ) -> Result<EncryptedInput, Error> {
        self.encrypt_with(value, limbs, app, sender, &mut rand::thread_rng())
    }

    fn encrypt_with(
        &self,
        value: u64,
        limbs: u8,
        app: Address,
        sender: Address,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Result<EncryptedInput, Error> {
        let (chain_id, executor) = (self.network().chain_id, self.network().contracts.executor);
        let context =
            InputContext { chain_id, executor: executor.into(), app: app.into(), sender: sender.into() };
        let bytes = Bytes::from(self.shared.input_key.encrypt(value, limbs, &context, rng)?);
        let input = Operation::Input(Box::new(Input { app, sender, limbs, bytes: bytes.0.clone() }));
        let handle = input.handle(chain_id, executor, app).expect("the cipher has checked the width");
        Ok(EncryptedInput { handle, bytes })
    }
}

impl Shared {
    pub fn name_liar(&self, key_node: Address) {
        if self.liars.lock().insert(key_node) {
            tracing::warn!(%key_node, "a key node sent a wrong share");
        }
    }
}
