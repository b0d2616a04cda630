//! The pad makes each operation cost what real FHE might. It comes on top of the real arithmetic.

use std::{hint::black_box, time::Duration};

use rustix::time::{ClockId, clock_gettime};

/// Some ten microseconds of work between two looks at the clock.
const ROUNDS: u32 = 8000;

/// Pays at least `cost`, and returns what it measured.
///
/// The thread's CPU clock stands still while others have the core, so a busy machine gives no discount.
pub fn burn(cost: Duration) -> Duration {
    let start = cpu_time(ClockId::ThreadCPUTime);
    let (mut burnt, mut state) = (Duration::ZERO, 1_u64);
    while burnt < cost {
        for _ in 0..ROUNDS {
            state = black_box(state.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23));
        }
        burnt = cpu_time(ClockId::ThreadCPUTime) - start;
    }
    burnt
}

pub fn cpu_time(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pad_that_is_burnt_uses_the_core() {
        let (cost, start) = (Duration::from_millis(50), cpu_time(ClockId::ThreadCPUTime));
        assert!(burn(cost) >= cost);
        assert!(cpu_time(ClockId::ThreadCPUTime) - start >= cost);
    }
}
