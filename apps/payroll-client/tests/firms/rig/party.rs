//! A host on that ledger, which can be killed or overtaken between any two of its calls.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
};

use alloy_primitives::{Address, B256, Bytes, Log, U256, keccak256};
use alloy_sol_types::{SolCall, SolValue, sol};
use futures::future::LocalBoxFuture;
use veilpay_payroll_client::{
    Host, HostError, Message, Network, Opened, Opening, Plaintext, Plaintexts, TxLog, check_version,
    reader_secret,
};
use veilpay_protocol::{Handle, Identity};

use super::{
    chain::{Chain, Code, MOST_GAS, artifact, key},
    earlier_calls, plain, released,
};

sol! {
    function appThatGranted(address reader, bytes32[] list) returns (address);
    function canRead(bytes32 handle, address account) returns (bool);
    function create(bytes code, bytes arguments, bytes32 salt) returns (address);
    function isPublic(bytes32 handle) returns (bool);
}

const BLOCKS_PER_SEARCH: u64 = 5;

/// Clones share the ledger.
#[derive(Clone)]
pub struct World {
    chain: Rc<RefCell<Chain>>,
    draws: Rc<Cell<u64>>,
    /// The name of the key that signs for each address.
    signers: Rc<RefCell<BTreeMap<Address, String>>>,
}

impl World {
    pub fn new(code: Code) -> Self {
        Self { chain: Rc::new(Chain::found(code).into()), draws: Rc::default(), signers: Rc::default() }
    }

    /// A copy that goes its own way.
    pub fn fork(&self) -> Self {
        Self {
            chain: Rc::new((*self.chain).clone()),
            draws: Rc::new((*self.draws).clone()),
            signers: Rc::new((*self.signers).clone()),
        }
    }

    pub fn upgrade(&self) {
        self.chain.borrow_mut().upgrade();
    }

    pub fn runs(&self) -> Code {
        self.chain.borrow().runs
    }

    pub fn slow_finality_to(&self, seconds: u64) {
        self.chain.borrow_mut().finality_s = seconds;
    }

    /// Forgets the logs of all blocks so far.
    pub fn prune(&self) {
        self.chain.borrow_mut().logs.fill(Rc::default());
    }

    pub fn mark_restore(&self) {
        self.chain.borrow_mut().mark_restore();
    }

    /// The same name always has the same key.
    pub fn party(&self, name: &str) -> Party {
        let own = key(name);
        self.signers.borrow_mut().insert(own.address(), name.into());
        let reader = reader_secret(own.sign(Message::sign_in(&self.network()).digest).0.as_slice());
        let keys = Rc::new([own, Identity::from_secret(&reader.0).unwrap()]);
        Party { world: self.clone(), keys, wallet: None, is_of_this_release: false, fate: Rc::default() }
    }

    /// A contract wallet that takes the signatures of `signer`.
    pub fn wallet(&self, signer: &str) -> Address {
        let code = [artifact("artifacts/Wallet"), key(signer).address().abi_encode()].concat();
        let wallet = self.chain.borrow_mut().deploy(code);
        self.signers.borrow_mut().insert(wallet, signer.into());
        wallet
    }

    /// Nothing for an address that nobody signs for.
    pub fn signature_of(&self, signer: Address, digest: B256) -> Bytes {
        self.signers.borrow().get(&signer).map(|name| key(name).sign(digest).0.into()).unwrap_or_default()
    }

    pub fn view<C: SolCall>(&self, to: Address, call: C) -> C::Return {
        C::abi_decode_returns(&self.chain.borrow().view(to, call.abi_encode().into()).unwrap()).unwrap()
    }

    /// Whoever may read it.
    pub fn value(&self, handle: B256) -> i128 {
        if handle.is_zero() { 0 } else { self.chain.borrow().values.open(handle).value }
    }

    pub fn limbs(&self, handle: B256) -> Vec<i64> {
        if handle.is_zero() { Vec::new() } else { self.chain.borrow().values.open(handle).limbs }
    }

    pub fn network(&self) -> Network {
        let network = &self.chain.borrow().network;
        let veilpay_protocol::Contracts { executor, decryption, app_registry, releases, second, .. } =
            network.contracts;
        Network {
            chain_id: network.chain_id,
            executor,
            second_executor: second.map(|it| it.executor),
            decryption,
            app_registry,
            releases,
        }
    }
}

/// One process with one person's keys, as on the command line.
#[derive(Clone)]
pub struct Party {
    world: World,
    /// Its own, and the reader that follows from it.
    keys: Rc<[Identity; 2]>,
    pub wallet: Option<Address>,
    /// Otherwise it stands in for the program of whichever release the network runs, to leave that release's data.
    pub is_of_this_release: bool,
    fate: Rc<Fate>,
}

