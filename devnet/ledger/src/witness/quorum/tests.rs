//! Seeded histories of two copies of a ledger and three witnesses, in which messages are lost, repeated and late.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const DEPTH: usize = 2;

struct Ledger {
    /// Each block is a random number.
    chain: Vec<u64>,
    quorum: Quorum,
    pinned: usize,
    /// The length to which a reorganization waits to cut the chain.
    retracting: Option<usize>,
    /// Answers to an earlier process do not reach this one.
    start: u64,
}

impl Ledger {
    fn start(chain: Vec<u64>, is_new: bool, start: u64) -> Self {
        Self { chain, quorum: Quorum::new(3, is_new), pinned: 0, retracting: None, start }
    }

    fn point(&self) -> Point {
        let number = self.retracting.unwrap_or(self.chain.len()) - 1;
        Point { number: number as u64, sequence: self.chain[number], ..Point::default() }
    }

    fn has(&self, mark: Option<Mark>) -> bool {
        mark.is_none_or(|Mark { point, .. }| self.chain.get(point.number as usize) == Some(&point.sequence))
    }

    /// Gives how many of its blocks it calls final.
    fn step(&mut self, holder: u64, is_careless: bool) -> usize {
        match (self.quorum.ask, self.quorum.found()) {
            _ if self.quorum.must_look_again() => self.quorum.look_again(),
            (Ask::Hold(_), _) => self.quorum.mark(self.point()),
            (Ask::Look, Some(mark)) if self.has(mark) => self.quorum.take_epoch(holder),
            (Ask::Promise(_), Some(mark)) if self.has(mark) || is_careless => {
                (self.pinned, self.retracting) = (mark.map_or(0, |it| it.point.number as usize + 1), None);
                self.quorum.mark(self.point());
            }
            _ => {}
        }
        let Some(held) = self.quorum.held() else { return 0 };
        if let Some(length) = self.retracting.take_if(|length| *length == held.point.number as usize + 1) {
            self.chain.truncate(length);
            self.chain.extend([holder, holder + 1]);
        }
        self.quorum.forbid_founding();
        self.chain.len().saturating_sub(DEPTH).min(held.point.number as usize + 1)
    }
}

/// Gives how many blocks became final, or `None` if two did at one height. A careless ledger believes its first look.
fn play(seed: u64, is_careless: bool) -> Option<usize> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut witnesses = [(); 3].map(|()| Record::empty(rng.r#gen()));
    let mut ledgers = vec![Ledger::start(vec![0], true, 0)];
    let (mut calls, mut answers, mut finals) = (Vec::new(), Vec::new(), BTreeMap::new());
    for step in 1..4_000 {
        let (at, witness) = (rng.gen_range(0..ledgers.len()), rng.gen_range(0..3));
        let (ledger, pick) = (&mut ledgers[at], rng.r#gen::<usize>());
        match rng.gen_range(0..200) {
            0..60 => calls.push((at, ledger.start, witness, ledger.quorum.request(witness))),
            60..120 if !calls.is_empty() => {
                let (at, start, witness, call): (_, _, usize, Call) = calls.swap_remove(pick % calls.len());
                witnesses[witness].apply(call.request);
                answers.push((at, start, witness, call, witnesses[witness]));
                calls.extend(rng.gen_bool(0.05).then_some((at, start, witness, call)));
            }
            120..180 if !answers.is_empty() => {
                let (at, start, witness, call, record) = answers.swap_remove(pick % answers.len());
                if ledgers[at].start == start && rng.gen_bool(0.9) {
                    ledgers[at].quorum.hear(witness, call, record);
                }
            }
            // A ledger seals without witnesses too, once it has had an epoch.
            180..190 if ledger.quorum.marked().is_some() && ledger.retracting.is_none() => {
                ledger.chain.push(rng.r#gen());
            }
            190..193 if ledger.quorum.marked().is_some() && ledger.chain.len() > DEPTH + ledger.pinned => {
                ledger.retracting = Some(ledger.chain.len() - DEPTH);
            }
            193..196 if !finals.is_empty() && ledger.quorum.held().is_some() => {
                let copy = Ledger::start(ledger.chain.clone(), false, step);
                ledgers.truncate(1 + at);
                if at == 0 { ledgers.push(copy) } else { ledgers[0] = copy }
            }
            196..199 if witnesses.iter().all(|it| it.memory.is_some()) => {
                witnesses[witness] = Record::empty(rng.r#gen());
            }
            _ => {}
        }
        for ledger in &mut ledgers {
            let count = ledger.step(rng.r#gen::<u32>().into(), is_careless);
            for (number, block) in ledger.chain[..count].iter().enumerate() {
                if finals.entry(number).or_insert(*block) != block {
                    return None;
                }
            }
        }
    }
    Some(finals.len())
}

#[test]
fn no_history_has_two_final_blocks_at_one_height() {
    let made_final = |seed| play(seed, false).unwrap_or_else(|| panic!("seed {seed} has two"));
    let seeds = std::env::var("SEEDS").map_or(2_000, |count| count.parse().unwrap());
    let blocks = (0..seeds).map(made_final).sum::<usize>() as u64;
    assert!(blocks > 10 * seeds, "only {blocks} blocks became final");
}

#[test]
fn some_history_has_them_if_a_ledger_believes_its_first_look() {
    assert!((0..2_000).any(|seed| play(seed, true).is_none()));
}

fn exchange(quorum: &mut Quorum, witnesses: &mut [Record; 3], with: &[usize]) {
    for &at in with {
        let call = quorum.request(at);
        witnesses[at].apply(call.request);
        quorum.hear(at, call, witnesses[at]);
    }
}

fn founded() -> (Quorum, [Record; 3]) {
    let (mut quorum, mut witnesses) = (Quorum::new(3, true), [1, 2, 3].map(Record::empty));
    exchange(&mut quorum, &mut witnesses, &[0, 1]);
    assert_eq!(quorum.found(), None, "the third may know the chain");
    exchange(&mut quorum, &mut witnesses, &[2]);
    quorum.take_epoch(1);
    exchange(&mut quorum, &mut witnesses, &[0, 1, 2]);
    quorum.mark(Point::default());
    exchange(&mut quorum, &mut witnesses, &[0, 1, 2]);
    (quorum, witnesses)
}

#[test]
fn an_emptied_witness_counts_only_once_both_others_hold_a_newer_mark() {
    let (mut quorum, mut witnesses) = founded();
    witnesses[0] = Record::empty(4);
    exchange(&mut quorum, &mut witnesses, &[0, 1, 0, 1, 0]);
    assert_eq!(witnesses[0].memory, None);
    exchange(&mut quorum, &mut witnesses, &[2, 0]);
    assert_eq!(witnesses[0].memory, witnesses[1].memory);
}

#[test]
fn a_promise_that_an_emptied_witness_has_forgotten_gives_no_epoch() {
    let ((mut old, mut witnesses), mut new) = (founded(), Quorum::new(3, false));
    exchange(&mut new, &mut witnesses, &[0, 1]);
    new.take_epoch(2);
    exchange(&mut new, &mut witnesses, &[0]);
    witnesses[0] = Record::empty(4);
    exchange(&mut old, &mut witnesses, &[0, 1, 2, 0]);
    exchange(&mut new, &mut witnesses, &[1]);
    assert!(new.must_look_again());
}

#[test]
fn one_witness_at_two_addresses_is_no_majority() {
    let ((_, witnesses), mut quorum) = (founded(), Quorum::new(3, false));
    (0..2).for_each(|at| quorum.hear(at, quorum.request(at), witnesses[0]));
    assert_eq!(quorum.found(), None);
}
