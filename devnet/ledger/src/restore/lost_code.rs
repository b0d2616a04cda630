//! Lets a lost ceremony come back on a backup from before the release that can take one back.
//!
//! The committees' code of 0.2.0 has no `reseat`, and those who could release other code may have left and destroyed
//! their keys. But before they left, they signed which code they had released. With a quorum of those signatures, as the
//! restored contract itself counts them, one call of `reseat` runs in that code. No contract's code changes.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use alloy_consensus::Header;
use alloy_primitives::map::AddressSet;
use alloy_primitives::{Address, B256, U256, hex, keccak256};
use alloy_sol_types::SolCall;
use revm::context::TxEnv;
use serde::Serialize;
use veilpay_protocol::abi::Committees::{checkQuorumCall, reseatCall};
use veilpay_protocol::{code_name, immutables_in, reseatWithLostCodeCall, voucher_hash};

use crate::block::Block;
use crate::evm::{self, Execution, Failure, Mode};
use crate::state::State;
use crate::store::StoreError;

const PROXY: &str = include_str!("../../../../contracts/artifacts/Proxy.runtime");
static CODE_WITHOUT_RESEAT: LazyLock<B256> = LazyLock::new(|| {
    let code = include_str!("../../../../contracts/released/4cd33282/Committees.runtime");
    keccak256(hex::decode(code.trim()).expect("it has no immutable"))
});
/// `Rosters.Role`
const KEY_NODE: u8 = 2;
/// Enough to check the signatures of the largest committee.
const CHECKING_GAS: u64 = 2_000_000;

/// `None` for any transaction but a `reseatWithLostCode` to a proxy, on a chain that has been restored.
pub fn execute(
    state: State<'_>,
    header: &Header,
    tx: &TxEnv,
    mode: Mode,
    time_limit: Duration,
) -> Result<Option<Execution>, StoreError> {
    let is_meant = tx.data.starts_with(&reseatWithLostCodeCall::SELECTOR) && mode != Mode::Forfeit;
    let Some(&proxy) = tx.kind.to().filter(|_| is_meant) else { return Ok(None) };
    let Ok(call) = reseatWithLostCodeCall::abi_decode(&tx.data) else { return Ok(None) };
    if state.nonce_floor()? == 0
        || immutables_in(PROXY, &state.code(state.account(proxy)?.code_hash)?).is_none()
    {
        return Ok(None);
    }
    let digest = voucher_hash(state.chain_id(), proxy, &call.code);
    let check = TxEnv {
        caller: tx.caller,
        kind: tx.kind,
        chain_id: Some(state.chain_id()),
        gas_limit: CHECKING_GAS,
        data: checkQuorumCall { role: KEY_NODE, digest, signatures: call.vouchers }.abi_encode().into(),
        ..TxEnv::default()
    };
    let (verdict, read) = evm::run(state, header, check, Mode::Simulation, time_limit)?;
    let lacks_reseat = read.values().any(|account| account.info.code_hash == *CODE_WITHOUT_RESEAT);
    let (result, mut loaded) = match verdict {
        Err(Failure::OutOfTime) => (verdict, Default::default()),
        Ok(verdict) if verdict.is_success() && lacks_reseat => {
            let tx =
                TxEnv { data: [&reseatCall::SELECTOR[..], &call.arguments].concat().into(), ..tx.clone() };
            evm::run(state.lending(proxy, &call.code), header, tx, mode, time_limit)?
        }
        // The contract knows no such call, and reverts.
        _ => evm::run(state, header, tx.clone(), mode, time_limit)?,
    };
    // The outcome rests on what the check read too.
    for (address, mut account) in read {
        account.unmark_touch();
        let slots = std::mem::take(&mut account.storage);
        let storage = &mut loaded.entry(address).or_insert(account).storage;
        slots.into_iter().for_each(|(slot, value)| _ = storage.entry(slot).or_insert(value));
    }
    Ok(Some((result, loaded)))
}

/// The oldest code that any network on a chain runs, which says what a restore can void and bring back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CommitteesCode {
    /// No network, or one of 0.1.0.
    Absent,
    /// That of 0.2.0.
    IgnoresRestores,
    HeedsRestores,
}

/// Follows the releases of the committees' code through a block log.
#[derive(Default)]
pub struct Releases {
    without_reseat: AddressSet,
    /// The block, the network's `Releases`, and the code.
    released: Vec<(u64, Address, Address)>,
}

impl Releases {
    /// A block replaces any that was noted at its height, or above.
    pub fn note(&mut self, block: &Block) {
        self.released.retain(|(number, ..)| *number < block.number());
        let accounts = block.state.accounts.iter();
        self.without_reseat
            .extend(accounts.filter(|(_, it)| it.code_hash == *CODE_WITHOUT_RESEAT).map(|it| it.0));
        let entry: U256 = keccak256([code_name("committees"), B256::ZERO].concat()).into();
        for (&(releases, _), &code) in block.state.storage.iter().filter(|((_, slot), _)| *slot == entry) {
            self.released.push((block.number(), releases, Address::from_word(code.into())));
        }
    }

    pub fn code_at(&self, block: u64) -> CommitteesCode {
        let until_then = self.released.iter().filter(|(number, ..)| *number <= block);
        let running = BTreeMap::from_iter(until_then.map(|(_, releases, code)| (releases, code)));
        match running.values().any(|code| self.without_reseat.contains(*code)) {
            true => CommitteesCode::IgnoresRestores,
            false if running.is_empty() => CommitteesCode::Absent,
            false => CommitteesCode::HeedsRestores,
        }
    }
}
