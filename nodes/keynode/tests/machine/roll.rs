//! Whose votes arrive and agree.

use std::sync::Arc;

use veilpay_keynode::Attendance::{self, Lying, Silent, Unreached, Voting};
use veilpay_keynode::{CheckedVotes, Roll};
use veilpay_protocol::{Block, ChainUpdate, Computation, Digest, Event, Operation, Program, Vote};

use crate::world::{World, handle, word};

/// Block `n` computes and marks handle `n`.
struct Seats {
    world: World,
    roll: Roll,
    now_ms: u64,
}

impl Seats {
    fn new() -> Self {
        let world = World::new();
        let mut roll = Roll::new(&world.network, None, [].into_iter());
        (0..20).for_each(|operator| roll.on_stream(operator, true));
        Self { world, roll, now_ms: 0 }
    }

    fn commit(&mut self, number: u64) -> Arc<Block> {
        let computations =
            vec![Computation { result: handle(number), operation: Operation::Constant(number) }];
        let program = Program { computations, awaited: vec![handle(number)], ..Program::default() };
        let (hash, parent) = (word(number), word(number - 1));
        let block =
            Arc::new(Block { number, hash, parent, timestamp: 0, events: vec![Event::Program(program)] });
        self.roll.on_chain(&ChainUpdate::Commit(block.clone()));
        block
    }

    fn finalize(&mut self, number: u64) {
        let block = self.commit(number);
        self.roll.on_chain(&ChainUpdate::Finalize(block.id()));
    }

    /// `says` gives an operator's vote on a block's value, where zero is right.
    fn run(&mut self, seconds: u64, says: impl Fn(usize, u64) -> Option<u8>) -> Vec<Attendance> {
        for _ in 0..seconds {
            self.now_ms += 1_000;
            self.roll.poll(self.now_ms);
            for operator in 0..20 {
                let Some(message) = self.roll.next_message(operator, self.now_ms) else { continue };
                assert!(
                    message.add.is_empty() && message.cancel.is_empty(),
                    "the roll changes a read's wants"
                );
                let vote = |handle: veilpay_protocol::Handle| {
                    Some(Vote { handle, digest: Digest::of(&[says(operator, handle.0[0].into())?]) })
                };
                let signed =
                    self.world.sign(operator, message.stand_by.into_iter().filter_map(vote).collect());
                self.roll.on_votes(&CheckedVotes::check(&self.world.network, operator, signed).unwrap());
            }
        }
        self.roll.attendance()
    }
}

fn all_voting_but(others: &[Attendance]) -> Vec<Attendance> {
    [others, &vec![Voting; 20 - others.len()]].concat()
}

#[test]
fn liars_and_withholders_are_told_apart_without_a_quorum() {
    let mut seats = Seats::new();
    seats.roll.on_stream(6, false);
    seats.finalize(1);
    let says = |operator, _| {
        [Some(1), Some(1), Some(2), None, None, None, None].get(operator).map_or(Some(0), |it| *it)
    };
    assert_eq!(
        seats.run(18, says),
        all_voting_but(&[Lying, Lying, Lying, Silent, Silent, Silent, Unreached])
    );
}

#[test]
fn on_an_idle_network_silence_shows_and_ends_even_after_a_restart() {
    let mut seats = Seats::new();
    seats.finalize(1);
    assert_eq!(seats.run(600, |_, _| Some(0)), [Voting; 20]);
    seats.roll = Roll::new(&seats.world.network, seats.roll.sample(), [1].into_iter());
    (0..20).for_each(|operator| seats.roll.on_stream(operator, true));
    assert_eq!(seats.roll.attendance(), all_voting_but(&[Voting, Lying]));
    assert_eq!(seats.run(18, |operator, _| (operator > 0).then_some(0)), all_voting_but(&[Silent]));
    assert_eq!(seats.run(6, |_, _| Some(0)), [Voting; 20]);
    assert_eq!(seats.run(21, |_, _| None), [Silent; 20]);
}

#[test]
fn an_operator_that_computes_nothing_new_is_silent_unless_all_share_its_backlog() {
    let mut seats = Seats::new();
    seats.finalize(1);
    seats.run(10, |_, _| Some(0));
    seats.finalize(2);
    assert_eq!(seats.run(600, |operator, block| (block == 1 || operator < 6).then_some(0)), [Voting; 20]);
    assert_eq!(
        seats.run(30, |operator, block| (block == 1 || operator > 0).then_some(0)),
        all_voting_but(&[Silent])
    );
}

#[test]
fn a_value_that_was_reverted_is_asked_of_nobody() {
    let mut seats = Seats::new();
    let block = seats.commit(1);
    seats.roll.on_chain(&ChainUpdate::Revert(block.clone()));
    seats.roll.on_chain(&ChainUpdate::Finalize(block.id()));
    assert_eq!(seats.run(60, |_, _| panic!("it asked")), [Voting; 20]);
}

#[test]
fn a_liar_that_answers_the_roll_truly_counts_again_only_with_a_later_value() {
    let mut seats = Seats::new();
    seats.finalize(1);
    seats.roll.on_wrong_votes(&[1]);
    assert_eq!(seats.run(60, |_, _| Some(0)), all_voting_but(&[Lying]));
    seats.finalize(2);
    seats.roll.on_wrong_votes(&[1]);
    assert_eq!(seats.run(12, |_, _| Some(0)), [Voting; 20]);
}
