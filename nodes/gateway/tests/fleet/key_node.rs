//! A key node as gateways see it: batches that it works on in turn, at a limited rate.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use veilpay_gateway::pool::{POLL_MS, SharesCall};
use veilpay_protocol::Class;
use veilpay_protocol::shares::{FINALITY_WAIT_MS, Refused, Shares};

use crate::fleet::FINALITY_BLOCKS;

/// In each round of turns. The kernel gives payslips three quarters of a busy machine.
const TURNS: [(Class, usize); 2] = [(Class::Awaited, 3), (Class::Covered, 1)];

#[derive(Clone, Copy)]
pub struct Health {
    /// Reads. With none, the node is dead, and every call to it fails.
    pub per_s: u32,
    pub blocks_behind: u64,
    /// It stands still for so long in every second.
    pub stall_ms: u64,
    /// To any gateway and back.
    pub round_trip_ms: u64,
}

struct Work {
    call: SharesCall,
    since_ms: u64,
    done: usize,
}

#[derive(Default)]
pub struct KeyNode {
    /// Each with its gateway, and when it came.
    unfinal: Vec<(usize, u64, SharesCall)>,
    /// By class and gateway.
    queues: BTreeMap<(Class, usize), VecDeque<Work>>,
    budget: f64,
    turn: usize,
    /// By when they arrive. The whole round trip is spent on the way back.
    on_the_wire: VecDeque<(u64, usize, SharesCall, Option<Shares>)>,
}

impl KeyNode {
    pub fn receive(&mut self, gateway: usize, call: SharesCall, now_ms: u64) {
        self.unfinal.push((gateway, now_ms, call));
    }

    /// For one poll's time. Gives the calls that end, each with its gateway.
    pub fn work(
        &mut self,
        health: Health,
        head: u64,
        now_ms: u64,
        phase_ms: u64,
    ) -> Vec<(usize, SharesCall, Option<Shares>)> {
        let finalized = head - health.blocks_behind - FINALITY_BLOCKS;
        if health.per_s == 0 {
            let Self { unfinal, queues, on_the_wire, .. } = std::mem::take(self);
            let queued = queues
                .into_iter()
                .flat_map(|((_, gateway), all)| all.into_iter().map(move |it| (gateway, it.call)));
            let rest = unfinal
                .into_iter()
                .map(|it| (it.0, it.2))
                .chain(on_the_wire.into_iter().map(|it| (it.1, it.2)));
            return queued.chain(rest).map(|(gateway, call)| (gateway, call, None)).collect();
        }
        if (now_ms + phase_ms) % 1_000 >= health.stall_ms {
            let may_begin = |(_, came_ms, call): &mut (_, u64, SharesCall)| {
                call.call.block <= finalized || now_ms >= *came_ms + FINALITY_WAIT_MS
            };
            for (gateway, _, call) in self.unfinal.extract_if(.., may_begin) {
                self.queues.entry((call.call.class, gateway)).or_default().push_back(Work {
                    call,
                    since_ms: now_ms,
                    done: 0,
                });
            }
            self.budget = self.budget.min(0.0)
                + f64::from(health.per_s) * POLL_MS as f64 / (1_000 - health.stall_ms) as f64;
            self.seal(finalized, now_ms, health.round_trip_ms);
        }
        let arrived = self.on_the_wire.iter().take_while(|it| it.0 <= now_ms).count();
        self.on_the_wire.drain(..arrived).map(|(_, gateway, call, shares)| (gateway, call, shares)).collect()
    }

    fn seal(&mut self, finalized: u64, now_ms: u64, round_trip_ms: u64) {
        let turns: Vec<_> = self
            .queues
            .keys()
            .flat_map(|&key| TURNS.iter().filter(move |it| it.0 == key.0).flat_map(move |it| vec![key; it.1]))
            .collect();
        while self.budget > 0.0 && self.queues.values().any(|queue| !queue.is_empty()) {
            self.turn += 1;
            let key @ (_, gateway) = turns[self.turn % turns.len()];
            let queue = self.queues.get_mut(&key).unwrap();
            if let Some(work) = queue.front_mut().filter(|work| work.done < work.call.call.asks.len()) {
                (work.done, self.budget) = (work.done + 1, self.budget - 1.0);
            }
            while let Some(Work { call, since_ms, done }) =
                queue.pop_front_if(|it| it.done == it.call.call.asks.len())
            {
                // Only the newest grants of a batch are late, but this is harder on the gateway.
                let answer =
                    if call.call.block <= finalized { Ok(Bytes::new()) } else { Err(Refused::NotFinal) };
                let shares = Shares {
                    finalized,
                    busy_ms: now_ms - since_ms,
                    answers: vec![answer; done],
                    ..Shares::default()
                };
                self.on_the_wire.push_back((now_ms + round_trip_ms, gateway, call, Some(shares)));
            }
        }
    }
}
