//! What the client needs from wherever it runs.

use alloy_primitives::{Address, B256, Bytes, Log, keccak256};
use serde::{Deserialize, Serialize};

use crate::{Message, Network};

/// A ledger, the network's nodes and some keys. Whatever it returns is verified and final.
#[allow(async_fn_in_trait, reason = "a page's futures are not Send")]
pub trait Host: Clone {
    /// The network, which the host has checked to be genuine.
    fn network(&self) -> Network;

    /// The account that sends transactions and pays for their gas.
    fn sender(&self) -> Address;

    /// For whom the host signs: the sender, or a contract wallet, or a key whose gas the sender pays.
    fn actor(&self) -> Address {
        self.sender()
    }

    /// The key with which the host reads for the actor. A firm may name another.
    fn reader(&self) -> Address {
        self.sender()
    }

    /// It serves a dry run, and so refuses to send or sign.
    fn only_reads(&self) -> bool {
        false
    }

    /// Every contract that the network's file names.
    fn contracts(&self) -> Vec<Address>;

    /// The time of the ledger's newest block, or of its pending one, since an idle chain's newest is old. It is in Unix
    /// seconds. Contracts judge by that, whatever this machine's clock says.
    async fn now(&self) -> Result<u64, HostError>;

    /// How long the ledger's blocks now take to become final, in its own seconds.
    async fn finality_s(&self) -> Result<u64, HostError> {
        Ok(0)
    }

    /// A host may remember a success.
    async fn check_version(&self) -> Result<(), HostError> {
        crate::check_version(self).await
    }

    /// The most gas that one transaction should ask of this ledger.
    async fn most_gas(&self) -> Result<u64, HostError>;

    /// Secret random bytes.
    fn random(&self) -> B256;

    /// The numbers that `Veil.normalize` takes for a sum with these limbs, or `None` if they are too large.
    fn carries(&self, limbs: &[i64], bound: u64) -> Option<Vec<u64>>;

    /// Whether the registry made `address` as a proxy for the code that this network has released as "payroll".
    async fn is_firm(&self, address: Address) -> Result<bool, HostError>;

    /// The code of each account, in the newest block.
    async fn codes(&self, accounts: &[Address]) -> Result<Vec<Bytes>, HostError>;

    /// The output of each call, all at one final block.
    async fn view(&self, to: Address, calls: Vec<Bytes>) -> Result<Vec<Bytes>, HostError>;

    /// A contract's logs in one final block. `None` matches any topic.
    async fn logs(
        &self,
        block: u64,
        address: Address,
        topics: Vec<Option<B256>>,
    ) -> Result<Vec<TxLog>, HostError>;

    /// The network's first block, and its newest final one. A host that moves no tokens of former keys can do without this and the next.
    async fn final_blocks(&self) -> Result<(u64, u64), HostError> {
        Err(HostError::Pruned)
    }

    /// As [`logs`](Self::logs) for a first and a last block and all between, in order and each with its block. A ledger
    /// may refuse so many.
    async fn logs_between(
        &self,
        _blocks: (u64, u64),
        _address: Address,
        _topics: Vec<Option<B256>>,
    ) -> Result<Vec<(u64, TxLog)>, HostError> {
        Err(HostError::Pruned)
    }

    /// All logs of a final transaction.
    async fn receipt(&self, transaction: B256) -> Result<Vec<Log>, HostError>;

    /// Sends a transaction, and gives its logs once it is final. Without `gas`, it is estimated. Hundreds of calls may be
    /// made at once, and the host lets into the ledger's pool as many as suit it. It sends nothing unless
    /// [`check_version`](Self::check_version) passes. Once a block has it, the host may begin to [`attest`](Self::attest)
    /// its [checks](crate::checks_in), which spares a second wait for finality.
    async fn send(&self, to: Address, data: Bytes, gas: Option<u64>) -> Result<Vec<Log>, HostError>;

    /// The same for a call to a token. A relayer pays for it only as that of a `worker`: a firm, and an address that it hired.
    async fn send_to_token(
        &self,
        token: Address,
        data: Bytes,
        _worker: Option<(Address, Address)>,
    ) -> Result<Vec<Log>, HostError> {
        self.send(token, data, None).await
    }

