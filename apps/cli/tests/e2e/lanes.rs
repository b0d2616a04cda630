//! Nodes that compute on lanes, and nodes that do not, are one network.

use std::os::unix::fs::PermissionsExt;

use veilpay_localnet::Options;
use veilpay_protocol::Operation::{Add, Constant, Fold, Input, Mul, Neg, Sub};

use crate::support::{calculator::Calculator, network::TestNet};

#[tokio::test(flavor = "multi_thread")]
async fn committees_that_mix_both_kinds_of_arithmetic_agree_on_every_value() {
    mixed_committees_agree("1").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_do_committees_whose_lanes_are_those_of_avx2() {
    mixed_committees_agree("avx2").await;
}

/// Two of each four are on these lanes, so every quorum of three has both kinds. Without AVX2, none is.
async fn mixed_committees_agree(lanes: &str) {
    let (dir, options) = (tempfile::tempdir().unwrap(), Options::small());
    let binary = dir.path().join("veilpay");
    let choose =
        format!(r#"case "$*" in *-0[02]/*) export VEILPAY_LANES={lanes};; *) export VEILPAY_LANES=0;; esac"#);
    std::fs::write(&binary, format!("#!/bin/sh\n{choose}\nexec {:?} \"$@\"\n", options.binary)).unwrap();
    std::fs::set_permissions(&binary, PermissionsExt::from_mode(0o755)).unwrap();
    let net = TestNet::start(Options { binary, ..options }).await;
    let calculator = Calculator::deploy(&net).await;

    let Input(input) = calculator.encrypt(70_000, 4).await else { panic!("not an input") };
    let mut damaged = input.bytes.to_vec();
    damaged[500] ^= 1;
    let inputs = [Input(input), calculator.retagged(4, &damaged), Constant(65_537)];
    let steps = [&inputs[..], &[Mul(0, 2_200), Sub(2, 3), Add(4, 1), Neg(5), Fold(0), Sub(0, 0)]].concat();
    let (_, handles) = calculator.run(&steps).await.unwrap();

    let rest = 65_537 - 154_000_000;
    assert_eq!(
        calculator.read(&handles).await,
        [70_000, 0, 65_537, 154_000_000, rest, rest, -rest, 70_000, 0]
    );
    assert!(calculator.client.lying_key_nodes().is_empty());
}
