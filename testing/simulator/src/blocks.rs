//! Makes the ledger's blocks, and replaces them.

use rand::{Rng, seq::SliceRandom};

use crate::{counts::Counted, ledger::FINALITY_BLOCKS, world::World};

impl World {
    pub fn ledger_tick(&mut self) {
        if self.strikes(0.2) {
            self.reorganize();
        }
        if self.is_stormy() {
            self.offer_load();
        }
        let transactions = std::mem::take(&mut self.ledger.mempool);
        self.ledger.produce(transactions, self.now_ms);
    }

    /// Replays, shuffles, drops, or drops and sends again later.
    fn reorganize(&mut self) {
        self.counts.add(Counted::Reorganizations, 1);
        self.endpoint.maybe_cut_off(&self.ledger);
        let mut blocks = self.ledger.unwind(self.rng.gen_range(1..=FINALITY_BLOCKS));
        let fate = self.rng.gen_range(0..4);
        if fate > 0 {
            let mut loose: Vec<_> = blocks.iter_mut().flat_map(std::mem::take).collect();
            match fate {
                1 => {
                    loose.shuffle(&mut self.rng);
                    for transaction in loose {
                        blocks.choose_mut(&mut self.rng).expect("it came from one").push(transaction);
                    }
                }
                2 => {
                    let delay_ms = self.rng.gen_range(0..16_000);
                    self.after(delay_ms, move |world| world.ledger.mempool.extend(loose));
                }
                _ => {}
            }
        }
        blocks.into_iter().for_each(|transactions| self.ledger.produce(transactions, self.now_ms));
    }
}
