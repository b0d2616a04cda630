//! Picks from a growing collection by Zipf rank.

use rand::Rng;

use crate::population::Shard;

/// At an exponent so steep that no draw falls to a shard, nearly all that do would be for its first rank.
const DRAWS_PER_SHARD: usize = 16;

/// Items in a random order of popularity, so that neither old nor new ones are favoured.
pub struct Ranking<T>(Vec<T>);

impl<T> Ranking<T> {
    pub fn with_capacity(items: usize) -> Self {
        Self(Vec::with_capacity(items))
    }

    pub fn insert(&mut self, item: T, rng: &mut impl Rng) {
        let last = self.0.len();
        self.0.push(item);
        self.0.swap(rng.gen_range(0..=last), last);
    }

    /// Rank `k` is picked in proportion to `k` to the power of `-exponent`. The shards' rankings are interleaved into
    /// one, so this one has every rank that leaves the shard's index when it is divided by their count.
    pub fn pick(&self, exponent: f64, shard: Shard, rng: &mut impl Rng) -> Option<&T> {
        let count = self.0.len() * shard.count;
        let ranks = rng.sample_iter(rand_distr::Zipf::new(count as u64, exponent).ok()?);
        let mut ranks =
            ranks.take(DRAWS_PER_SHARD * shard.count).map(|rank: f64| (rank as usize).clamp(1, count) - 1);
        self.0.get(ranks.find(|rank| rank % shard.count == shard.index).unwrap_or(0) / shard.count)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn the_first_rank_gets_its_zipf_share_and_an_empty_ranking_gives_nothing() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut ranking = Ranking::with_capacity(0);
        assert_eq!(ranking.pick(1.0, Shard::WHOLE, &mut rng), None);
        (0..3).for_each(|item| ranking.insert(item, &mut rng));
        for (exponent, expected) in [(1.0, 6000), (0.0, 3667)] {
            let first = (0..11_000)
                .filter(|_| ranking.pick(exponent, Shard::WHOLE, &mut rng) == ranking.0.first())
                .count();
            assert!(first.abs_diff(expected) < 200, "{first} of 11,000 at exponent {exponent}");
        }
    }
}
