//! The steps of key generation.
//!
//! Each is decided from what the ledger shows, so a node may be killed or wiped at any point of the
//! ceremony, and carries on from there.

/// How long an attempt may stand still, once all that happened in it is final.
pub const STALL_MS: u64 = 60_000;

/// The key generation contract at the ledger's head, as it concerns one key node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct View {
    pub attempt: u32,
    /// The block of each key node's dealing, or 0.
    pub dealt_at: Vec<u64>,
    pub has_confirmed: bool,
    pub is_active: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Deal,
    /// Check every dealing. Confirm the keys if all are good, and restart if not.
    Check,
    Restart,
    Wait,
}

pub struct Keygen {
    index: usize,
    view: Option<View>,
    /// The ledger's head when the view last changed.
    changed_at_block: u64,
    stalled_since_ms: Option<u64>,
}

impl Keygen {
    pub fn new(index: usize) -> Self {
        Self { index, view: None, changed_at_block: 0, stalled_since_ms: None }
    }

    /// `view` may be from any fork: it only says what to try, and dealings are read from final blocks.
    pub fn step(&mut self, view: &View, head: u64, finalized: u64, now_ms: u64) -> Step {
        if self.view.as_ref() != Some(view) {
            (self.view, self.changed_at_block, self.stalled_since_ms) = (Some(view.clone()), head, None);
        }
        if view.is_active {
            return Step::Wait;
        }
        if view.dealt_at.get(self.index) == Some(&0) {
            return Step::Deal;
        }
        if !view.has_confirmed && view.dealt_at.iter().all(|block| (1..=finalized).contains(block)) {
            return Step::Check;
        }
        // The time that a ledger takes to finalize, or spends down, is nobody's fault.
        if finalized < self.changed_at_block {
            return Step::Wait;
        }
        if now_ms >= *self.stalled_since_ms.get_or_insert(now_ms) + STALL_MS {
            Step::Restart
        } else {
            Step::Wait
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dealt(dealt_at: [u64; 3]) -> View {
        View { dealt_at: dealt_at.to_vec(), ..View::default() }
    }

    #[test]
    fn dealings_are_used_only_once_all_are_final() {
        let mut keygen = Keygen::new(1);
        assert_eq!(keygen.step(&dealt([5, 0, 0]), 5, 0, 0), Step::Deal);
        assert_eq!(keygen.step(&dealt([5, 6, 0]), 12, 6, 0), Step::Wait);
        assert_eq!(keygen.step(&dealt([5, 6, 13]), 18, 12, 0), Step::Wait);
        assert_eq!(keygen.step(&dealt([5, 6, 13]), 19, 13, 0), Step::Check);
        assert_eq!(keygen.step(&View { has_confirmed: true, ..dealt([5, 6, 13]) }, 20, 14, 0), Step::Wait);
    }

    #[test]
    fn a_stalled_attempt_is_restarted_but_slow_finality_is_waited_out() {
        let (mut keygen, view) = (Keygen::new(1), dealt([5, 6, 0]));
        assert_eq!(keygen.step(&view, 6, 0, 0), Step::Wait);
        assert_eq!(keygen.step(&view, 70, 5, 10 * STALL_MS), Step::Wait);
        assert_eq!(keygen.step(&view, 71, 6, 11 * STALL_MS), Step::Wait);
        assert_eq!(keygen.step(&view, 76, 6, 12 * STALL_MS), Step::Restart);
        assert_eq!(keygen.step(&View { attempt: 1, ..dealt([0; 3]) }, 77, 6, 12 * STALL_MS), Step::Deal);
    }

    #[test]
    fn an_active_key_is_never_restarted() {
        let mut keygen = Keygen::new(1);
        let view = View { has_confirmed: true, is_active: true, ..dealt([5, 6, 7]) };
        assert_eq!(keygen.step(&view, 20, 20, 0), Step::Wait);
        assert_eq!(keygen.step(&view, 20, 20, 2 * STALL_MS), Step::Wait);
    }
}
