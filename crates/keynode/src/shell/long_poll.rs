//! Holds a call for shares while its answers come. Every look at the machine is charged to the caller.

use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use tokio::time::{Instant, timeout_at};
use veilpay_node::{Account, Paid, Refusal};
use veilpay_protocol::wire::{Answer, Call, ShareState};
use veilpay_protocol::{RequestId, SignedRequest};

use super::service::Service;
use crate::{Asker, CheckedRequest};

/// Once it has an answer, a call ends when no other has come for this long, or after the second limit in all.
const QUIET: Duration = Duration::from_millis(30);
const MAX_LINGER: Duration = Duration::from_millis(250);
const MAX_REPLY_BYTES: usize = 16 << 20;

pub enum Question {
    OnLedger {
        block: u64,
    },
    /// Its signature has not been checked.
    Direct(Box<SignedRequest>),
    Checked(CheckedRequest),
}

pub struct LongPoll {
    service: Arc<Service>,
    asker: Asker,
    /// Those that are not settled, each with its place in `states`.
    open: Vec<(usize, RequestId, Question)>,
    states: Vec<ShareState>,
    /// The node's finalized block, as it was before the last look.
    finalized: u64,
}

impl LongPoll {
    /// Answers `questions` within `wait`. They are an iterator so that working out their ids is charged too.
    pub async fn run<C: Call<Reply = Vec<ShareState>>>(
        service: Arc<Service>,
        account: Account,
        asker: Asker,
        questions: impl Iterator<Item = (RequestId, Question)> + Send + 'static,
        wait: Duration,
    ) -> Result<Paid<C>, Refusal> {
        let mut deadline = Instant::now() + wait;
        let begin = move || {
            let open: Vec<_> = questions.enumerate().map(|(at, (id, question))| (at, id, question)).collect();
            let waiter = service.waiters.register(open.iter().map(|&(_, id, _)| id).collect());
            let states = vec![ShareState::Computing; open.len()];
            Ok((Self { service, asker, open, states, finalized: 0 }.look(), waiter))
        };
        let (mut poll, mut waiter) = account.run(begin).await?;

        let (mut answers, mut until) = (0, deadline);
        while !poll.open.is_empty() {
            if poll.answers() > answers && !poll.awaits_named_block() {
                (answers, deadline) = (poll.answers(), deadline.min(Instant::now() + MAX_LINGER));
                until = deadline.min(Instant::now() + QUIET);
            }
            if Instant::now() >= deadline || timeout_at(until, waiter.news()).await.is_err() {
                break;
            }
            poll = account.run(move || Ok(poll.look())).await?;
        }
        let end = move || {
            drop(waiter);
            Ok(poll.into_reply())
        };
        account.reply(end).await
    }

    /// The machine is locked for one request at a time, and never while a signature is checked.
    fn look(mut self) -> Self {
        let (node, asker, now_ms) = (&self.service.node, self.asker, self.service.now_ms());
        self.finalized = node.lock().finalized();
        self.open.retain_mut(|(at, id, question)| {
            self.states[*at] = match question {
                Question::OnLedger { block } => node.lock().ask(*id, *block, asker, now_ms),
                Question::Checked(request) => node.lock().ask_direct(request, asker, now_ms),
                Question::Direct(signed) => {
                    let held = node.lock().ask_direct_again(*id, signed);
                    match held
                        .ok_or_else(|| CheckedRequest::check(self.service.network(), (**signed).clone()))
                    {
                        Ok(state) => state,
                        Err(None) => ShareState::NotAllowed,
                        Err(Some(request)) => {
                            let state = node.lock().ask_direct(&request, asker, now_ms);
                            *question = Question::Checked(request);
                            state
                        }
                    }
                }
            };
            matches!(self.states[*at], ShareState::NotFinal | ShareState::Computing)
        });
        self
    }

    fn answers(&self) -> usize {
        self.states.iter().filter(|state| matches!(state, ShareState::Ready(_))).count()
    }

    /// The caller has seen such a block become final, so this node is about to.
    fn awaits_named_block(&self) -> bool {
        self.open
            .iter()
            .any(|(.., question)| matches!(question, Question::OnLedger { block } if *block > self.finalized))
    }

    fn into_reply(mut self) -> Vec<ShareState> {
        let (mut reply_bytes, mut released) = (0, 0);
        for state in &mut self.states {
            let ShareState::Ready(answer) = state else { continue };
            reply_bytes += size_bytes(answer);
            if reply_bytes > MAX_REPLY_BYTES {
                *state = ShareState::Computing;
            } else {
                released += 1;
            }
        }
        counter!("veilpay_keynode_released_total").increment(released);
        self.states
    }
}

fn size_bytes(answer: &Answer) -> usize {
    answer.ciphertexts.iter().chain([&answer.sealed]).map(|part| part.len()).sum()
}
