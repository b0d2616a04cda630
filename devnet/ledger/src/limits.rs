//! What a block holds and what one transaction may take of it: gas, bytes and processor time.

use std::ops::AddAssign;
use std::time::Duration;

use revm::primitives::hardfork::SpecId;

pub const SPEC: SpecId = SpecId::OSAKA;
pub const BASE_FEE_WEI: u64 = 1_000;

pub const BLOCK_GAS: u64 = 8_000_000_000;
/// It is hashed into block 0, so a folder with another would be another chain's.
pub const GENESIS_GAS: u64 = 2_000_000_000;
/// Gas alone would allow blocks of hundreds of megabytes. The last transaction may overshoot this.
pub const BLOCK_BYTES: usize = 96 << 20;
/// About what one thread makes of each in a second.
const THREAD_GAS: u64 = 2_000_000_000;
const THREAD_BYTES: usize = 32 << 20;

pub const MAX_TRANSACTION_GAS: u64 = 1_000_000_000;
/// A precompile cannot be interrupted. This much pays for 28 pairings, or a few dozen milliseconds.
pub const MAX_PRECOMPILE_GAS: u64 = 1_000_000;
pub const MAX_LOG_BYTES: usize = 8 << 20;
/// The longest that any transaction or call may run.
pub const MAX_RUN_TIME: Duration = Duration::from_millis(500);

/// The most memory that a call may take. Gas would allow five times as much, and a call pays for none.
pub const MAX_CALL_MEMORY_BYTES: usize = 128 << 20;

const FIRST_TRY_BASE: Duration = Duration::from_millis(5);
/// 200 million gas a second, which a payment beats several times over.
const FIRST_TRY_NS_PER_GAS: u64 = 5;
const MAX_FIRST_TRY: Duration = Duration::from_millis(150);

/// How long a transaction may run while others wait. One that needs more is tried again when nobody does.
pub fn first_try_time(gas_limit: u64) -> Duration {
    (FIRST_TRY_BASE + Duration::from_nanos(gas_limit.saturating_mul(FIRST_TRY_NS_PER_GAS))).min(MAX_FIRST_TRY)
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub gas: u64,
    pub bytes: usize,
    pub time: Duration,
}

impl Cost {
    /// The largest of the three, in one thread's time.
    pub fn dominant(self) -> Duration {
        self.largest(THREAD_GAS, THREAD_BYTES)
    }

    /// The largest of the three, counting a whole block's gas or bytes as one second.
    pub fn share_of_block(self) -> Duration {
        self.largest(BLOCK_GAS, BLOCK_BYTES)
    }

    fn largest(self, gas_per_s: u64, bytes_per_s: usize) -> Duration {
        let share = (self.gas as f64 / gas_per_s as f64).max(self.bytes as f64 / bytes_per_s as f64);
        self.time.max(Duration::from_secs_f64(share))
    }
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.gas += other.gas;
        self.bytes += other.bytes;
        self.time += other.time;
    }
}
