//! World state as layers: each recent block's changes, over the index of older blocks.
//!
//! Nothing is changed in place, so undoing a block is forgetting its layer, and a reader needs no lock.

use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256};
use lru::LruCache;
use parking_lot::Mutex;
use revm::DatabaseRef;
use revm::state::{AccountInfo, Bytecode};

use crate::restore::nonce_floor;
use crate::state_diff::{Account, StateDiff};
use crate::store::StoreError;
use crate::view::View;

/// Reading a contract and finding its jump targets takes longer than a short call of it.
static ANALYZED_CODE: LazyLock<Mutex<LruCache<B256, Bytecode>>> =
    LazyLock::new(|| Mutex::new(LruCache::new(NonZeroUsize::new(256).expect("it is not zero"))));

/// The state after one block, and after whatever has been executed on top of it.
#[derive(Clone, Copy)]
pub struct State<'a> {
    view: &'a View,
    number: u64,
    unsealed: Option<&'a StateDiff>,
    read_a_hash: Option<&'a AtomicBool>,
    /// Whose transaction runs on it.
    sender: Option<Address>,
    lent_code: Option<(Address, &'a Bytes)>,
}

impl<'a> State<'a> {
    /// `None` if the block does not exist, or has been merged into the index.
    pub fn after(view: &'a View, number: u64) -> Option<Self> {
        view.recent_block(number).map(|_| Self { number, ..Self::latest(view) })
    }

    pub fn latest(view: &'a View) -> Self {
        Self {
            view,
            number: view.head().number(),
            unsealed: None,
            read_a_hash: None,
            sender: None,
            lent_code: None,
        }
    }

    pub fn with(self, unsealed: &'a StateDiff) -> Self {
        Self { unsealed: Some(unsealed), ..self }
    }

    /// Raises `flag` if a contract reads the hash of a block.
    pub fn noting_hash_reads(self, flag: &'a AtomicBool) -> Self {
        Self { read_a_hash: Some(flag), ..self }
    }

    pub fn for_sender(self, sender: Address) -> Self {
        Self { sender: Some(sender), ..self }
    }

    /// The account runs this code, and keeps its own.
    pub fn lending(self, account: Address, code: &'a Bytes) -> Self {
        Self { lent_code: Some((account, code)), ..self }
    }

    pub fn chain_id(&self) -> u64 {
        self.view.rules().chain_id
    }

    fn newest<T>(&self, find: impl Fn(&'a StateDiff) -> Option<T>) -> Option<T> {
        let sealed = self.view.recent().rev().skip_while(|block| block.number() > self.number);
        self.unsealed.into_iter().chain(sealed.map(|block| &block.state)).find_map(find)
    }

    pub fn account(&self, address: Address) -> Result<Account, StoreError> {
        match self.newest(|layer| layer.accounts.get(&address)) {
            Some(account) => Ok(*account),
            None => self.view.index().account(address),
        }
    }

    /// The account with the nonce that its next transaction must have.
    pub fn sender(&self, address: Address) -> Result<Account, StoreError> {
        Ok(self.account(address)?.raised_to(self.nonce_floor()?))
    }

    pub fn nonce_floor(&self) -> Result<u64, StoreError> {
        Ok(self.slot(nonce_floor::SLOT.0, nonce_floor::SLOT.1)?.saturating_to())
    }

    /// What the witnesses know the latest restore by, or else zero.
    pub fn restore_name(&self) -> Result<u128, StoreError> {
        Ok(self.slot(nonce_floor::SLOT.0, nonce_floor::NAME_SLOT)?.saturating_to())
    }

    pub fn slot(&self, address: Address, slot: U256) -> Result<U256, StoreError> {
        match self.newest(|layer| layer.storage.get(&(address, slot))) {
            Some(value) => Ok(*value),
            None => self.view.index().slot(address, slot),
        }
    }

    pub fn code(&self, hash: B256) -> Result<Bytes, StoreError> {
        if hash == KECCAK256_EMPTY {
            return Ok(Bytes::new());
        }
        match self.newest(|layer| layer.code.get(&hash)) {
            Some(code) => Ok(code.clone()),
            None => self.view.index().code(hash),
        }
    }
}

impl DatabaseRef for State<'_> {
    type Error = StoreError;

    fn basic_ref(&self, address: Address) -> Result<Option<AccountInfo>, StoreError> {
        let account =
            if self.sender == Some(address) { self.sender(address) } else { self.account(address) }?;
        let Account { balance, nonce, code_hash } = account;
        let lent = self.lent_code.filter(|(borrower, _)| *borrower == address);
        let code = lent.map(|(_, code)| Bytecode::new_legacy(code.clone()));
        let info = AccountInfo { balance, nonce, code_hash, code, ..AccountInfo::default() };
        Ok((account != Account::EMPTY).then_some(info))
    }

    fn code_by_hash_ref(&self, hash: B256) -> Result<Bytecode, StoreError> {
        if let Some(code) = ANALYZED_CODE.lock().get(&hash) {
            return Ok(code.clone());
        }
        let code = Bytecode::new_legacy(self.code(hash)?);
        ANALYZED_CODE.lock().put(hash, code.clone());
        Ok(code)
    }

    fn storage_ref(&self, address: Address, slot: U256) -> Result<U256, StoreError> {
        self.slot(address, slot)
    }

    fn block_hash_ref(&self, number: u64) -> Result<B256, StoreError> {
        self.read_a_hash.inspect(|flag| flag.store(true, Relaxed));
        Ok(self.view.hash_of(number)?.unwrap_or_default())
    }
}
