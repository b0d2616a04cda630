//! Thirteen key nodes call the roll of 20 operators and six spares, through faults that must cost no honest one its seat.
//!
//! The [`Roll`]s are the real ones. Operators are only how far each has computed, and the ledger is the rule of
//! `Spares.sol`, whose own tests hold the rest of it.

use std::collections::{BTreeMap, VecDeque};

use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use veilpay_keynode::{Reply, Roll, RollFindings, Sample};
use veilpay_protocol::{B256, Digest, Handle, Vote};

use crate::{Counted, Counts};

const SEATS: usize = 20;
const QUORUM: usize = 14;
const SPARES: usize = 6;
const KEY_NODES: usize = 13;
const THRESHOLD: usize = 9;
const FINALITY_S: usize = 6;
const ROUND_S: u64 = 5;
const MARK_LIFETIME_S: u64 = 120;
const STORM_S: u64 = 600;
const CALM_S: u64 = 400;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Conduct {
    #[default]
    Honest,
    Lies,
    GivesNoVotes,
    Hangs,
    Dead,
}

#[derive(Clone, Default)]
struct Operator {
    conduct: Conduct,
    /// It holds the values of these blocks, in tenths.
    holds: std::ops::Range<u64>,
    away_until_s: u64,
    late_by_s: u64,
}

struct KeyNode {
    roll: Roll,
    started_s: u64,
    holders: Vec<usize>,
    is_bad: bool,
    paused_until_s: u64,
    /// The operators that it cannot reach, and until when.
    cut: (u64, u64),
}

/// One block's state of the contract.
#[derive(Clone)]
struct Lineup {
    seats: Vec<usize>,
    spares: Vec<usize>,
    /// By key node, with when they lapse.
    marks: [(RollFindings, u64); KEY_NODES],
}

/// A reply on its way: the key node, the operator, what was asked, and what it says.
type Delivery = (usize, usize, Vec<Handle>, Reply);

struct World {
    rng: ChaCha8Rng,
    now_s: u64,
    operators: Vec<Operator>,
    key_nodes: Vec<KeyNode>,
    /// The final block first, and the head last.
    chain: VecDeque<Lineup>,
    replies: BTreeMap<u64, Vec<Delivery>>,
    recorded: u64,
    /// What each operator computes in a second, in tenths of a block.
    pace: u64,
    is_idle: bool,
    next_fault_s: u64,
    counts: Counts,
}

