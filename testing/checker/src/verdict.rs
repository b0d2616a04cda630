//! What the checker found.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

const EXAMPLES_OF_EACH: usize = 5;

/// The ways to break a promise, as `scenarios/README.md` names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    Wrong,
    Leaked,
    UnderQuorum,
    Changed,
    Lost,
    Miscounted,
    Unresolved,
    Unanswered,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violations {
    pub wrong: u64,
    pub leaked: u64,
    pub under_quorum: u64,
    pub changed: u64,
    pub lost: u64,
    pub miscounted: u64,
    pub unresolved: u64,
    pub unanswered: u64,
}

impl Violations {
    /// Each count with its name in the report.
    pub fn counts(&self) -> [(&'static str, u64); 8] {
        [
            ("wrong", self.wrong),
            ("leaked", self.leaked),
            ("under_quorum", self.under_quorum),
            ("changed", self.changed),
            ("lost", self.lost),
            ("miscounted", self.miscounted),
            ("unresolved", self.unresolved),
            ("unanswered", self.unanswered),
        ]
    }

    pub fn total(&self) -> u64 {
        self.counts().iter().map(|(_, count)| count).sum()
    }

    fn count_mut(&mut self, violation: Violation) -> &mut u64 {
        match violation {
            Violation::Wrong => &mut self.wrong,
            Violation::Leaked => &mut self.leaked,
            Violation::UnderQuorum => &mut self.under_quorum,
            Violation::Changed => &mut self.changed,
            Violation::Lost => &mut self.lost,
            Violation::Miscounted => &mut self.miscounted,
            Violation::Unresolved => &mut self.unresolved,
            Violation::Unanswered => &mut self.unanswered,
        }
    }
}

/// The ways in which a history can fail to show whether a promise was kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gap {
    UnwatchedOperator,
    UnwatchedKeyNode,
    UnwatchedFinality,
    TornFile,
    UnknownSigners,
    UnopenedCheckpoint,
    OlderCheckpoint,
    UnknownValue,
    AfterSaving,
    LateStamp,
}

impl Gap {
    /// Whoever starts a network decides which of its nodes have fronts.
    pub const NO_FRONT: [Self; 2] = [Self::UnwatchedOperator, Self::UnwatchedKeyNode];

    /// Follows a count.
    fn text(self) -> &'static str {
        match self {
            Self::UnwatchedOperator => "operators had no front: whether shares waited for their votes",
            Self::UnwatchedKeyNode => "key nodes had no front: when and for whom their shares left",
            Self::UnwatchedFinality => "blocks' finality was not watched: whether a final block was replaced",
            Self::TornFile => "files end before their writers had finished: what their writers saw last",
            Self::UnknownSigners => "checkpoints whose transaction is not in the history: their signers",
            Self::UnopenedCheckpoint => "checkpoints for which no operator gave a manifest: their digests",
            Self::OlderCheckpoint => {
                "shares rest on checkpoints that may be older than the fronts: their quorum"
            }
            Self::UnknownValue => "values depend on inputs whose plaintext nobody recorded",
            Self::AfterSaving => "requests were answered after the ledger was saved",
            Self::LateStamp => {
                "requests' blocks were seen final only well after a share or a signature left: whether it was early"
            }
        }
    }
}

/// How much was looked at. No violations among nothing would prove nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checked {
    pub blocks: u64,
    pub handles: u64,
    pub checkpoints: u64,
    pub requests: u64,
    /// Distinct requests that a key node answered on the direct call.
    pub direct_requests: u64,
    pub plaintexts: u64,
    pub votes: u64,
    pub shares: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    pub violations: Violations,
    /// Handles and requests that still waited when the faults had left no quorum.
    pub delayed: u64,
    pub examples: BTreeMap<Violation, Vec<String>>,
    /// For each operator that voted against accepted digests, how often. Up to six may; it breaks no promise.
    pub dissent: BTreeMap<u8, u64>,
    pub checked: Checked,
    /// What this history cannot show, and for how many things.
    pub not_checked: BTreeMap<Gap, usize>,
}

impl Verdict {
    /// Whether every promise was checked, and kept.
    pub fn is_clean(&self) -> bool {
        self.is_clean_but_for(&[])
    }

    /// Whether no promise was broken, and nothing went unchecked in any other way than these.
    pub fn is_clean_but_for(&self, gaps: &[Gap]) -> bool {
        self.violations.total() == 0 && self.not_checked.keys().all(|gap| gaps.contains(gap))
    }

    /// A line for each kind of gap.
    pub fn notes(&self) -> impl Iterator<Item = String> {
        self.not_checked.iter().map(|(gap, count)| format!("not checked: {count} {}", gap.text()))
    }

    /// The verdict on two parts of a history together.
    pub(crate) fn and(mut self, mut other: Self) -> Self {
        // Whatever was found has an example.
        for (violation, examples) in other.examples {
            *self.violations.count_mut(violation) += *other.violations.count_mut(violation);
            let kept = self.examples.entry(violation).or_default();
            kept.extend(examples);
            kept.truncate(EXAMPLES_OF_EACH);
        }
        self.delayed += other.delayed;
        other.dissent.into_iter().for_each(|(who, count)| *self.dissent.entry(who).or_default() += count);
        other.not_checked.into_iter().for_each(|(gap, count)| self.skipped(count, gap));
        let (one, other) = (self.checked, other.checked);
        self.checked = Checked {
            blocks: one.blocks + other.blocks,
            handles: one.handles + other.handles,
            checkpoints: one.checkpoints + other.checkpoints,
            requests: one.requests + other.requests,
            direct_requests: one.direct_requests + other.direct_requests,
            plaintexts: one.plaintexts + other.plaintexts,
            votes: one.votes + other.votes,
            shares: one.shares + other.shares,
        };
        self
    }

    pub(crate) fn found(&mut self, violation: Violation, example: impl FnOnce() -> String) {
        *self.violations.count_mut(violation) += 1;
        let examples = self.examples.entry(violation).or_default();
        if examples.len() < EXAMPLES_OF_EACH {
            examples.push(example());
        }
    }

    /// Says so if `count` things had to be passed over.
    pub(crate) fn skipped(&mut self, count: usize, gap: Gap) {
        if count > 0 {
            *self.not_checked.entry(gap).or_default() += count;
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Checked { blocks, handles, checkpoints, requests, direct_requests, plaintexts, votes, shares } =
            self.checked;
        writeln!(
            f,
            "checked {blocks} blocks, {handles} handles, {checkpoints} checkpoints, {requests} requests, \
             {direct_requests} direct reads, {plaintexts} plaintexts, {votes} votes and {shares} shares"
        )?;
        let counts = self.violations.counts().map(|(name, count)| format!("{name} {count}"));
        writeln!(f, "violations: {}", counts.join(", "))?;
        for (violation, examples) in &self.examples {
            examples.iter().try_for_each(|example| writeln!(f, "  {violation:?}: {example}"))?;
        }
        if self.delayed > 0 {
            writeln!(f, "delayed for want of a quorum: {}", self.delayed)?;
        }
        if !self.dissent.is_empty() {
            let dissent: Vec<_> =
                self.dissent.iter().map(|(who, count)| format!("{who} ({count})")).collect();
            writeln!(f, "operators that voted against accepted digests: {}", dissent.join(", "))?;
        }
        self.notes().try_for_each(|note| writeln!(f, "{note}"))
    }
}
