//! When a block may be called final, and when the producer must wait for the disks.
//!
//! Each block names a *floor*: the block that is `depth` before it, or an earlier one if [witnesses](crate::witness)
//! do not cover that yet. So replicas and mirrors learn what is final from the blocks alone.
//!
//! A floor is announced at the moment its block is sealed, provided that the *parent* of that block is in the log, and
//! that it is only one higher than the parent's. That keeps the sync off the tick. It is safe because a restarted node
//! gets back to at least that floor before it answers anyone: a lone node seals one block, and a replica catches up
//! with the leader.

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Rules {
    pub chain_id: u64,
    pub depth: u64,
}

/// How far the current fork has got, as block heights.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    rules: Rules,
    pub written: u64,
    pub finalized: u64,
}

impl Progress {
    /// For a chain that is durable and final up to `height`.
    pub fn new(rules: Rules, height: u64) -> Self {
        Self { rules, written: height, finalized: height }
    }

    pub fn rules(&self) -> Rules {
        self.rules
    }

    /// The blocks above `ancestor` were replaced, and no disk has their replacements yet.
    pub fn fork_at(&mut self, ancestor: u64) {
        self.written = self.written.min(ancestor);
    }

    /// Takes the floors of the last durable block, and of the one after it if there is one.
    pub fn advance(&mut self, stored_floor: u64, next_floor: Option<u64>) {
        self.finalized = self.finalized.max(stored_floor).max(next_floor.unwrap_or(0).min(stored_floor + 1));
    }

    /// Sealing a block makes an older one irrevocable, so that older one has to be durable first.
    pub fn may_seal(&self, number: u64) -> bool {
        number.saturating_sub(self.rules.depth) <= self.written
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(written: u64) -> Progress {
        Progress { written, ..Progress::new(Rules { chain_id: 1, depth: 6 }, 0) }
    }

    #[test]
    fn finality_moves_with_the_head_when_its_parent_is_on_disk() {
        let mut progress = at(19);
        progress.advance(13, Some(14));
        assert_eq!(progress.finalized, 14);
    }

    #[test]
    fn finality_waits_for_a_slow_disk() {
        let mut progress = at(17);
        progress.advance(11, Some(12));
        assert_eq!(progress.finalized, 12);
        assert!(progress.may_seal(23) && !progress.may_seal(24));
    }

    #[test]
    fn a_floor_that_leaps_waits_for_the_disk() {
        let mut progress = at(19);
        progress.advance(3, Some(14));
        assert_eq!(progress.finalized, 4);
    }

    #[test]
    fn a_fork_neither_moves_finality_back_nor_counts_as_written() {
        let mut progress = at(20);
        progress.advance(14, None);
        progress.fork_at(14);
        progress.advance(8, Some(14));
        assert_eq!(progress.finalized, 14);
        assert!(!progress.may_seal(21));
    }
}
