//! `veilpay payroll revoke`, which must not let a mistyped address pass for a revocation.

use anyhow::Result;
use veilpay_protocol::Address;

use crate::exit::Exit;

/// What to tell an employer whose revocation found no grant. `readers` are those who may still read.
pub fn nothing_revoked(reader: Address, readers: Result<Vec<Address>>) -> Result<String> {
    // It may be a repeat, or meant for a grant that is held up, so this alone is no failure.
    let nothing = format!(
        "Nothing was taken back: {reader} held no grant as an auditor or a tax authority, and any that was on its \
         way is void."
    );
    let readers = match readers {
        Ok(readers) => readers,
        Err(error) => return Ok(format!("{nothing} Who may still read could not be listed: {error}")),
    };
    if let Some(meant) = readers.iter().find(|&&other| is_slip_of(reader, other)) {
        let reason = format!(
            "nothing was taken back: {reader} held no grant. Did you mean {meant}, which may still read?"
        );
        return Err(Exit::Failed.because(reason));
    }
    Ok(readers.iter().fold(nothing, |told, other| format!("{told}\n{other} may still read.")))
}

/// Unrelated addresses all but never have half of their bytes in common.
fn is_slip_of(typed: Address, meant: Address) -> bool {
    typed.iter().zip(meant.iter()).filter(|(a, b)| a == b).count() >= Address::len_bytes() / 2
}
