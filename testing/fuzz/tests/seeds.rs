//! Keeps the targets working between runs of the fuzzer.

#[test]
fn every_seed_is_accepted_and_no_target_minds_damage_to_one() {
    for seed in veilpay_fuzz::seeds() {
        assert!(veilpay_fuzz::run(&seed), "{seed:02x?}");
        for place in (1..seed.len()).step_by(seed.len() / 24 + 1) {
            let mut damaged = seed.clone();
            damaged[place] ^= 1 << (place % 8);
            veilpay_fuzz::run(&damaged);
            veilpay_fuzz::run(&seed[..place]);
        }
    }
}
