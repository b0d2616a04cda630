//! Whose votes arrive and agree, and who is marked. `testing/simulator` holds 13 rolls together against faults.

use rand::SeedableRng;
use rand::rngs::StdRng;
use veilpay_keynode::Attendance::{self, Lying, Silent, Unreached, Voting};
use veilpay_keynode::{Reply, Roll, RollFindings, Sample};
use veilpay_protocol::{B256, Digest, Handle, Vote};

/// What an operator does when it is asked about a block's value.
#[derive(Clone, Copy, PartialEq)]
enum Says {
    Right,
    Wrong(u8),
    Lacks,
    Hangs,
    Down,
}
use Says::{Down, Hangs, Lacks, Right, Wrong};

/// Block `n` has one value, and is final at second `n` if the network is busy.
struct Seats {
    roll: Roll,
    rng: StdRng,
    now_s: u64,
    is_busy: bool,
    records: bool,
}

impl Seats {
    fn idle() -> Self {
        Self {
            roll: Roll::new(20, 14),
            rng: StdRng::seed_from_u64(1),
            now_s: 0,
            is_busy: false,
            records: true,
        }
    }

    fn busy() -> Self {
        Self { is_busy: true, ..Self::idle() }
    }

    fn finalize(&mut self, block: u64) {
        let handle = Handle(B256::left_padding_from(&block.to_be_bytes()));
        self.roll.on_sample(Sample { block, handle, is_marked: true }, &mut self.rng);
    }

    /// `says` is given an operator, a block and the second.
    fn run(&mut self, seconds: u64, says: impl Fn(usize, u64, u64) -> Says) -> Vec<Attendance> {
        for _ in 0..seconds {
            self.now_s += 1;
            let (now_s, now_ms) = (self.now_s, self.now_s * 1_000);
            self.roll.tick(6, now_ms);
            if self.is_busy && now_s % 5 == 1 {
                self.finalize(now_s);
            }
            for block in self.roll.unrecorded_blocks().into_iter().filter(|_| self.records) {
                self.roll.on_recorded(block, now_ms);
            }
            for seat in (0..20).filter(|_| now_s % 5 == 1) {
                let asked = self.roll.question(seat, now_ms, &mut self.rng);
                let vote = |&handle: &Handle| {
                    let digest =
                        match says(seat, u64::from_be_bytes(handle.0[24..].try_into().unwrap()), now_s) {
                            Right => 0,
                            Wrong(digest) => digest,
                            _ => return None,
                        };
                    Some(Vote { handle, digest: Digest::of(&[digest]) })
                };
                let reply = match says(seat, 0, now_s) {
                    Hangs => continue,
                    Down => Reply::Unreached,
                    _ => Reply::Votes(asked.iter().filter_map(vote).collect()),
                };
                self.roll.on_reply(seat, &asked, reply, now_ms);
            }
        }
        self.roll.attendance(self.now_s * 1_000)
    }

    /// Those marked as absent, and as lying, with six spares ready.
    fn marked(&self) -> (u64, u64) {
        let RollFindings { absent, lying, .. } = self.roll.findings(63, self.now_s * 1_000);
        (absent, lying)
    }

    /// How long it takes until any seat is marked, if one is within an hour.
    fn seconds_until_marked(&mut self, says: impl Fn(usize, u64, u64) -> Says) -> Option<u64> {
        (1..3600).find(|_| {
            self.run(1, &says);
            self.marked() != (0, 0)
        })
    }
}

fn first(ways: &[Says]) -> impl Fn(usize, u64, u64) -> Says {
    |seat, _, _| ways.get(seat).copied().unwrap_or(Right)
}

fn all_voting_but(others: &[Attendance]) -> Vec<Attendance> {
    [others, &vec![Voting; 20 - others.len()]].concat()
}

#[test]
fn liars_and_withholders_are_told_apart_without_a_quorum() {
    let mut seats = Seats::idle();
    seats.finalize(1);
    assert_eq!(
        seats.run(18, first(&[Wrong(1), Wrong(1), Wrong(2), Lacks, Lacks, Hangs, Down])),
        all_voting_but(&[Lying, Lying, Lying, Silent, Silent, Silent, Unreached])
    );
    assert_eq!(seats.marked(), (0, 0), "only a quorum proves a lie");
}

#[test]
fn on_an_idle_network_silence_shows_and_ends_even_after_a_restart() {
    let mut seats = Seats::idle();
    seats.finalize(1);
    assert_eq!(seats.run(600, first(&[])), [Voting; 20]);
    let (kept, mut seats) = (seats.roll.sample().unwrap(), Seats::idle());
    seats.roll.on_sample(kept, &mut seats.rng);
    seats.roll.on_suspicion(1, 0);
    assert_eq!(
        seats.roll.attendance(0),
        [&[Silent, Lying][..], &[Silent; 18]].concat(),
        "nobody has answered yet"
    );
    assert_eq!(seats.run(18, first(&[Lacks])), all_voting_but(&[Silent]));
    assert_eq!(seats.run(6, first(&[])), [Voting; 20]);
    assert_eq!(seats.run(21, first(&[Lacks; 20])), [Silent; 20]);
}

