//! Voids every transaction that was signed before a restore.
//!
//! A restore takes nonces back with the chain, so anyone who kept the lost transactions could send some of them
//! again. So it sets a floor, and a sender whose nonce is lower counts as being at the floor, even one that has no
//! account yet. Contracts keep their nonces, and with them the addresses of what they create.
//!
//! Contracts that take signatures read the floor through `Restores.sol`, as the mark of a restore.

use std::time::Duration;

use alloy_primitives::{Address, Bytes, U256, bytes, keccak256};
use anyhow::ensure;

use crate::state_diff::{Account, StateDiff};

/// Where the state holds the floor. No key or contract can be found for this address, so no transaction writes there.
pub const SLOT: (Address, U256) = (Address::new(*b"veilpay: nonce floor"), U256::ZERO);
/// The slot of that address which has the restore's name. Slot 2 may hold something of an earlier release.
pub const NAME_SLOT: U256 = U256::from_limbs([3, 0, 0, 0]);

/// Returns the slot that a call names, or else slot 0.
const CODE: Bytes = bytes!("5f35545f5260205ff3");
/// More transactions than one account ever sends.
const STRIDE: u64 = 1 << 32;
/// JavaScript's clients keep a nonce in a double.
const MAX_FLOOR: u64 = (1 << 53) - STRIDE;

/// The Unix time in microseconds, which also outruns a floor that was itself lost. If the clock is not well past the
/// `previous` floor, it still makes two restores of one copy differ.
pub fn after(previous: u64, unix_time: Duration) -> anyhow::Result<u64> {
    let micros = u64::try_from(unix_time.as_micros())?;
    let floor = micros.max(previous.saturating_add(STRIDE + micros % STRIDE));
    ensure!(floor <= MAX_FLOOR, "this machine's clock is centuries ahead; set it, and start again");
    Ok(floor)
}

/// `holder` is the account of [`SLOT`]. Its next slot gets the height of the restore.
pub fn set(holder: Account, floor: u64, height: u64, name: Option<u128>) -> StateDiff {
    let (mut state, code_hash) = (StateDiff::default(), keccak256(CODE));
    state.accounts.insert(SLOT.0, Account { code_hash, ..holder });
    state.code.insert(code_hash, CODE);
    state.storage.insert(SLOT, U256::from(floor));
    state.storage.insert((SLOT.0, U256::ONE), U256::from(height));
    state.storage.extend(name.map(|name| ((SLOT.0, NAME_SLOT), U256::from(name))));
    state
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(1_800_000_000);
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_floor_passes_every_used_nonce_whatever_the_clock_says() {
        let first = after(0, NOW).unwrap();
        assert!(after(0, NOW + SECOND).unwrap() >= first + 1_000_000);
        for clock in [Duration::ZERO, NOW - SECOND, NOW, NOW * 2] {
            let [one, other] = [clock, clock + SECOND].map(|clock| after(first, clock).unwrap());
            assert!(one.min(other) >= first + STRIDE && one.abs_diff(other) >= 1_000_000);
        }
        assert!(after(0, NOW * 6).is_err());
    }
}
