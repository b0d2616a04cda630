//! A node ends by itself only where a person is needed. After an error that may pass, it starts again.

use std::{env, io, thread, time::Duration};

use anyhow::{Context, Result};
use rustix::io::Errno;
use veilpay_node::{
    Alarm, CancellationToken,
    process::{keep_stop_signals_pending, start_again_with},
};

use crate::exit::Exit;

const PAUSE: Duration = Duration::from_secs(5);
const STEPS_OF_A_PAUSE: u32 = 100;
/// With their pauses, they outlast a closed connection's hold on a port. What holds it for longer is a wrong setting.
const MOST_TRIES_AT_A_PORT: u32 = 14;
const FAILED_TRIES_AT_THE_PORT: &str = "VEILPAY_FAILED_TRIES_AT_THE_PORT";

/// Runs a `node`, which must end when its token is cancelled. It may start itself again too.
pub fn keep_running(node: impl FnOnce(CancellationToken) -> Result<()>) -> Result<()> {
    let stop = keep_stop_signals_pending()?;
    if stop.is_cancelled() {
        return Ok(());
    }
    let error = match node(stop.clone()) {
        Err(error) if is_of_the_machine(&error) => error,
        ended => return ended,
    };
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    let tries = match causes.any(|it| matches!(it.kind(), io::ErrorKind::AddrInUse)) {
        true => 1 + env::var(FAILED_TRIES_AT_THE_PORT).map_or(0, |it| it.parse().unwrap_or(0)),
        false => 0,
    };
    if tries >= MOST_TRIES_AT_A_PORT {
        return Err(Exit::BadInput.because(error));
    }
    if stop.is_cancelled() {
        return Err(Exit::Failed.because(error));
    }
    tracing::error!("starting again in {PAUSE:?}: {error:#}");
    for _ in 0..STEPS_OF_A_PAUSE {
        if stop.is_cancelled() {
            return Ok(());
        }
        thread::sleep(PAUSE / STEPS_OF_A_PAUSE);
    }
    Err(start_again_with(&[(FAILED_TRIES_AT_THE_PORT, &tries.to_string())])).context("cannot start again")
}

/// A disk that fails or is full may recover, and so may a shortage, even if the error came while the configuration was
/// read.
pub fn is_of_the_machine(error: &anyhow::Error) -> bool {
    let of_a_wrong_setting = [
        Errno::NOENT,
        Errno::ACCESS,
        Errno::PERM,
        Errno::NOTDIR,
        Errno::ISDIR,
        Errno::EXIST,
        Errno::LOOP,
        Errno::NAMETOOLONG,
        Errno::INVAL,
    ];
    let errno = error.chain().find_map(|cause| Errno::from_io_error(cause.downcast_ref()?));
    let may_pass = errno.is_some_and(|errno| !of_a_wrong_setting.contains(&errno));
    (may_pass || veilpay_ledger::is_out_of_room(error.as_ref())) && !error.is::<Alarm>()
}
