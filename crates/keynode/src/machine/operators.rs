//! Sets of operators.

/// A committee has at most 64 members, so a set of them is one word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Operators(u64);

impl Operators {
    pub fn all(count: usize) -> Self {
        (0..count).fold(Self::default(), Self::with)
    }

    pub fn with(self, operator: usize) -> Self {
        Self(self.0 | 1 << operator)
    }

    pub fn only(operator: usize) -> Self {
        Self::default().with(operator)
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn except(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn contains(self, operator: usize) -> bool {
        self.0 >> operator & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..(u64::BITS - self.0.leading_zeros()) as usize).filter(move |&operator| self.contains(operator))
    }

    /// Two members from opposite sides of the set. Successive turns reach every member.
    pub fn pair(self, turn: usize) -> Self {
        let nth = |n: usize| self.iter().nth(n.checked_rem(self.len())?);
        [turn, turn + self.len() / 2].into_iter().filter_map(nth).fold(Self::default(), Self::with)
    }
}
