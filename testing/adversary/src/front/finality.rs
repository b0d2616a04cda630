//! Works out the highest block that any of the ledger's replicas can have called final when a share left. A key
//! node may have asked any of them. This part does no IO.
//!
//! Replicas are asked in rounds, and only replies to calls that were made after the share left count. They give
//! two bounds, of which the lower is used:
//! - the highest finalized height, once every replica has given its own;
//! - the highest ceiling among any majority, since a block is shown only after a majority has logged it.
//!
//! So a slow or frozen replica delays a stamp only while the others have logged a block that they do not call
//! final. A replica that has gone is credited with a majority's ceiling as of when it went, and with nothing later.

use std::collections::BTreeMap;

#[derive(Clone, Copy)]
pub enum Reply {
    /// `ceiling` is what is final if all that the replica has logged is committed.
    Heights { finalized: u64, ceiling: u64 },
    /// It refuses connections, or is starting, and so serves no key node either.
    Gone,
    /// The call failed in some other way, and the replica may be serving others.
    Silent,
}

#[derive(Clone, Copy, Default)]
enum Presence {
    #[default]
    Present,
    /// It had gone before this round began.
    GoneBefore(u64),
    /// It has been gone ever since, and had called at most this block final.
    GoneAt(u64),
}

#[derive(Clone, Default)]
struct Replica {
    has_open_call: bool,
    presence: Presence,
    /// The last ceiling that it gave, and the round of that call.
    ceiling: Option<(u64, u64)>,
}

/// What came just before one round, and the first figures that each replica has given since.
struct Question<T> {
    items: Vec<T>,
    seen_before: u64,
    finalized: Vec<Option<u64>>,
    ceilings: Vec<Option<u64>>,
}

impl<T> Question<T> {
    /// The best bound so far, and whether no further reply could lower it.
    fn bound(&self) -> (u64, bool) {
        let highest = self.finalized.iter().flatten().copied().max().unwrap_or(0);
        let ceiling = ceiling_of_a_majority(self.ceilings.iter().copied()).unwrap_or(u64::MAX);
        let is_complete = self.finalized.iter().all(Option::is_some);
        let bound = if is_complete { highest.min(ceiling) } else { ceiling };
        (bound.max(self.seen_before), is_complete || ceiling <= highest.max(self.seen_before))
    }
}

/// The lowest that is the highest of some majority.
fn ceiling_of_a_majority(ceilings: impl ExactSizeIterator<Item = Option<u64>>) -> Option<u64> {
    let half = ceilings.len() / 2;
    let mut given: Vec<u64> = ceilings.flatten().collect();
    given.sort_unstable();
    given.get(half).copied()
}

/// Holds items until it can stamp them with a height.
pub struct Finality<T> {
    replicas: Vec<Replica>,
    next_round: u64,
    /// By the first round that began after their items came.
    questions: BTreeMap<u64, Question<T>>,
    /// The highest block that a replica has called final.
    seen: u64,
}

impl<T> Finality<T> {
    pub fn new(replicas: usize) -> Self {
        Self {
            replicas: vec![Replica::default(); replicas],
            next_round: 0,
            questions: BTreeMap::new(),
            seen: 0,
        }
    }

    pub fn seen(&self) -> u64 {
        self.seen
    }

    pub fn next_round(&self) -> u64 {
        self.next_round
    }

    pub fn push(&mut self, item: T) {
        let nothing = || vec![None; self.replicas.len()];
        let question = self.questions.entry(self.next_round).or_insert_with(|| Question {
            items: Vec::new(),
            seen_before: self.seen,
            finalized: nothing(),
            ceilings: nothing(),
        });
        question.items.push(item);
    }

    /// A replica that has gone is called even while no item waits, or it could come and go again unseen.
    pub fn is_idle(&self) -> bool {
        self.questions.is_empty() && self.replicas.iter().all(|it| matches!(it.presence, Presence::Present))
    }

    /// The round's number, and the replicas to call. Each has one call at a time.
    pub fn begin_round(&mut self) -> (u64, Vec<usize>) {
        let is_free = |&index: &usize| !self.replicas[index].has_open_call;
        let free = (0..self.replicas.len()).filter(is_free).collect();
        self.replicas.iter_mut().for_each(|replica| replica.has_open_call = true);
        self.next_round += 1;
        (self.next_round - 1, free)
    }

    /// Gives the items that this reply settles, with their heights.
    pub fn on_reply(&mut self, index: usize, round: u64, reply: Reply) -> Vec<(u64, Vec<T>)> {
        let ceiling_since = |first_round| {
            let since = |it: &Replica| it.ceiling.filter(|&(_, round)| round >= first_round);
            ceiling_of_a_majority(self.replicas.iter().map(|it| since(it).map(|(ceiling, _)| ceiling)))
        };
        let presence = match (reply, self.replicas[index].presence) {
            (Reply::Gone, Presence::Present) => Presence::GoneBefore(self.next_round),
            (Reply::Gone, gone @ Presence::GoneBefore(round)) => {
                ceiling_since(round).map_or(gone, Presence::GoneAt)
            }
            (Reply::Gone, gone) => gone,
            _ => Presence::Present,
        };
        let (finalized, ceiling) = match (reply, presence) {
            (Reply::Heights { finalized, ceiling }, _) => {
                self.seen = self.seen.max(finalized);
                (Some(finalized), Some(ceiling))
            }
            // It can have helped to commit no later block either, so it still counts towards a majority.
            (_, Presence::GoneAt(bound)) => (Some(bound), Some(bound)),
            _ => (None, None),
        };
        let last_ceiling = ceiling.map(|ceiling| (ceiling, round)).or(self.replicas[index].ceiling);
        self.replicas[index] = Replica { has_open_call: false, presence, ceiling: last_ceiling };

        let settled = self.questions.extract_if(..=round, |_, question| {
            question.finalized[index] = question.finalized[index].or(finalized);
            question.ceilings[index] = question.ceilings[index].or(ceiling);
            question.bound().1
        });
        settled.map(|(_, question)| (question.bound().0, question.items)).collect()
    }

    pub fn is_settled_through(&self, round: u64) -> bool {
        self.questions.range(..=round).next().is_none()
    }

    /// Stops waiting for replies. Without a majority's, nothing bounds the height, and it is `u64::MAX`.
    pub fn give_up_through(&mut self, round: u64) -> Vec<(u64, Vec<T>)> {
        let open = self.questions.extract_if(..=round, |_, _| true);
        open.map(|(_, question)| (question.bound().0, question.items)).collect()
    }
}
