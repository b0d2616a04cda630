//! How often each hazard came about.

use std::{collections::BTreeMap, iter::Sum};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counted {
    Messages,
    Reorganizations,
    OperatorsReplaced,
    KeyEpochs,
    Crashes,
    /// Of operators that had not caught up from the last one, by how far they had come.
    CrashesBeforeStarting,
    CrashesWhileSyncing,
    CrashesWhileBackfilling,
    BlocksSkipped,
    OperandsOffered,
    ForgedOperandsOffered,
    VotesWhileBackfilling,
    PromotedFromHistory,
    Evaluated,
    Adopted,
    ForgeriesOffered,
    ExtraAdds,
    BestEffortAdopted,
    Promoted,
    Tables,
    Answers,
    Lists,
    ValuesBrought,
    ForgedValuesBrought,
    LiesCaught,
    StaleCalls,
    Freezes,
    BrokenStreams,

    RateLimited,
    PayslipsSealed,
    ServedDirectly,
    ServedByLedger,
    ServedInACrowd,
    /// Direct asks that got no answer, by the reason that alone stood in the way.
    RefusedAsNotFinal,
    RefusedAsRevocable,
    /// The key node's own finalized block allowed it, by a grant that a later final block had revoked.
    RefusedAsRevokedSince,
}

/// What happened, to show that runs reach what they are meant to test.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts(pub BTreeMap<Counted, u64>);

impl Counts {
    pub(crate) fn add(&mut self, what: Counted, count: u64) {
        *self.0.entry(what).or_default() += count;
    }
}

impl Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        let mut total = Self::default();
        all.flat_map(|counts| counts.0).for_each(|(what, count)| total.add(what, count));
        total
    }
}
