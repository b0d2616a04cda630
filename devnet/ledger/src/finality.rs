//! When a block may be called final, and when the producer must wait for the disks.
//!
//! Block n is announced final at the moment n + depth is sealed, provided that the *parent* of that block
//! is in the log. That keeps the sync off the tick. It is safe because a restarted node gets back to at
//! least the height at which it made its last announcement before it answers anyone: a lone node seals one
//! block, and a replica catches up with the leader.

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

    /// `stored_floor` is the floor stamped on the last durable block.
    pub fn advance(&mut self, head: u64, stored_floor: u64) {
        let restart_height = head.min(self.written + 1);
        self.finalized =
            self.finalized.max(stored_floor).max(restart_height.saturating_sub(self.rules.depth));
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
        progress.advance(20, 13);
        assert_eq!(progress.finalized, 14);
    }

    #[test]
    fn finality_waits_for_a_slow_disk() {
        let mut progress = at(17);
        progress.advance(20, 11);
        assert_eq!(progress.finalized, 12);
        assert!(progress.may_seal(23) && !progress.may_seal(24));
    }

    #[test]
    fn a_fork_neither_moves_finality_back_nor_counts_as_written() {
        let mut progress = at(20);
        progress.advance(20, 14);
        progress.fork_at(14);
        progress.advance(20, 8);
        assert_eq!(progress.finalized, 14);
        assert!(!progress.may_seal(21));
    }
}
