//! Counts a reader's work, for tests.

use std::cell::RefCell;

/// What reading has cost a thread, so that a test can count work where it would otherwise time it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReaderWork {
    /// How often a share's proof was checked, alone or in a batch.
    pub proofs: usize,
    /// The giant steps of all searches. They follow the size of the table, which the whole process shares.
    pub steps: usize,
    /// The sum of the bounds that were searched.
    pub reach: i64,
}

thread_local! {
    static WORK: RefCell<ReaderWork> = RefCell::default();
}

impl ReaderWork {
    /// This thread's, since the last call.
    pub fn take() -> Self {
        WORK.take()
    }

    pub(crate) fn count(add: impl FnOnce(&mut Self)) {
        WORK.with_borrow_mut(add);
    }
}
