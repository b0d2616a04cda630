//! Revokes every revocable right to read, since nobody can tell which of them a lost block revoked.
//!
//! Key nodes release whatever the executors allow. So the ledger itself calls `revoke`
//! in each grantor's name, by transactions that nobody has signed.

use std::collections::BTreeSet;
use std::time::Duration;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::map::AddressMap;
use alloy_primitives::{Address, B256, BloomInput, Bytes, Signature, U256, keccak256};
use alloy_sol_types::{SolCall, SolEvent};
use anyhow::{Context, ensure};
use revm::bytecode::opcode::{CALLCODE, DELEGATECALL, PUSH0, PUSH1, PUSH32};
use veilpay_protocol::abi::Executor::{Granted, Revoked, allowCall, allowReadCall, revokeCall};
use veilpay_protocol::{code_name, immutables_in};

use crate::block::Block;
use crate::evm::Mode;
use crate::producer::open_child;
use crate::record::fingerprint;
use crate::state::State;
use crate::store::StoreError;
use crate::transaction::Transaction;
use crate::view::View;

pub const PER_BLOCK: usize = 2_000;
const REVOCATION_GAS: u64 = 500_000;
/// A revocation does not loop, so this is never reached.
const TIME_LIMIT: Duration = Duration::from_secs(3_600);
const PROXY_CODE: &str = include_str!("../../../../contracts/artifacts/Proxy.runtime");
const RELEASES_CODE: &str = include_str!("../../../../contracts/artifacts/Releases.runtime");
/// Each release's code that has `revoke`. The later ones run behind a proxy.
const EXECUTOR_CODES: [&str; 2] = [
    include_str!("../../../../contracts/released/b170554/Executor.runtime"),
    include_str!("../../../../contracts/artifacts/ExecutorRuns.runtime"),
];

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Grant {
    executor: Address,
    handle: B256,
    account: Address,
    grantor: Address,
}

/// A contract's right to compute is left out. It cannot read, and the value may be money that it alone holds. So are
/// the grants of an app that never revokes, which may have no way to give them again.
pub fn in_force(view: &View) -> anyhow::Result<Vec<Grant>> {
    let (state, topics) = (State::latest(view), [Granted::SIGNATURE_HASH, Revoked::SIGNATURE_HASH]);
    let (mut kinds, mut grants) = (AddressMap::default(), BTreeSet::new());
    let mut kind_of = |address| -> Result<Kind, StoreError> {
        if let Some(&kind) = kinds.get(&address) {
            return Ok(kind);
        }
        Ok(*kinds.entry(address).or_insert(Kind::of(&code_run_by(&state, address)?)))
    };
    for number in 0..=view.head().number() {
        let (bloom, _) = view.summary_of(number)?.context("a block is missing")?;
        if !topics.iter().any(|topic| bloom.contains_input(BloomInput::Raw(&topic[..]))) {
            continue;
        }
        let block = view.reader(number)?.context("a block is missing")?;
        for part in block.parts(|chunk| topics.iter().any(|topic| chunk.may_log(&fingerprint(&topic[..])))) {
            for executed in part?.1.iter() {
                for log in executed.receipt()?.logs() {
                    let executor = log.address;
                    if !log.topics().first().is_some_and(|topic| topics.contains(topic))
                        || kind_of(executor)? != Kind::Executor
                    {
                        continue;
                    }
                    if let Ok(Granted { handle, account, grantor, readOnly }) = Granted::decode_log_data(log)
                    {
                        let grant = Grant { executor, handle, account, grantor };
                        match account != grantor
                            && kind_of(grantor)? != Kind::NeverRevokes
                            && (readOnly || kind_of(account)? == Kind::Key)
                        {
                            true => grants.insert(grant),
                            false => grants.remove(&grant),
                        };
                    } else {
                        let Revoked { handle, account, grantor } = Revoked::decode_log_data(log)?;
                        grants.remove(&Grant { executor, handle, account, grantor });
                    }
                }
            }
        }
    }
    Ok(grants.into_iter().collect())
}