#[test]
fn an_operator_that_computes_nothing_new_is_silent_unless_all_share_its_backlog() {
    let mut seats = Seats { records: false, ..Seats::idle() };
    seats.finalize(1);
    seats.run(10, first(&[]));
    seats.finalize(2);
    assert_eq!(
        seats.run(600, |seat, block, _| if block <= 1 || seat < 6 { Right } else { Lacks }),
        [Voting; 20]
    );
    assert_eq!(seats.marked(), (0, 0));
    assert_eq!(
        seats.run(30, |seat, block, _| if block <= 1 || seat > 0 { Right } else { Lacks }),
        all_voting_but(&[Silent])
    );
}

#[test]
fn a_liar_that_answers_the_roll_truly_counts_again_only_with_a_later_value() {
    let mut seats = Seats::idle();
    seats.finalize(1);
    seats.roll.on_suspicion(0, 1);
    assert_eq!(seats.run(60, first(&[])), all_voting_but(&[Lying]));
    seats.finalize(2);
    seats.roll.on_suspicion(0, 1);
    assert_eq!(seats.run(12, first(&[])), [Voting; 20]);
    assert_eq!(seats.marked(), (0, 0));
}

#[test]
fn a_liar_is_marked_in_two_rounds_and_its_successor_is_not() {
    let mut seats = Seats::busy();
    assert_eq!(seats.seconds_until_marked(first(&[Wrong(1); 6])), Some(6));
    assert_eq!(seats.marked(), (0, 63));
    seats.roll.reseat(0, 6_000);
    assert_eq!(seats.marked(), (0, 62));
}

#[test]
fn seven_liars_that_answer_first_get_nobody_barred() {
    let mut seats = Seats::busy();
    seats.run(200, first(&[Wrong(1); 7]));
    assert_eq!(seats.marked().1, 0);
}

#[test]
fn a_withholder_is_marked_within_five_minutes_even_if_it_gives_a_few_votes_or_only_recorded_ones() {
    let ways: [fn(u64, u64) -> bool; 3] =
        [|_, _| false, |block, _| block % 25 == 1, |block, now| block + 45 < now];
    for gives in ways {
        let mut seats = Seats::busy();
        seats.run(100, first(&[]));
        let says = |seat, block, now| if seat > 0 || gives(block, now) { Right } else { Lacks };
        let seconds = seats.seconds_until_marked(says).unwrap();
        assert!((270..=330).contains(&seconds) && seats.marked() == (1, 0), "{seconds} s");
    }
}

#[test]
fn a_dead_seat_is_marked_within_a_minute_only_while_too_few_vote_even_under_a_backlog() {
    for is_computing in [true, false] {
        for (dead, limits) in [(6, 265..275), (7, 40..50)] {
            let mut seats = Seats::busy();
            seats.run(100, first(&[]));
            let says = |seat, block, _| match seat < dead {
                true => Down,
                false if is_computing || block <= 100 => Right,
                false => Lacks,
            };
            let seconds = seats.seconds_until_marked(says).unwrap();
            assert!(limits.contains(&seconds), "{seconds} s with {dead} dead");
        }
    }
}

#[test]
fn a_wiped_fourteenth_keeps_its_seat_while_it_works_through_ten_minutes_of_backlog() {
    let mut seats = Seats { records: false, ..Seats::busy() };
    seats.run(600, first(&[Hangs; 6]));
    for _ in 0..1800 {
        seats.run(1, |seat, block, now| match seat {
            ..6 => Hangs,
            6 if block + 600 > now => Lacks,
            _ => Right,
        });
        assert_eq!(seats.marked(), (63, 0), "at {} s", seats.now_s);
    }
}

#[test]
fn a_wiped_operator_keeps_its_seat_on_an_idle_network_however_long_it_copies() {
    let mut seats = Seats::busy();
    seats.run(100, first(&[]));
    seats.run(60, first(&[Down]));
    seats.is_busy = false;
    assert_eq!(seats.seconds_until_marked(first(&[Lacks])), None);
}

#[test]
fn a_key_node_that_is_cut_off_or_paused_marks_nobody_then_or_afterward() {
    for heard in [0, 6, 7] {
        let mut seats = Seats::busy();
        seats.run(100, first(&[]));
        assert_eq!(seats.seconds_until_marked(first(&vec![Hangs; 20 - heard])), None);
    }
    let mut seats = Seats::busy();
    seats.run(100, first(&[]));
    seats.now_s += 1000;
    assert_eq!(seats.marked(), (0, 0));
    seats.run(40, first(&[Hangs; 10]));
    assert_eq!(seats.marked(), (0, 0));
}
