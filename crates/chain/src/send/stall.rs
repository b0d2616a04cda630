//! Notices that an account's nonce has stopped moving, which no endpoint will say. No IO.

/// The pause before the first alert. It doubles up to the longest, since a full ledger looks the same.
const FIRST_PAUSE_BLOCKS: u64 = 4;
const LONGEST_PAUSE_BLOCKS: u64 = 64;
/// Another process's transaction gets this many alerts, or 28 blocks, before it is outbid.
const ALERTS_BEFORE_OUTBIDDING: u32 = 2;
/// Keeps a bid below 2.6 times the market's fees.
const MAX_BUMPS: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct Stall {
    /// The account's next nonce, and the height at which to raise an alert if it still is.
    watched: Option<(u64, u64)>,
    alerts: u32,
}

impl Stall {
    /// Takes the account's next nonce at the height `head`, and says whether it is time for an alert.
    pub fn observe(&mut self, nonce: u64, head: u64) -> bool {
        match self.watched {
            Some((watched, due)) if watched == nonce && head < due => return false,
            Some((watched, _)) if watched == nonce => self.alerts = self.alerts.saturating_add(1),
            _ => self.alerts = 0,
        }
        let pause = FIRST_PAUSE_BLOCKS.saturating_mul(2u64.saturating_pow(self.alerts));
        self.watched = Some((nonce, head + pause.min(LONGEST_PAUSE_BLOCKS)));
        self.alerts > 0
    }

    /// By how many bumps to outbid whatever holds the nonce.
    pub fn bumps(&self) -> u32 {
        self.alerts.saturating_sub(ALERTS_BEFORE_OUTBIDDING).min(MAX_BUMPS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alerts_grow_rarer_but_never_end_and_bids_have_a_limit() {
        let mut stall = Stall::default();
        let alerts: Vec<u64> = (0..10_000).filter(|&head| stall.observe(7, head)).collect();
        assert_eq!(alerts[..6], [4, 12, 28, 60, 124, 188]);
        assert!(alerts.last().unwrap() + LONGEST_PAUSE_BLOCKS >= 10_000);
        assert_eq!(stall.bumps(), MAX_BUMPS);
    }

    #[test]
    fn a_nonce_that_moves_raises_no_alert() {
        let mut stall = Stall::default();
        assert!((0..100).all(|head| !stall.observe(head / 3, head)));
    }
}
