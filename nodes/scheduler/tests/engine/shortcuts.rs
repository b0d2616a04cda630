use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use veilpay_protocol::{B256, BatchId, Handle, Operation, ProgramId, Tier};

use crate::rig::Rig;

/// 25 s of serial work, with terms on either side, subtractions, and a few links that cannot be skipped.
fn awaited_chain(rig: &mut Rig) -> Vec<Handle> {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let terms: Vec<_> = (0..20).map(|_| rig.fresh(1)).collect();
    let mut links = vec![rig.fresh(1)];
    for _ in 0..5000 {
        let (sum, term) = (links[links.len() - 1], terms[rng.gen_range(0..terms.len())]);
        let operation = match rng.gen_range(0..2000) {
            0 => Operation::Sub(term, sum),
            1 => Operation::Mul(sum, 3),
            2..700 => Operation::Add(term, sum),
            700..1400 => Operation::Add(sum, term),
            _ => Operation::Sub(sum, term),
        };
        links.push(rig.emit(1, operation));
    }
    rig.request(links[5000]);
    rig.commit();
    links
}

/// Returns the end of a chain that cannot be shortened.
fn request_every_link(rig: &mut Rig, sponsor: u8, links: usize) -> Handle {
    let mut link = rig.fresh(sponsor);
    for _ in 0..links {
        link = rig.emit(sponsor, Operation::Neg(link));
        rig.request(link);
    }
    link
}

#[test]
fn an_awaited_chain_is_summed_in_parallel_and_every_link_still_resolves() {
    let mut rig = Rig::new(32);
    let links = awaited_chain(&mut rig);
    assert!(rig.work_until(|rig| rig.has(links[5000])) < 8.0);

    rig.finalize();
    rig.drain();
    assert!(links.iter().all(|&link| rig.has(link)));
    assert_eq!(rig.engine.archive().rows.len(), 5021, "partial sums are not stored");
    assert_eq!(rig.take_complete().len(), 1);
}

#[test]
fn less_urgent_work_does_not_keep_an_awaited_chain_serial() {
    let mut rig = Rig::new(32);
    rig.products(2, 15_000);
    let links = awaited_chain(&mut rig);
    assert!(rig.work_until(|rig| rig.has(links[5000])) < 8.0);
    assert!(rig.engine.counters().extra_adds > 4000);
}

#[test]
fn a_chain_of_5000_additions_does_not_starve_shallow_work() {
    // A lone slot takes the chain's first 3 s in the ledger's order. The other 22 s are parked.
    for slots in [1, 32] {
        let mut rig = Rig::new(slots);
        let links = awaited_chain(&mut rig);
        rig.work_until(|rig| rig.has(links[10]));
        let shallow = rig.products(2, 1)[0];
        rig.request(shallow);
        rig.commit();
        let took_s = rig.work_until(|rig| rig.has(shallow));
        assert!(took_s < 3.2 && !rig.has(links[5000]), "it waited {took_s} s on {slots} slots");
    }
}

#[test]
fn a_long_total_beside_a_marked_value_stays_serial() {
    let mut rig = Rig::new(32);
    let term = rig.fresh(1);
    let total = (0..5000).fold(term, |sum, _| rig.emit(1, Operation::Add(sum, term)));
    rig.mark_in_last_program(term);
    rig.request(total);
    rig.commit();
    rig.drain();
    assert!(rig.has(total));
    assert_eq!(rig.engine.counters().extra_adds, 0);
}

#[test]
fn every_extra_addition_owes_its_pad() {
    let owed_us = |slots| {
        let mut rig = Rig::new(slots);
        awaited_chain(&mut rig);
        rig.drain();
        (rig.engine.counters().owed_pad_us, rig.engine.counters().extra_adds)
    };
    let ((serial_us, none), (parallel_us, extra)) = (owed_us(2), owed_us(32));
    assert_eq!(none, 0, "with no slots to spare the chain stays serial");
    assert!(extra > 4000);
    assert_eq!(parallel_us, serial_us + extra * 5000);
}

#[test]
fn a_chain_whose_terms_are_its_own_links_is_left_alone() {
    let mut rig = Rig::new(32);
    let (mut a, mut b) = (rig.fresh(1), rig.fresh(1));
    for _ in 0..2000 {
        (a, b) = (b, rig.emit(1, Operation::Add(a, b)));
    }
    rig.request(b);
    rig.commit();
    rig.drain();
    assert!(rig.has(b));
    assert_eq!(rig.engine.counters().extra_adds, 0);
}

#[test]
fn reverting_a_shortened_chain_cancels_its_partial_sums() {
    let mut rig = Rig::new(32);
    awaited_chain(&mut rig);
    rig.revert();
    assert_eq!(rig.backlog(), 0);
}

#[test]
fn requesting_every_link_of_a_chain_does_not_walk_it_once_for_each() {
    let mut rig = Rig::new(32);
    let link = request_every_link(&mut rig, 1, 3000);
    rig.commit();
    assert!(rig.engine.counters().walked_links < 150_000);
    rig.drain();
    assert!(rig.has(link));
}

#[test]
fn a_shortcut_does_not_rest_on_a_block_that_is_newer_than_its_links() {
    let mut rig = Rig::new(32);
    let term = rig.fresh(1);
    let extend = |rig: &mut Rig, from, links| -> Vec<Handle> {
        let add = |sum: &mut Handle, _| {
            *sum = rig.emit(1, Operation::Add(*sum, term));
            Some(*sum)
        };
        (0..links).scan(from, add).collect()
    };
    rig.tier = Tier::BestEffort;
    // These keep the chain on disk for a while.
    rig.products(1, 1000);
    let recorded = extend(&mut rig, term, 1000);
    rig.commit();
    rig.finalize();
    rig.record(BatchId::new(1, Tier::BestEffort), B256::ZERO);
    rig.tier = Tier::Covered;
    let tip = extend(&mut rig, recorded[999], 1000)[999];
    rig.commit();

    // One program, so that only its first operand is to be copied.
    let repeats = recorded[499..999].iter().map(|&sum| Operation::Add(sum, term)).collect();
    rig.run(1, repeats, [ProgramId { block: 1, index: 2000 + 499 }].into());
    rig.request(tip);
    rig.commit();
    rig.revert();
    rig.drain();
    assert!(rig.has(tip));
}

#[test]
fn a_sponsor_that_requests_every_link_of_its_chain_does_not_keep_anothers_sum_serial() {
    let mut rig = Rig::new(32);
    request_every_link(&mut rig, 2, 5000);
    let links = awaited_chain(&mut rig);
    // The first sponsor has used up this block's search.
    rig.commit();
    let took_s = rig.work_until(|rig| rig.has(links[5000]));
    assert!(took_s < 8.0, "the sum took {took_s} s");
}
