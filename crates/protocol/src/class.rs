//! The three classes of reads. Each has its own queues, memory and threads on every node.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// One of the first reads of values that a contract with a quota marked as awaited: a payslip.
    Awaited,
    /// Any other read whose grantors all have a quota.
    Covered,
    /// Reads that no quota covers.
    BestEffort,
}

impl Class {
    /// From the most urgent to the least.
    pub const ALL: [Self; 3] = [Self::Awaited, Self::Covered, Self::BestEffort];

    /// As it appears in paths and metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Awaited => "awaited",
            Self::Covered => "covered",
            Self::BestEffort => "best_effort",
        }
    }

    /// This class's part of a bound that is given for covered reads.
    pub fn part_of(self, covered: u64) -> u64 {
        match self {
            Self::Awaited => covered / 4,
            Self::Covered => covered,
            Self::BestEffort => covered / 64,
        }
    }
}

/// One `T` for each class.
#[derive(Clone, Debug, Default)]
pub struct PerClass<T>([T; 3]);

impl<T> PerClass<T> {
    /// With what `each` gives for each class.
    pub fn new(each: impl FnMut(Class) -> T) -> Self {
        Self(Class::ALL.map(each))
    }

    /// From the most urgent class to the least.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }

    /// From the most urgent class to the least.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut()
    }
}

impl<T> Index<Class> for PerClass<T> {
    type Output = T;

    fn index(&self, class: Class) -> &T {
        &self.0[class as usize]
    }
}

impl<T> IndexMut<Class> for PerClass<T> {
    fn index_mut(&mut self, class: Class) -> &mut T {
        &mut self.0[class as usize]
    }
}
