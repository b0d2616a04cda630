//! How far a machine has come, in order. It notes each in a small file.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Milestone {
    /// The lead has deployed the contracts. Holds the network file.
    Deployed,
    /// A machine's nodes are ready.
    Running,
    /// The lead has done what all shards share.
    Opened,
    /// A shard's set-up is final. Holds its last block.
    Hired,
    /// The lead has seen the operators finish all of set-up.
    Accepted,
    /// A machine has switched its pad on, and copied the disks that will be rewound.
    Armed,
    /// Holds the Unix time at which the clock starts.
    Started,
    /// A shard's load is over. Holds what it measured.
    Played,
    /// After attacks, the lead has read the operators' figures.
    Measured,
    /// The lead has seen the network drain.
    Ended,
    /// A machine's records are whole. Holds a `Finished`.
    Finished,
    /// The lead's history is whole.
    Saved,
    /// The lead has written the report. Holds the exit code.
    Checked,
    /// A machine cannot go on. Holds the reason.
    Failed,
}

impl Milestone {
    pub fn file_of(self, writer: &str) -> String {
        format!("{writer}.{}.milestone", format!("{self:?}").to_lowercase())
    }
}