    /// The same from the actor's own account, for a contract that takes no signed calls.
    async fn send_as_actor(&self, to: Address, data: Bytes) -> Result<Vec<Log>, HostError> {
        self.send(to, data, None).await
    }

    /// Signs with one of the host's keys: the wallet's, or the reader's, which takes no prompt.
    async fn sign(&self, signer: Address, message: &Message) -> Result<Bytes, HostError>;

    /// A secret that the actor gets again for the same message, and that the firm's reader alone cannot work out. A
    /// contract wallet's own signature will not do, since it may be public.
    async fn secret_of(&self, message: &Message) -> Result<B256, HostError> {
        Ok(crate::reader_secret(&self.sign(self.actor(), message).await?))
    }

    /// An input for each, in order. Equal plaintexts must give equal bytes, on every host.
    async fn encrypt(&self, app: Address, values: Vec<Plaintext>) -> Result<Vec<Bytes>, HostError>;

    /// All inputs of one table, under one proof. Likewise, equal plaintexts must give equal bytes.
    async fn encrypt_batch(&self, app: Address, values: Plaintexts) -> Result<Bytes, HostError>;

    /// Decrypts up to 32 handles that are one whole granted list, or were each granted alone or by a table's rule.
    async fn open(&self, reader: Address, handles: &[B256], how: Opening) -> Result<Vec<Opened>, HostError>;

    /// A public value, with the key nodes' signatures on it. A table's check that is not zero gives one, and none.
    async fn attest(&self, handle: B256) -> Result<(i128, Bytes), HostError>;
}

/// A log, and the transaction that it is of.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs)]
pub struct TxLog {
    pub transaction_hash: B256,
    #[serde(flatten)]
    pub log: Log,
}

/// What an input is made from.
#[derive(Clone, Copy, Serialize)]
pub struct Plaintext {
    /// Below 256 to the power of `limbs`.
    pub value: u64,
    /// Its width.
    pub limbs: u8,
    /// The address that it is bound to.
    pub sender: Address,
    /// Seeds the ChaCha20 from which the cipher takes all its randomness. It is as secret as the value.
    pub seed: B256,
}

/// What the inputs of one table are made from.
#[derive(Clone, Serialize)]
pub struct Plaintexts {
    /// Each with its width.
    pub values: Vec<(u64, u8)>,
    /// The address that they are bound to.
    pub sender: Address,
    /// As for one [`Plaintext`].
    pub seed: B256,
}

impl Plaintexts {
    /// Its own seed follows from `seed` and from all of its values, so no randomness serves two batches.
    pub(crate) fn new(seed: B256, sender: Address, values: Vec<(u64, u8)>) -> Self {
        let mut all = [b"batch", seed.as_slice(), sender.as_slice()].concat();
        all.extend(values.iter().flat_map(|&(value, limbs)| value.to_be_bytes().into_iter().chain([limbs])));
        Self { values, sender, seed: keccak256(all) }
    }
}

/// What a decryption is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Opening {
    /// The values of the reader's own handles.
    Values,
    /// Their limbs as well.
    Limbs,
    /// An outsider's normalized copies, whose limbs are far smaller than their bounds.
    Copies,
}

/// A decrypted handle.
#[derive(Clone, Debug)]
pub struct Opened {
    /// Its value.
    pub value: i128,
    /// Empty unless they were asked for.
    pub limbs: Vec<i64>,
}

/// Why a host could not do something.
#[derive(Debug, thiserror::Error)]
pub enum HostError {
    /// The contract refused, with this data. It is empty if gas ran out.
    #[error("the contract refused")]
    Reverted(Bytes),
    /// The ledger says that it no longer has this part of its history.
    #[error("the ledger no longer has that part of its history")]
    Pruned,
    /// Something was sent, and may yet take effect.
    #[error("the outcome is unknown: {0}. Ask for the same again; nothing is done twice")]
    Unknown(String),
    /// Anything else, as the host's own error.
    #[error(transparent)]
    Other(Box<dyn std::error::Error + Send + Sync>),
}