/// The next block. `mark` makes its transactions differ from those of any other restore.
pub fn revoke(view: &View, grants: &[Grant], mark: u64) -> anyhow::Result<Block> {
    let mut block = open_child(view.head(), view.rules().depth, view.head().header.timestamp);
    for &Grant { executor, handle, account, grantor } in grants {
        let call = TxEip1559 {
            chain_id: view.rules().chain_id,
            gas_limit: REVOCATION_GAS,
            to: executor.into(),
            input: revokeCall { handle, account }.abi_encode().into(),
            ..TxEip1559::default()
        };
        let stand_in = Signature::new(grantor.into_word().into(), U256::from(mark), false);
        let tx = Transaction::trusted(
            TxEnvelope::from(call.into_signed(stand_in)).encoded_2718().into(),
            grantor,
        )?;
        let run = block.run(view, &tx, Mode::Simulation, TIME_LIMIT)?;
        ensure!(block.include(view, &tx, run)??.receipt()?.status(), "cannot revoke a grant to {account}");
    }
    let mut block = block.seal();
    // Grantors keep their nonces, and with them the addresses of what they create.
    block.state.accounts.clear();
    Ok(block)
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Key,
    /// No other code may be called in a name that it has put into an event.
    Executor,
    NeverRevokes,
    OtherContract,
}

impl Kind {
    fn of(code: &[u8]) -> Self {
        match code {
            [] => Self::Key,
            _ if EXECUTOR_CODES.iter().any(|it| immutables_in(it, code).is_some()) => Self::Executor,
            _ if never_revokes(code) => Self::NeverRevokes,
            _ => Self::OtherContract,
        }
    }
}

/// An account's own code, or the released code if it is a proxy for the name "executor".
fn code_run_by(state: &State, address: Address) -> Result<Bytes, StoreError> {
    let code_at = |address| state.code(state.account(address)?.code_hash);
    let (own, executor) = (code_at(address)?, code_name("executor"));
    let Some(&[name, releases]) = immutables_in(PROXY_CODE, &own).as_deref() else { return Ok(own) };
    let releases = Address::from_word(releases);
    if name != executor || immutables_in(RELEASES_CODE, &code_at(releases)?).is_none() {
        return Ok(own);
    }
    // `codeOf` is its first variable.
    let entry = state.slot(releases, keccak256([executor, B256::ZERO].concat()).into())?;
    code_at(Address::from_word(entry.into()))
}

/// Whether this code runs no other, and has the selector of a grant among its constants but not that of `revoke`.
fn never_revokes(mut code: &[u8]) -> bool {
    // Compilers shift a selector to wherever it takes the fewest bytes.
    let unshifted = |bytes: &[u8]| U256::from_be_slice(bytes) >> U256::from_be_slice(bytes).trailing_zeros();
    let mut constants = BTreeSet::new();
    while let Some(&opcode) = code.split_off_first() {
        match opcode {
            DELEGATECALL | CALLCODE => return false,
            PUSH1..=PUSH32 => constants.extend(code.split_off(..usize::from(opcode - PUSH0)).map(unshifted)),
            _ => {}
        }
    }
    let has = |selector: [u8; 4]| constants.contains(&unshifted(&selector));
    (has(allowCall::SELECTOR) || has(allowReadCall::SELECTOR)) && !has(revokeCall::SELECTOR)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_app_whose_code_shows_that_it_never_revokes_keeps_its_grants() {
        for (name, is_kept) in
            [("Calculator", true), ("Tally", true), ("../released/b170554/Payroll", false), ("Proxy", false)]
        {
            let path = format!("{}/../../contracts/artifacts/{name}.bin", env!("CARGO_MANIFEST_DIR"));
            let code = alloy_primitives::hex::decode(std::fs::read(path).unwrap()).unwrap();
            assert_eq!(never_revokes(&code), is_kept, "{name}");
        }
        assert!(!never_revokes(&[]));
    }
}
