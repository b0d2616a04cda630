//! Payslips whose votes only a few key nodes say that they lack.

use veilpay_protocol::{Handle, Operation};

use crate::rig::Rig;

/// Each takes 30 ms.
fn marked(rig: &mut Rig, sponsor: u8, count: usize) -> Vec<Handle> {
    let all = rig.products(sponsor, count as _);
    all.iter().for_each(|&handle| rig.mark(handle));
    rig.commit();
    all
}

#[test]
fn thousands_do_not_hold_up_a_new_payslip_and_still_take_every_spare_slot() {
    let mut rig = Rig::new(8);
    let statements = rig.products(3, 4_000);
    statements.iter().for_each(|&handle| rig.request(handle));
    let served = marked(&mut rig, 1, 4_000);
    rig.engine.demand_for_stragglers(&served);
    let new = marked(&mut rig, 1, 1);
    rig.engine.demand(&new);
    let new_s = rig.work_until(|rig| rig.has(new[0]));
    let rest_s = rig.work_until(|rig| served.iter().rev().all(|&handle| rig.has(handle)));
    assert!(new_s < 0.5 && rest_s < 15.5, "the new one took {new_s} s, and the rest {rest_s}");
}

#[test]
fn one_has_its_place_again_once_readers_want_it_or_what_is_built_on_it() {
    for is_built_on in [false, true] {
        let mut rig = Rig::new(8);
        let served = marked(&mut rig, 1, 4_000);
        let mut wanted = served[0];
        rig.engine.demand_for_stragglers(&Vec::from_iter(served.into_iter().rev()));
        if is_built_on {
            wanted = rig.emit(1, Operation::Neg(wanted));
            rig.mark(wanted);
            rig.commit();
        }
        rig.engine.demand(&[wanted]);
        let took_s = rig.work_until(|rig| rig.has(wanted));
        assert!(took_s < 0.5, "it took {took_s} s");
    }
}