#[derive(Default)]
struct Fate {
    /// Its reads of the ledger and its transactions so far.
    calls: Cell<usize>,
    /// How many of those came before each transaction.
    sent_after: RefCell<Vec<usize>>,
    dies_after: Cell<Option<usize>>,
    was_overtaken: Cell<bool>,
    spoils_proofs: Cell<bool>,
    /// A view's selector, and the output that it gets for it.
    pretence: RefCell<Option<([u8; 4], Bytes)>>,
    rival: RefCell<Option<(usize, LocalBoxFuture<'static, ()>)>>,
}

impl Party {
    /// Creates an application from a file under `contracts`.
    pub async fn create(&self, name: &str, arguments: Vec<u8>) -> Address {
        let call = createCall { code: artifact(name).into(), arguments: arguments.into(), salt: B256::ZERO };
        let logs = self.send(self.network().app_registry, call.abi_encode().into(), None).await.unwrap();
        Address::from_word(logs[0].topics()[1])
    }

    /// Whoever has got hold of its signature at sign-in.
    pub fn with_only_its_reader(self) -> Self {
        let secret = reader_secret(self.keys[0].sign(Message::sign_in(&self.network()).digest).0.as_slice());
        Self { keys: Rc::new([(); 2].map(|()| Identity::from_secret(&secret.0).unwrap())), ..self }
    }

    pub fn calls(&self) -> usize {
        self.fate.calls.get()
    }

    pub fn sent(&self) -> usize {
        self.sent_after().len()
    }

    pub fn sent_after(&self) -> Vec<usize> {
        self.fate.sent_after.borrow().clone()
    }

    /// It never learns that the last of so many transactions has landed.
    pub fn kill_after(&self, sent: usize) {
        self.fate.dies_after.set(Some(sent));
    }

    /// All of `rival` happens after so many of its calls.
    pub fn overtake_after(&self, calls: usize, rival: impl Future<Output = ()> + 'static) {
        self.fate.rival.replace(Some((calls, Box::pin(rival))));
    }

    /// The operators will reject each batch that it proves.
    pub fn spoil_proofs(&self) {
        self.fate.spoils_proofs.set(true);
    }

    pub fn pretend<C: SolCall>(&self, output: &C::Return) {
        self.fate.pretence.replace(Some((C::SELECTOR, C::abi_encode_returns(output).into())));
    }

    /// Says so only once.
    pub fn was_overtaken(&self) -> bool {
        self.fate.was_overtaken.take()
    }

    async fn turn(&self) -> Result<(), HostError> {
        let calls = self.fate.calls.replace(self.calls() + 1);
        let rival = self.fate.rival.borrow_mut().take_if(|(at, _)| *at == calls);
        if let Some((_, rival)) = rival {
            rival.await;
            self.fate.was_overtaken.set(true);
        }
        self.alive()
    }

    fn plays_0_2_0(&self) -> bool {
        !self.is_of_this_release && self.world.runs() == Code::Released
    }

    fn alive(&self) -> Result<(), HostError> {
        match self.fate.dies_after.get() == Some(self.sent()) {
            true => Err(HostError::Unknown("it was killed".into())),
            false => Ok(()),
        }
    }

    fn key_of(&self, address: Address) -> Result<&Identity, HostError> {
        let key = self.keys.iter().find(|it| it.address() == address);
        key.ok_or_else(|| HostError::Other(format!("this needs the key of {address}").into()))
    }
}

impl Host for Party {
    fn network(&self) -> Network {
        self.world.network()
    }

    fn sender(&self) -> Address {
        self.keys[0].address()
    }

    fn actor(&self) -> Address {
        self.wallet.unwrap_or(self.sender())
    }

    fn reader(&self) -> Address {
        self.keys[usize::from(self.wallet.is_none())].address()
    }

    fn contracts(&self) -> Vec<Address> {
        self.world.chain.borrow().network.contracts.addresses().collect()
    }

    async fn now(&self) -> Result<u64, HostError> {
        Ok(self.world.chain.borrow().now())
    }

    async fn finality_s(&self) -> Result<u64, HostError> {
        Ok(self.world.chain.borrow().finality_s)
    }

    async fn check_version(&self) -> Result<(), HostError> {
        if self.is_of_this_release { check_version(self).await } else { Ok(()) }
    }

    async fn most_gas(&self) -> Result<u64, HostError> {
        Ok(MOST_GAS)
    }

    fn random(&self) -> B256 {
        keccak256(self.world.draws.replace(self.world.draws.get() + 1).to_le_bytes())
    }

    fn carries(&self, limbs: &[i64], bound: u64) -> Option<Vec<u64>> {
        veilpay_client::carry_inputs(limbs, bound)
    }

    async fn is_firm(&self, address: Address) -> Result<bool, HostError> {
        Ok(!self.world.chain.borrow().code(address).is_empty())
    }

    async fn codes(&self, accounts: &[Address]) -> Result<Vec<Bytes>, HostError> {
        Ok(accounts.iter().map(|&it| self.world.chain.borrow().code(it)).collect())
    }

