//! Reads that permanent grants allow go straight to the key nodes.

use veilpay_gateway::pool::{POLL_MS, Verdicts};
use veilpay_protocol::gateway::{ProblemKind, Stage};
use veilpay_protocol::shares::Refused;
use veilpay_protocol::{Class, Request, Via};

use crate::world::{Asking, FINDING_MS, FIRM, World, handle, permanent, reader, revocable, stranger};

#[test]
fn an_old_value_is_fetched_at_once_and_costs_no_gas() {
    let mut world = World::new();
    let (_, id) = world.open(permanent(FIRM));
    world.answer(0..13);
    assert!(world.is_served(id) && world.submitted().is_empty());
}

#[test]
fn a_payslip_is_not_screened_and_has_its_value_by_finality_and_then_takes_one_call() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(20));
    let id = world.call(&call);
    assert_eq!(world.screen(stranger()), 0);
    world.pass(6000);
    let (asks, calls) = (world.asks.len(), world.operators.called.len());
    world.finalize(block.number);
    assert_eq!((asks, world.answer(0..13)), (0, 9));
    assert!(world.is_served(id) && world.submitted().is_empty() && world.operators.called.len() == calls);
}

#[test]
fn a_revocable_grant_never_serves_a_direct_read() {
    let mut world = World::new();
    let call = world.request();
    let id = world.call(&call);
    world.screen(revocable(FIRM));
    assert!(world.refusal(id) == Some(ProblemKind::Denied) && world.submitted().is_empty());
}

#[test]
fn a_grant_that_only_the_ledgers_head_shows_is_waited_for_until_that_is_final() {
    let mut world = World::new();
    world.commit_empty(3);
    let call = world.request();
    let id = world.call(&call);
    world.pass(POLL_MS);
    let verdicts = Verdicts { block: 3, verdicts: vec![permanent(FIRM)] };
    world.pool.on_screened(world.screenings.remove(0), Some(verdicts), world.now_ms);
    world.serve();
    assert_eq!((world.stage(id), world.asks.len()), (Stage::NotFinal, 0));
    world.finalize(3);
    world.serve();
    assert!(world.is_served(id));
}

#[test]
fn a_read_that_only_a_fork_allowed_is_refused_though_the_gateway_never_saw_that_fork() {
    let mut world = World::new();
    let call = world.request();
    world.operators.uncomputed.extend(&call.request.handles);
    let id = world.call(&call);
    world.pass(POLL_MS);
    let verdicts = Verdicts { block: 3, verdicts: vec![permanent(FIRM)] };
    world.pool.on_screened(world.screenings.remove(0), Some(verdicts), world.now_ms);
    world.commit_empty(3);
    world.finalize(3);
    world.pass(20_000);
    world.screen(stranger());
    assert_eq!(world.refusal(id), Some(ProblemKind::Denied));
}

#[test]
fn a_verdict_from_a_block_that_has_not_come_yet_waits_for_it() {
    let (block, call) = World::new().pay(handle(1));
    let mut world = World::new();
    let id = world.call(&call);
    world.pass(10);
    let verdicts = Verdicts { block: 1, verdicts: vec![permanent(FIRM)] };
    world.pool.on_screened(world.screenings.remove(0), Some(verdicts), world.now_ms);
    world.commit(block.events.clone());
    assert_eq!(world.stage(id), Stage::NotFinal);
}

#[test]
fn an_old_value_does_not_wait_for_a_block_that_is_on_its_way_but_a_payslip_of_that_block_does() {
    let (block, call) = World::new().pay(handle(2));
    let mut world = World::new();
    // The first would have the same session key as the payslip.
    let [_, of_old] = [(); 2].map(|()| world.request());
    let [old, payslip] = [&of_old, &call].map(|call| world.call(call));
    world.pass(10);
    let mut screening = world.screenings.remove(0);
    let at_first = |reader| if reader == of_old.request.reader { permanent(FIRM) } else { stranger() };
    let earlier =
        Verdicts { block: 0, verdicts: screening.questions().map(|it| at_first(it.read.reader)).collect() };
    world.pool.on_screened_earlier(&mut screening, earlier, world.now_ms);
    let verdicts = Verdicts { block: 1, verdicts: vec![permanent(FIRM)] };
    world.pool.on_screened(screening, Some(verdicts), world.now_ms);
    world.pass(FINDING_MS);
    assert_eq!((world.asked_for(old).len(), world.refusal(payslip)), (9, None));

    world.commit(block.events.clone());
    world.pass(10);
    assert_eq!(world.class_of(payslip), Some(Class::Awaited));
}

#[test]
fn a_crowd_whose_verdicts_wait_for_a_block_holds_up_no_other_screening() {
    let mut world = World::new();
    for _ in 0..100 {
        let call = world.request();
        world.call(&call);
        world.pass(10);
        let verdicts = Verdicts { block: 1, verdicts: vec![permanent(FIRM)] };
        world.pool.on_screened(world.screenings.remove(0), Some(verdicts), world.now_ms);
    }
    let (_, old) = world.open(permanent(FIRM));
    world.pass(POLL_MS);
    assert_eq!((world.asked_for(old).len(), world.asks.len()), (9, 9));
}

