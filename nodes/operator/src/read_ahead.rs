//! Reads the headers of old blocks ahead. Most blocks are empty and need nothing else, so a distant ledger then costs
//! two round trips for a thousand of them.

use std::collections::BTreeMap;

use veilpay_chain::{Header, Rpc};

const MAX_HEADERS: usize = 1024;
/// A header lists its transactions, so those of full blocks are read only a few at a time.
const MAX_TRANSACTIONS: usize = 16_384;

#[derive(Default)]
pub struct ReadAhead(BTreeMap<u64, Header>);

impl ReadAhead {
    /// Makes sure of these final blocks' headers, if they follow each other and the ledger gives them. Each reading is
    /// at most twice as long as the last.
    pub async fn cover(&mut self, rpc: &Rpc, wanted: &[u64]) {
        let (&[first, .., last], held) = (wanted, self.0.len()) else { return };
        if last - first + 1 != wanted.len() as u64 || wanted.iter().all(|number| self.0.contains_key(number))
        {
            return;
        }
        let transactions: usize = self.0.values().map(|header| header.transactions.len()).sum();
        let count = MAX_HEADERS.min(2 * held).min(held * MAX_TRANSACTIONS / transactions.max(1));
        let end = last.max(rpc.known_finalized().min(first + count as u64));
        let headers = rpc.final_headers(first..=end).await.unwrap_or_default();
        self.0 = headers.into_iter().map(|header| (header.number, header)).collect();
    }

    pub fn get(&self, number: u64) -> Option<Header> {
        self.0.get(&number).cloned()
    }
}
