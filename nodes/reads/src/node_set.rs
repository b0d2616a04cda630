//! Sets of a committee's members.

/// A committee has at most 64 members, so a set of them is one word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeSet(u64);

impl NodeSet {
    pub fn all(count: usize) -> Self {
        (0..count).fold(Self::default(), Self::with)
    }

    pub fn with(self, node: usize) -> Self {
        Self(self.0 | 1 << node)
    }

    pub fn without(self, node: usize) -> Self {
        self.except(Self::only(node))
    }

    pub fn only(node: usize) -> Self {
        Self::default().with(node)
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn except(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn contains(self, node: usize) -> bool {
        self.0 >> node & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..(u64::BITS - self.0.leading_zeros()) as usize).filter(move |&node| self.contains(node))
    }
}