#[test]
fn a_grant_that_is_reorganized_away_ends_its_request_and_one_that_moves_is_waited_for_anew() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    let id = world.call(&call);
    world.revert(block.clone());
    world.commit(Vec::new());
    let moved = world.commit(block.events.clone());
    world.screen(stranger());
    world.finalize(1);
    assert_eq!(world.stage(id), Stage::NotFinal);

    world.revert(moved);
    world.screen(stranger());
    assert_eq!((world.refusal(id), world.asks.len()), (Some(ProblemKind::Denied), 0));
}

#[test]
fn a_recent_grant_lets_in_only_its_own_reader_and_only_for_its_own_handles() {
    let (mut world, worker) = (World::new(), reader());
    let (_, call) = world.pay_to(&worker, handle(1));
    let thief =
        world.sign(&reader(), &[handle(1)], |it| Request { grants: call.request.grants.clone(), ..it });
    let list = vec![handle(0), handle(1), handle(2)];
    let longer = world.sign(&worker, &[handle(1)], |it| Request { grants: vec![list.clone()], ..it });
    let other = world.sign(&worker, &[handle(2)], |it| Request { grants: call.request.grants.clone(), ..it });
    let ids = [thief, longer, other].map(|call| world.call(&call));
    world.screen(stranger());
    assert_eq!((ids.map(|id| world.refusal(id)), world.asks.len()), ([Some(ProblemKind::Denied); 3], 0));
}

#[test]
fn lists_that_were_never_granted_do_not_hide_the_one_that_was() {
    let (worker, granted) = (reader(), vec![handle(0), handle(1)]);
    let grants = vec![vec![handle(1)], vec![handle(1), handle(2)], granted.clone()];
    for is_recent in [false, true] {
        let mut world = World::new();
        is_recent.then(|| world.pay_to(&worker, handle(1)));
        let call = world.sign(&worker, &[handle(1)], |it| Request { grants: grants.clone(), ..it });
        let id = world.call(&call);
        let screened =
            world.screen_by(|it| if it.read.grants.len() == 3 { permanent(FIRM) } else { stranger() });
        world.finalize_all();
        world.serve();
        assert!(world.is_served(id) && screened == usize::from(!is_recent));
    }
}

#[test]
fn a_call_with_other_lists_is_another_read_and_its_denial_leaves_the_reader_alone() {
    let mut world = World::new();
    let (_, call) = world.pay(handle(1));
    let id = world.call(&call);
    let stripped = world.call(&Asking::from(Request { grants: Vec::new(), ..call.request }));
    world.screen(stranger());
    world.finalize_all();
    world.serve();
    assert!(world.is_served(id) && world.refusal(stripped) == Some(ProblemKind::Denied));
}

#[test]
fn a_reader_who_asks_for_a_record_goes_by_the_ledger() {
    let (mut world, worker) = (World::new(), reader());
    world.pay_to(&worker, handle(1));
    let call = world.sign(&worker, &[handle(0), handle(1)], |it| Request { via: Via::Ledger, ..it });
    let id = world.call(&call);
    world.screen(permanent(FIRM));
    assert_eq!((world.submitted(), world.asks.len()), (vec![id], 0));
}

#[test]
fn a_grant_that_the_key_nodes_go_on_denying_is_screened_again_but_not_on_the_word_of_four() {
    let mut world = World::new();
    world.set_up(9..13, false);
    let (_, id) = world.open(permanent(FIRM));
    for _ in 0..100 {
        world.conclude(0..4, &Err(Refused::NotAllowed));
        world.pass(1000);
    }
    assert_eq!(world.screen(stranger()), 0);
    world.pass(16_000);
    world.conclude(0..5, &Err(Refused::NotAllowed));
    world.pass(16_000);
    world.screen(stranger());
    assert_eq!(world.refusal(id), Some(ProblemKind::Denied));
}

#[test]
fn a_permit_that_expires_while_its_read_waits_is_refused_by_the_clock_or_by_a_final_block() {
    for is_by_clock in [false, true] {
        let mut world = World::new().busy();
        let (_, id) = world.open(permanent(FIRM));
        world.commit_empty(1001);
        for time_s in [1000, 1001] {
            assert_eq!(world.refusal(id), None);
            if is_by_clock {
                world.pool.pass_time(time_s)
            } else {
                world.finalize(time_s)
            }
            world.pass(FINDING_MS);
        }
        assert_eq!((world.refusal(id), world.open_requests()), (Some(ProblemKind::Expired), 0));
    }
}

#[test]
fn a_permit_counts_only_in_its_last_hour() {
    let mut world = World::new();
    let call = world.sign(&reader(), &[handle(1)], |it| Request { expiry: 3_600, ..it });
    let id = world.call(&call);
    assert_eq!(world.refusal(id), Some(ProblemKind::Expired));
}