/// Plays one seed.
///
/// # Panics
/// If an honest operator loses its seat, or a bad one keeps it for too long.
pub fn run_roll_call(seed: u64) -> Counts {
    let mut world = World::new(seed);
    // Without a storm, nothing excuses a delay.
    let (is_stormy, death_s) = (!seed.is_multiple_of(4), world.rng.gen_range(20..STORM_S));
    let mut end_s = STORM_S + CALM_S;
    while world.now_s < end_s {
        world.now_s += 1;
        // A key node that has started during a backlog draws only new values, and so judges nobody until that is over.
        let seated = world.chain[0].seats.iter().map(|&holder| &world.operators[holder]);
        let is_behind = |it: &Operator| it.holds.end / 10 + 2 * ROUND_S < world.now_s;
        if seated.filter(|it| is_behind(it)).count() > SEATS / 2 {
            end_s = end_s.max(world.now_s + CALM_S);
        }
        match world.now_s {
            STORM_S => (world.pace, world.is_idle) = (30, false),
            now_s if now_s < STORM_S && is_stormy => world.storm(),
            _ => {}
        }
        if world.now_s == death_s && world.rng.gen_bool(0.7) {
            let seat = world.rng.gen_range(0..SEATS);
            let holder = world.chain[0].seats[seat];
            world.operators[holder].conduct = Conduct::Dead;
        }
        world.compute();
        world.seal();
        (0..KEY_NODES).for_each(|key_node| world.call(key_node));
        world.deliver();
        if !is_stormy {
            world.check_pace(death_s);
        }
    }
    let (seats, spares) = (&world.chain[0].seats, &world.chain[0].spares);
    let is_honest = |&operator: &usize| world.operators[operator].conduct == Conduct::Honest;
    assert!(
        seats.iter().all(is_honest) || !spares.iter().any(is_honest),
        "a spare is left beside a bad seat: {:?}",
        [seats, spares].map(|all| Vec::from_iter(all.iter().map(|&it| (it, world.operators[it].conduct))))
    );
    world.counts
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut operators = vec![Operator::default(); SEATS + SPARES];
        let bad = SPARES.min(rng.gen_range(0..10));
        for seat in sample(&mut rng, SEATS, bad) {
            operators[seat].conduct =
                [Conduct::Lies, Conduct::GivesNoVotes, Conduct::Hangs][rng.gen_range(0..3)];
        }
        let bad_key_nodes = rng.gen_range(0..=KEY_NODES - THRESHOLD);
        let key_node = |index| KeyNode {
            roll: Roll::new(SEATS, QUORUM),
            started_s: 0,
            holders: (0..SEATS).collect(),
            is_bad: index < bad_key_nodes,
            paused_until_s: 0,
            cut: (0, 0),
        };
        let (seats, spares) = ((0..SEATS).collect(), (SEATS..SEATS + SPARES).collect());
        Self {
            rng,
            now_s: 0,
            operators,
            key_nodes: (0..KEY_NODES).map(key_node).collect(),
            chain: vec![Lineup { seats, spares, marks: Default::default() }; FINALITY_S + 1].into(),
            replies: BTreeMap::new(),
            recorded: 0,
            pace: 30,
            is_idle: false,
            next_fault_s: 0,
            counts: Counts::default(),
        }
    }

    fn honest_seats(&self) -> usize {
        self.chain[0].seats.iter().filter(|&&it| self.operators[it].conduct == Conduct::Honest).count()
    }

    /// One fault ends before the next begins, but for those of key nodes and the load.
    fn storm(&mut self) {
        let (now_s, rng) = (self.now_s, &mut self.rng);
        if rng.gen_bool(0.01) {
            (self.pace, self.is_idle) = ([0, 3, 10, 30][rng.gen_range(0..4)], rng.gen_bool(0.2));
        }
        if rng.gen_bool(0.02) {
            let ancestor = self.chain.len() - 1 - rng.gen_range(1..=FINALITY_S);
            (ancestor + 1..self.chain.len()).for_each(|at| self.chain[at] = self.chain[ancestor].clone());
            self.counts.add(Counted::Reorganizations, 1);
        }
        if rng.gen_bool(0.02) {
            // The bad ones are among the first eight, so five honest ones stay in touch.
            let (key_node, until_s) =
                (&mut self.key_nodes[rng.gen_range(0..8)], rng.gen_range(now_s..STORM_S));
            match rng.gen_range(0..3) {
                0 => key_node.paused_until_s = until_s,
                1 => key_node.cut = (rng.r#gen(), until_s),
                _ => (key_node.roll, key_node.started_s) = (Roll::new(SEATS, QUORUM), now_s),
            }
        }
        if now_s < self.next_fault_s || !rng.gen_bool(0.05) {
            return;
        }
        let (victim, mut until_s) = (rng.gen_range(0..SEATS + SPARES), now_s + rng.gen_range(1..=25));
        match rng.gen_range(0..4) {
            0 => self.operators[victim].late_by_s = rng.gen_range(0..=9),
            1 => {
                let (operator, from) = (&mut self.operators[victim], 10 * self.recorded);
                (operator.holds, operator.away_until_s) = (from..from, until_s);
                self.counts.add(Counted::Crashes, 1);
            }
            2 => {
                let count = rng.gen_range(1..SEATS);
                sample(rng, SEATS, count).iter().for_each(|it| self.operators[it].away_until_s = until_s);
            }
            // So many are cut off, for so long, that spares could not mend it. They come back one by one.
            _ => {
                until_s = rng.gen_range(now_s..STORM_S);
                for seat in sample(rng, SEATS, 13) {
                    let back_s = until_s + rng.gen_range(0..20);
                    self.operators[self.chain[0].seats[seat]].away_until_s = back_s;
                }
                until_s += 20;
                self.counts.add(Counted::Freezes, 1);
            }
        }
        self.next_fault_s = until_s + 30;
    }

    /// A block is recorded once a quorum of honest seats hold it, and the others then copy it.
    fn compute(&mut self) {
        let mut computed = Vec::new();
        for &seated in &self.chain[FINALITY_S].seats {
            let operator = &mut self.operators[seated];
            if self.now_s >= operator.away_until_s {
                operator.holds.end =
                    (operator.holds.end.max(10 * self.recorded) + self.pace).min(10 * self.now_s);
                computed.extend((operator.conduct == Conduct::Honest).then_some(operator.holds.end / 10));
            }
        }
        computed.sort_unstable_by(|a, b| b.cmp(a));
        self.recorded = self.recorded.max(computed.get(QUORUM - 1).copied().unwrap_or(0));
    }

    fn seal(&mut self) {
        let former = self.chain.pop_front().expect("the chain is never empty");
        self.chain.push_back(self.chain[FINALITY_S - 1].clone());
        for (&leaver, _) in former.seats.iter().zip(&self.chain[0].seats).filter(|(old, new)| old != new) {
            let conduct = self.operators[leaver].conduct;
            assert_ne!(conduct, Conduct::Honest, "operator {leaver} lost its seat at {} s", self.now_s);
            let is_barred = !self.chain[0].spares.contains(&leaver) && !self.chain[0].seats.contains(&leaver);
            self.counts.add(if is_barred { Counted::LiesCaught } else { Counted::OperatorsReplaced }, 1);
        }
    }

    fn reaches(&self, key_node: usize, operator: usize) -> bool {
        let ((cut, until_s), state) = (self.key_nodes[key_node].cut, &self.operators[operator]);
        (self.now_s >= until_s || cut >> operator & 1 == 0)
            && self.now_s >= state.away_until_s
            && !matches!(state.conduct, Conduct::Dead | Conduct::Hangs)
    }

    fn call(&mut self, index: usize) {
        let (now_s, head) = (self.now_s, &self.chain[FINALITY_S]);
        let is_ready = |&(_, &spare): &(usize, &usize)| self.reaches(index, spare);
        let ready: u64 = head.spares.iter().enumerate().filter(is_ready).map(|(at, _)| 1 << at).sum();
        if self.key_nodes[index].is_bad {
            let is_honest = |seat: &usize| self.operators[head.seats[*seat]].conduct == Conduct::Honest;
            let honest = (0..SEATS).filter(is_honest).map(|seat| 1 << seat).sum();
            return self.mark(index, RollFindings { absent: honest, lying: honest, ready: !ready });
        }
        let node = &mut self.key_nodes[index];
        if now_s < node.paused_until_s {
            return;
        }
        let now_ms = 1_000 * (now_s - node.started_s);
        for (seat, (known, &holder)) in node.holders.iter_mut().zip(&self.chain[0].seats).enumerate() {
            if std::mem::replace(known, holder) != holder {
                node.roll.reseat(seat, now_ms);
            }
        }
        node.roll.tick(ready.count_ones() as usize, now_ms);
        let (found, is_current) = (node.roll.findings(ready, now_ms), node.holders == head.seats);
        if (now_s + index as u64).is_multiple_of(ROUND_S) {
            self.ask_all(index, now_ms);
        }
        if is_current {
            self.mark(index, found);
        }
    }

    fn ask_all(&mut self, index: usize, now_ms: u64) {
        let (node, block) = (&mut self.key_nodes[index], self.now_s.saturating_sub(FINALITY_S as u64));
        for is_marked in [false, true].into_iter().filter(|_| !self.is_idle) {
            let name = [block.to_be_bytes(), self.rng.r#gen()].concat();
            let handle = Handle(B256::right_padding_from(&name));
            node.roll.on_sample(Sample { block, handle, is_marked }, &mut self.rng);
        }
        let recorded = node.roll.unrecorded_blocks().into_iter().filter(|&block| block <= self.recorded);
        recorded.for_each(|block| node.roll.on_recorded(block, now_ms));
        for seat in 0..SEATS {
            let holder = self.key_nodes[index].holders[seat];
            if !self.reaches(index, holder) {
                continue;
            }
            let asked = self.key_nodes[index].roll.question(seat, now_ms, &mut self.rng);
            let Operator { conduct, holds, late_by_s, .. } = &self.operators[holder];
            let vote = |&handle: &Handle| {
                let block = u64::from_be_bytes(*handle.0.first_chunk()?);
                let digest = Digest(B256::repeat_byte(u8::from(*conduct == Conduct::Lies)));
                (holds.contains(&(10 * block)) && *conduct != Conduct::GivesNoVotes)
                    .then_some(Vote { handle, digest })
            };
            let reply = Reply::Votes(asked.iter().filter_map(vote).collect());
            self.replies.entry(self.now_s + late_by_s).or_default().push((index, holder, asked, reply));
        }
    }

    fn deliver(&mut self) {
        for (index, operator, asked, reply) in self.replies.remove(&self.now_s).unwrap_or_default() {
            let node = &mut self.key_nodes[index];
            if let Some(seat) = node.holders.iter().position(|&holder| holder == operator)
                && self.now_s >= node.paused_until_s
            {
                node.roll.on_reply(seat, &asked, reply, 1_000 * (self.now_s - node.started_s));
            }
        }
    }

    /// `Spares.mark`
    fn mark(&mut self, key_node: usize, found: RollFindings) {
        let head = &mut self.chain[FINALITY_S];
        head.marks[key_node] = (found, self.now_s + MARK_LIFETIME_S);
        let marks = head.marks;
        let count = |bits: fn(&RollFindings) -> u64, at: usize| {
            marks.iter().filter(|(it, until_s)| *until_s >= self.now_s && bits(it) >> at & 1 == 1).count()
        };
        let has_lied = |seat| count(|it| it.lying, seat) > KEY_NODES - THRESHOLD;
        let mut marked =
            Vec::from_iter((0..SEATS).filter(|&seat| count(|it| it.absent | it.lying, seat) >= THRESHOLD));
        marked.sort_by_key(|&seat| !has_lied(seat));
        let ready = (0..head.spares.len()).filter(|&at| count(|it| it.ready, at) >= THRESHOLD);
        let swaps = Vec::from_iter(marked.into_iter().zip(ready.map(|at| head.spares[at])));
        for (seat, spare) in swaps {
            let leaver = std::mem::replace(&mut head.seats[seat], spare);
            head.spares.retain(|&it| it != spare);
            head.spares.extend((!has_lied(seat)).then_some(leaver));
            head.marks = Default::default();
        }
    }

    fn check_pace(&self, death_s: u64) {
        let is_honest = |&operator: &usize| self.operators[operator].conduct == Conduct::Honest;
        if !self.chain[0].spares.iter().any(is_honest) {
            return;
        }
        for &holder in &self.chain[0].seats {
            let limit_s = match self.operators[holder].conduct {
                Conduct::Honest => continue,
                // Without a quorum, no lie is proved.
                Conduct::Lies => 60.max(if death_s < 60 { death_s + 90 } else { 0 }),
                Conduct::GivesNoVotes | Conduct::Hangs => 360,
                Conduct::Dead if self.honest_seats() < QUORUM => death_s + 70,
                Conduct::Dead => death_s + 360,
            };
            assert!(self.now_s <= limit_s, "operator {holder} still sits at {} s", self.now_s);
        }
    }
}
