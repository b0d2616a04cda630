//! The lanes in which reads go to key nodes.

use std::ops::{Index, IndexMut};

use veilpay_protocol::Class;

use super::Route;

/// Each has its own backlog, and its own connection and window at each key node. Covered reads have two, since operators finish statements in crowds, and
/// a single value must not stand in a socket behind seconds of their answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Awaited,
    /// Covered reads of one value, and of public values.
    Narrow,
    Wide,
    BestEffort,
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Awaited, Self::Narrow, Self::Wide, Self::BestEffort];

    pub fn name(self) -> &'static str {
        match self {
            Self::Awaited | Self::BestEffort => self.class().name(),
            Self::Narrow => "narrow",
            Self::Wide => "wide",
        }
    }

    pub fn class(self) -> Class {
        match self {
            Self::Awaited => Class::Awaited,
            Self::Narrow | Self::Wide => Class::Covered,
            Self::BestEffort => Class::BestEffort,
        }
    }
}

impl Route {
    pub(super) fn lane(self) -> Lane {
        match self.class {
            Class::Awaited => Lane::Awaited,
            Class::Covered if self.flow.is_wide() => Lane::Wide,
            Class::Covered => Lane::Narrow,
            Class::BestEffort => Lane::BestEffort,
        }
    }
}

#[derive(Debug, Default)]
pub struct PerLane<T>([T; Lane::ALL.len()]);

impl<T> PerLane<T> {
    pub fn new(each: impl FnMut(Lane) -> T) -> Self {
        Self(Lane::ALL.map(each))
    }

    /// Only covered reads have two lanes.
    pub fn with_other_of_class(&mut self, lane: Lane) -> (&mut T, Option<&T>) {
        let [awaited, narrow, wide, best_effort] = &mut self.0;
        match lane {
            Lane::Awaited => (awaited, None),
            Lane::Narrow => (narrow, Some(wide)),
            Lane::Wide => (wide, Some(narrow)),
            Lane::BestEffort => (best_effort, None),
        }
    }
}

impl<T> Index<Lane> for PerLane<T> {
    type Output = T;

    fn index(&self, lane: Lane) -> &T {
        &self.0[lane as usize]
    }
}

impl<T> IndexMut<Lane> for PerLane<T> {
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        &mut self.0[lane as usize]
    }
}