    async fn view(&self, to: Address, calls: Vec<Bytes>) -> Result<Vec<Bytes>, HostError> {
        self.turn().await?;
        let chain = self.world.chain.borrow();
        let pretended = |call: &[u8]| match &*self.fate.pretence.borrow() {
            Some((selector, output)) if call.starts_with(selector) => Some(output.clone()),
            _ => self.plays_0_2_0().then(|| released::answer(call))?,
        };
        let view = |call: Bytes| match pretended(&call) {
            Some(output) => Ok(output),
            None => chain.view(to, call).map_err(HostError::Reverted),
        };
        calls.into_iter().map(view).collect()
    }

    async fn logs(
        &self,
        block: u64,
        address: Address,
        topics: Vec<Option<B256>>,
    ) -> Result<Vec<TxLog>, HostError> {
        let transaction_hash = U256::from(block).into();
        let mut logs = self.receipt(transaction_hash).await?;
        logs.retain(|log| {
            let fits = |(at, topic): (usize, &Option<B256>)| {
                topic.is_none() || topic.as_ref() == log.topics().get(at)
            };
            log.address == address && topics.iter().enumerate().all(fits)
        });
        Ok(logs.into_iter().map(|log| TxLog { transaction_hash, log }).collect())
    }

    async fn final_blocks(&self) -> Result<(u64, u64), HostError> {
        Ok((0, self.world.chain.borrow().logs.len() as u64 - 1))
    }

    async fn logs_between(
        &self,
        (first, last): (u64, u64),
        address: Address,
        topics: Vec<Option<B256>>,
    ) -> Result<Vec<(u64, TxLog)>, HostError> {
        if last - first >= BLOCKS_PER_SEARCH {
            return Err(HostError::Other("that is too many blocks".into()));
        }
        let mut found = Vec::new();
        for block in first..=last {
            found.extend(self.logs(block, address, topics.clone()).await?.into_iter().map(|it| (block, it)));
        }
        Ok(found)
    }

    async fn receipt(&self, transaction: B256) -> Result<Vec<Log>, HostError> {
        Ok(self.world.chain.borrow().logs[U256::from_be_bytes(transaction.0).to::<usize>()].to_vec())
    }

    async fn send(&self, to: Address, data: Bytes, gas: Option<u64>) -> Result<Vec<Log>, HostError> {
        self.check_version().await?;
        if self.plays_0_2_0() && released::never_sent(&data) {
            return Ok(Vec::new());
        }
        let is_earlier = !self.is_of_this_release && self.world.runs() != Code::Present;
        let (data, gas) = match is_earlier.then(|| earlier_calls::translate(&self.world, to, &data)).flatten()
        {
            Some(earlier) => (earlier, None),
            None => (data, gas),
        };
        self.turn().await?;
        let sent = self.world.chain.borrow_mut().send(self.sender(), to, data, gas.unwrap_or(MOST_GAS));
        let logs = sent.map_err(HostError::Reverted)?;
        self.fate.sent_after.borrow_mut().push(self.calls() - 1);
        self.alive().map(|()| logs)
    }

    async fn sign(&self, signer: Address, message: &Message) -> Result<Bytes, HostError> {
        let signer = if Some(signer) == self.wallet { self.sender() } else { signer };
        Ok(self.key_of(signer)?.sign(message.digest).0.into())
    }

    async fn encrypt(&self, app: Address, values: Vec<Plaintext>) -> Result<Vec<Bytes>, HostError> {
        Ok(values.into_iter().map(|it| plain::input(&self.network(), app, it)).collect())
    }

    async fn encrypt_batch(&self, app: Address, values: Plaintexts) -> Result<Bytes, HostError> {
        Ok(plain::batch(&self.network(), app, values, self.fate.spoils_proofs.get()))
    }

    async fn open(&self, reader: Address, handles: &[B256], _: Opening) -> Result<Vec<Opened>, HostError> {
        self.key_of(reader)?;
        let (world, executor) = (&self.world, self.world.chain.borrow().newest_executor());
        let is_granted = |list: &[B256]| {
            !world.view(executor, appThatGrantedCall { reader, list: list.to_vec() }).is_zero()
        };
        let may_read = |&handle: &B256| {
            world.chain.borrow().rule_allows(reader, Handle(handle))
                || is_granted(&[handle])
                || world.view(executor, canReadCall { handle, account: reader })
        };
        if !is_granted(handles) && !handles.iter().all(may_read) {
            return Err(HostError::Other(format!("{reader} may not read that").into()));
        }
        Ok(handles.iter().map(|&it| world.chain.borrow().values.open(it)).collect())
    }

    async fn attest(&self, handle: B256) -> Result<(i128, Bytes), HostError> {
        assert!(self.world.view(self.world.chain.borrow().newest_executor(), isPublicCall { handle }));
        Ok(self.world.chain.borrow().attest(handle))
    }
}
