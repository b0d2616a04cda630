//! Draws the values that the roll is called on from final blocks, by a choice that no operator can predict.

use std::convert::Infallible;
use std::path::PathBuf;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, thread_rng};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use veilpay_chain::{Rpc, RpcError, Scope, Tag};
use veilpay_node::whole_file;
use veilpay_protocol::{BatchId, Block, Tier};

use super::calling::{ROUND, RollCall};
use super::values::Sample;

/// So many marked values are drawn in a round, and as many of any kind.
const OF_EACH_KIND: usize = 2;
const BLOCKS_PER_ROUND: u64 = 64;
const CHECKPOINTS_PER_ROUND: usize = 16;
/// It holds a value for a start that finds the network idle. A damaged one costs nothing: no operator knows its handle.
const FILE: &str = "sample.json";

impl RollCall {
    pub(super) async fn keep_sampling(&self, rpc: &Rpc) -> Infallible {
        let (file, mut saved, mut looked_through) = (self.ctx.data_dir.join(FILE), None, 0);
        if let Some(sample) = load(file.clone()).await {
            self.roll.lock().on_sample(sample, &mut thread_rng());
        }
        let mut saving = spawn_blocking(|| ());
        loop {
            let outcome = tokio::join!(self.draw(rpc, &mut looked_through), self.note_checkpoints(rpc));
            if let Err(error) = outcome.0.and(outcome.1) {
                tracing::debug!(%error, "cannot draw values for the roll");
            }
            let sample = self.roll.lock().sample().filter(|&it| Some(it) != saved && saving.is_finished());
            if let Some(sample) = sample {
                let (file, json) = (file.clone(), serde_json::json!(sample).to_string());
                saving = spawn_blocking(move || {
                    _ = whole_file::replace(&file, whole_file::PUBLIC, json.as_bytes())
                });
                saved = Some(sample);
            }
            sleep(ROUND).await;
        }
    }

    /// From one of the blocks with covered work that have become final since the last time.
    async fn draw(&self, rpc: &Rpc, looked_through: &mut u64) -> Result<(), RpcError> {
        let newest = rpc.header(Tag::Finalized).await?.number;
        let first = newest.saturating_sub(BLOCKS_PER_ROUND).max(*looked_through) + 1;
        let mut numbers = Vec::from_iter(first.max(self.ctx.network.deployed_at)..=newest);
        numbers.shuffle(&mut thread_rng());
        for number in numbers {
            let header = rpc.final_header(number).await?;
            if header.gas_used == 0 {
                continue;
            }
            let (block, _) = rpc.decode_block(header, self.ctx.network.contracts, Scope::All).await?;
            let samples = samples_of(&block, &mut thread_rng());
            samples.iter().for_each(|&sample| self.roll.lock().on_sample(sample, &mut thread_rng()));
            if !samples.is_empty() {
                break;
            }
        }
        *looked_through = newest.max(*looked_through);
        Ok(())
    }

    async fn note_checkpoints(&self, rpc: &Rpc) -> Result<(), RpcError> {
        let blocks = self.roll.lock().unrecorded_blocks().into_iter().take(CHECKPOINTS_PER_ROUND);
        let batches = Vec::from_iter(blocks.map(|block| BatchId::new(block, Tier::Covered)));
        let roots = rpc.roots_of(self.ctx.network.contracts.checkpoints, &batches, Tag::Latest).await?;
        for (batch, _) in batches.iter().zip(roots).filter(|(_, root)| !root.is_zero()) {
            self.roll.lock().on_recorded(batch.block(), self.now_ms());
        }
        Ok(())
    }
}

async fn load(file: PathBuf) -> Option<Sample> {
    spawn_blocking(move || serde_json::from_slice(&std::fs::read(file).ok()?).ok()).await.ok()?
}

fn samples_of(block: &Block, rng: &mut impl Rng) -> Vec<Sample> {
    let sample = |is_marked| move |handle| Sample { block: block.number, handle, is_marked };
    let any = block.batch(Tier::Covered).map(|it| it.result).choose_multiple(rng, OF_EACH_KIND);
    let covered = block.programs().filter(|program| program.tier() == Tier::Covered);
    let marks = covered.flat_map(|program| program.awaited.iter().map(move |&mark| (program, mark)));
    // A program may mark what it does not compute, which need not be covered.
    let marked = marks.choose_multiple(rng, OF_EACH_KIND).into_iter().filter_map(|(program, mark)| {
        program.computations.iter().any(|computation| computation.result == mark).then_some(mark)
    });
    any.into_iter().map(sample(false)).chain(marked.map(sample(true))).collect()
}
