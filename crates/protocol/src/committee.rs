//! Who holds one role's seats, during one epoch.

use std::ops::{Deref, DerefMut};

/// It can be used as the slice of its members. A member's place in that is its seat.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Committee<M> {
    /// Zero for the members that the network began with. It grows with each change, though not always by one.
    pub epoch: u32,
    /// In the order of their seats.
    pub members: Vec<M>,
    /// How many operators must agree on a ciphertext, or how many key nodes it takes to decrypt.
    pub threshold: usize,
}

impl<M> Committee<M> {
    /// The committee of epoch 0.
    pub fn new(threshold: usize, members: Vec<M>) -> Self {
        Self { epoch: 0, members, threshold }
    }
}

impl<M> Default for Committee<M> {
    fn default() -> Self {
        Self::new(0, Vec::new())
    }
}

impl<M> Deref for Committee<M> {
    type Target = [M];

    fn deref(&self) -> &[M] {
        &self.members
    }
}

impl<M> DerefMut for Committee<M> {
    fn deref_mut(&mut self) -> &mut [M] {
        &mut self.members
    }
}

impl<'a, M> IntoIterator for &'a Committee<M> {
    type Item = &'a M;
    type IntoIter = std::slice::Iter<'a, M>;

    fn into_iter(self) -> Self::IntoIter {
        self.members.iter()
    }
}
