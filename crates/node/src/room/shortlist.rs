//! Finds the worst few of a crowd that keeps changing, at a cost that does not grow with the crowd.

use std::time::Duration;

use tokio::time::Instant;

/// A caller looks at this many, and pays for ranking as many.
pub const FEW: usize = 16;
const LIFETIME: Duration = Duration::from_millis(100);

/// The crowd as it was ranked a moment ago, with the worst last. One of up to [`FEW`] is ranked for every caller.
pub struct Shortlist<T> {
    ranked: Vec<T>,
    uses: usize,
    made_at: Option<Instant>,
}

impl<T> Default for Shortlist<T> {
    fn default() -> Self {
        Self { ranked: Vec::new(), uses: 0, made_at: None }
    }
}

impl<T: Copy> Shortlist<T> {
    /// Up to `count` of the worst, by their present ranks. Whoever has no rank is not of the crowd, or has left it.
    pub fn worst<R: Ord>(
        &mut self,
        count: usize,
        crowd: impl ExactSizeIterator<Item = T>,
        rank: impl Fn(T) -> Option<R>,
    ) -> Vec<(R, T)> {
        let (now, with_rank) = (Instant::now(), |it| Some((rank(it)?, it)));
        self.uses += count;
        let mut is_used_up = false;
        while self.ranked.pop_if(|it| rank(*it).is_none()).is_some() {
            is_used_up = self.ranked.is_empty();
        }
        if is_used_up || self.uses >= crowd.len() || self.made_at.is_none_or(|at| now >= at + LIFETIME) {
            let mut all: Vec<_> = crowd.filter_map(with_rank).collect();
            all.sort_unstable_by(|a, b| a.0.cmp(&b.0));
            *self = Self { ranked: all.iter().map(|&(_, it)| it).collect(), uses: 0, made_at: Some(now) };
        }
        let mut worst: Vec<_> =
            std::iter::from_fn(|| self.ranked.pop()).filter_map(with_rank).take(count).collect();
        worst.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        self.ranked.extend(worst.iter().map(|&(_, it)| it));
        worst
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn replacing_the_oldest_costs_as_few_looks_in_a_large_crowd_as_in_a_small_one() {
        const NEWCOMERS: usize = 20_000;
        for size in [10, 1_000, 100_000] {
            let (mut shortlist, looks) = (Shortlist::default(), Cell::new(0));
            for oldest in 0..NEWCOMERS {
                let age = |it: usize| {
                    looks.set(looks.get() + 1);
                    (it >= oldest).then(|| oldest + size - it)
                };
                assert_eq!(shortlist.worst(FEW, oldest..oldest + size, age).pop(), Some((size, oldest)));
            }
            assert!(looks.get() < 3 * FEW * NEWCOMERS, "{} looks among {size}", looks.get());
        }
    }
}
