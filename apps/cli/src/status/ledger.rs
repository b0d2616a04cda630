//! Asks the ledger how it is. Its endpoint may ration calls, or fail some, so no verdict rests on one failure.

use std::{fmt, time::Duration};

use futures::TryFutureExt;
use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use veilpay_chain::{Rpc, RpcError, Tag, VerifyError, check_adoption, verify_network};
use veilpay_ledger::{WitnessReport, WitnessState};
use veilpay_localnet::release;
use veilpay_protocol::Network;

use super::{PATIENCE, POLL_INTERVAL, State};
use crate::committee::{self, Underway};

/// For how long a call is repeated at an endpoint that cannot be reached.
const UNREACHABLE_AFTER: Duration = Duration::from_millis(1_500);
/// The same where it answers with errors, as one does whose allowance is spent.
const FAILING_AFTER: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct Heights {
    pub head: u64,
    pub finalized: u64,
    /// Whether a new block came while we watched.
    pub sealing: bool,
    /// Whether a block became final meanwhile. A payslip opens only once its block is.
    pub finalizing: bool,
    /// Only the bundled ledger has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub witnesses: Option<WitnessReport>,
}

impl Heights {
    pub fn waits_for_witnesses(&self) -> bool {
        self.witnesses.as_ref().is_some_and(|report| report.held_back_blocks > 0) && !self.finalizing
    }

    pub fn write_witnesses(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(WitnessReport { witnesses, on_this_machine, held_back_blocks }) = &self.witnesses else {
            return Ok(());
        };
        let (ready, count) =
            (witnesses.iter().filter(|it| **it == WitnessState::Ready).count(), witnesses.len());
        write!(f, "witnesses  {ready} of {count} ready, {} needed", count / 2 + 1)?;
        if *on_this_machine {
            write!(f, "; on the ledger's own machine")?;
        }
        if *held_back_blocks > 0 {
            write!(f, "; {held_back_blocks} blocks wait for them")?;
        }
        writeln!(f)?;
        witnesses.iter().enumerate().try_for_each(|(at, state)| match state {
            WitnessState::Ready => Ok(()),
            WitnessState::Empty => writeln!(f, "           {at} is empty, until both others answer"),
            WitnessState::Down => writeln!(f, "           {at} does not answer the ledger"),
        })
    }
}

/// `None` for any other ledger than the bundled one.
pub async fn witnesses(rpc: &Rpc) -> Result<Option<WitnessReport>, RpcError> {
    match rpc.tells_twins_apart().await? {
        true => rpc.request("ledger_getWitnesses", json!([])).await.map(Some),
        false => Ok(None),
    }
}

/// The pause between calls. It doubles with each failure and never shrinks, so it settles within any allowance.
struct Backoff(Duration);

impl Backoff {
    fn new() -> Self {
        Self(POLL_INTERVAL)
    }

    /// Repeats `call` while it fails. One that is not answered within `patience` is not repeated.
    async fn retry<T, F>(&mut self, patience: Duration, call: impl Fn() -> F) -> Result<T, RpcError>
    where
        F: Future<Output = Result<T, RpcError>>,
    {
        let started = Instant::now();
        loop {
            let error = match timeout(patience, call()).await.map_err(|_| RpcError::TimedOut)? {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            if started.elapsed() >= if error.is_an_answer() { FAILING_AFTER } else { UNREACHABLE_AFTER } {
                return Err(error);
            }
            sleep(self.0).await;
            self.0 = LONGEST_PAUSE.min(2 * self.0);
        }
    }

    async fn height(&mut self, rpc: &Rpc, tag: Tag) -> Option<u64> {
        Some(self.retry(PATIENCE, || rpc.header(tag)).await.ok()?.number)
    }
}

pub async fn verify(network: &Network) -> Result<(), VerifyError> {
    let rpc = Rpc::new(&network.ledger)?;
    let ask = || async {
        match verify_network(&rpc, network).and_then(|()| check_adoption(&rpc, network)).await {
            Err(VerifyError::Ledger(error)) => Err(error),
            verdict => Ok(verdict),
        }
    };
    Backoff::new().retry(2 * PATIENCE, ask).await?
}

/// `None` if the ledger does not say in time.
pub async fn runs_own_code(network: &Network) -> Option<bool> {
    timeout(PATIENCE, release::runs_own_code(&Rpc::new(&network.ledger).ok()?, network)).await.ok()?.ok()
}

/// Who sits now, and the change that is under way.
pub async fn committees(file: &Network) -> Result<(Network, Option<Underway>), RpcError> {
    let (rpc, mut backoff) = (Rpc::new(&file.ledger)?, Backoff::new());
    let network = backoff.retry(2 * PATIENCE, || committee::sitting(&rpc, file)).await?;
    let change = backoff.retry(2 * PATIENCE, || Underway::read(&rpc, &network)).await;
    Ok((network, change.ok().flatten()))
}

/// Only a replica that is in touch with its leader gives the head. Any that is up gives the chain's id.
pub async fn replica_state(url: &str) -> State {
    let (Ok(rpc), mut backoff) = (Rpc::new(url), Backoff::new()) else { return State::Down };
    if backoff.retry(PATIENCE, || rpc.chain_id()).await.is_err() {
        return State::Down;
    }
    backoff.height(&rpc, Tag::Latest).await.map_or(State::CutOff, |_| State::Ready)
}

/// Waits for a new block and a newly final one, since a ledger that has stopped may answer all the same.
pub async fn heights(url: &str, wait: Duration) -> Option<Heights> {
    let (rpc, mut backoff) = (Rpc::new(url).ok()?, Backoff::new());
    let first = async |tag| highest(&rpc, tag, u64::MAX).await;
    let (first_head, first_final, started) =
        (first(Tag::Latest).await?, first(Tag::Finalized).await?, Instant::now());
    loop {
        sleep(backoff.0).await;
        let tips = async {
            Some((backoff.height(&rpc, Tag::Latest).await?, backoff.height(&rpc, Tag::Finalized).await?))
        };
        let heights = tips.await.map(|(head, finalized)| Heights {
            head,
            finalized,
            sealing: head > first_head,
            finalizing: finalized > first_final,
            witnesses: None,
        });
        if heights.as_ref().is_some_and(|it| it.sealing && it.finalizing) || started.elapsed() >= wait {
            let report = timeout(PATIENCE, witnesses(&rpc)).await.ok().and_then(Result::ok).flatten();
            return heights.map(|heights| Heights { witnesses: report, ..heights });
        }
    }
}

/// The highest of several answers, since any one may fail or be a stale backend's. Once it has one it does not pause,
/// which would let a chain that has gone back grow to be `enough`.
pub async fn highest(rpc: &Rpc, tag: Tag, enough: u64) -> Option<u64> {
    const ASKS: usize = 20;
    let mut best = Backoff::new().height(rpc, tag).await?;
    let deadline = Instant::now() + PATIENCE;
    for _ in 1..ASKS {
        if best >= enough {
            break;
        }
        let Ok(header) = timeout_at(deadline, rpc.header(tag)).await else { break };
        best = best.max(header.map_or(0, |header| header.number));
    }
    Some(best)
}
