//! Notes when each block appears, and downloads its receipts as often as a network's nodes would.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U64;
use anyhow::Result;
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use veilpay_chain::{Rpc, Tag};

const POLL: Duration = Duration::from_millis(10);

type Sightings = watch::Receiver<BTreeMap<u64, Instant>>;

pub struct Followers {
    sightings: Sightings,
    lags_s: Arc<Mutex<Vec<f64>>>,
    _tasks: JoinSet<Result<()>>,
}

impl Followers {
    pub async fn start(rpc: &Rpc, urls: &[String], count: usize) -> Result<Self> {
        let first = rpc.header(Tag::Head).await?.number + 1;
        let ((seen, sightings), lags_s, mut tasks) =
            (watch::channel(BTreeMap::new()), Arc::default(), JoinSet::new());
        tasks.spawn(watch_head(Rpc::new(rpc.url())?, first, seen));
        for url in urls.iter().cycle().take(count) {
            tasks.spawn(follow(url.clone(), first, sightings.clone(), Arc::clone(&lags_s)));
        }
        Ok(Self { sightings, lags_s, _tasks: tasks })
    }

    pub async fn seen_at(&self, height: u64) -> Result<Instant> {
        seen_at(&mut self.sightings.clone(), height).await
    }

    pub fn block_gaps_s(&self) -> Vec<f64> {
        let seen = self.sightings.borrow();
        seen.values().zip(seen.values().skip(1)).map(|(one, next)| (*next - *one).as_secs_f64()).collect()
    }

    /// From each block's appearance until a follower had it.
    pub fn lags_s(&self) -> Vec<f64> {
        self.lags_s.lock().clone()
    }
}

async fn seen_at(sightings: &mut Sightings, height: u64) -> Result<Instant> {
    Ok(sightings.wait_for(|seen| seen.contains_key(&height)).await?[&height])
}

async fn watch_head(rpc: Rpc, mut next: u64, seen: watch::Sender<BTreeMap<u64, Instant>>) -> Result<()> {
    loop {
        let head = rpc.request::<U64>("eth_blockNumber", json!([])).await.unwrap_or_default().to::<u64>();
        if head >= next {
            seen.send_modify(|seen| seen.extend((next..=head).map(|height| (height, Instant::now()))));
            next = head + 1;
        }
        sleep(POLL).await;
    }
}

/// It decodes nothing, since real followers do that on machines of their own.
async fn follow(
    url: String,
    mut height: u64,
    mut sightings: Sightings,
    lags_s: Arc<Mutex<Vec<f64>>>,
) -> Result<()> {
    let http = veilpay_node::http::client();
    loop {
        let appeared_at = seen_at(&mut sightings, height).await?;
        let call = json!({ "jsonrpc": "2.0", "id": 0, "method": "debug_getRawReceipts", "params": [U64::from(height)] });
        let download = async {
            let request = http.post(&url).header("accept-encoding", "zstd").json(&call);
            let mut reply = request.send().await?.error_for_status()?;
            let start = reply.chunk().await?.unwrap_or_default();
            while reply.chunk().await?.is_some() {}
            anyhow::Ok(!start.windows(7).take(64).any(|word| word == br#""error""#))
        };
        if download.await.unwrap_or(false) {
            lags_s.lock().push(appeared_at.elapsed().as_secs_f64());
            height += 1;
        } else {
            sleep(POLL).await;
        }
    }
}
