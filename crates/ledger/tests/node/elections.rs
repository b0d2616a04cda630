//! Replicas that can agree on a working leader do, and then rest.

use std::time::Duration;

use alloy_primitives::U64;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::*;
use crate::network::*;
use crate::witness::Witness;

#[cfg(target_os = "linux")]
#[tokio::test]
async fn idle_replicas_leave_the_processor_alone() {
    let mut network = Network::new().await;
    network.stop_the_clock().await;
    // User and system time, in hundredths of a second.
    let used = |process: &Option<Process>| {
        let stat =
            std::fs::read_to_string(format!("/proc/{}/stat", process.as_ref().unwrap().0.id())).unwrap();
        let fields = stat.rsplit_once(") ").unwrap().1.split(' ');
        fields.skip(11).take(2).map(|field| field.parse::<u64>().unwrap()).sum::<u64>()
    };
    let before = network.processes.each_ref().map(used);
    sleep(A_WHILE).await;
    for (process, before) in network.processes.iter().zip(before) {
        let busy = Duration::from_millis(10 * (used(process) - before));
        assert!(busy < A_WHILE / 10, "an idle replica worked for {busy:?} of {A_WHILE:?}");
    }
}
