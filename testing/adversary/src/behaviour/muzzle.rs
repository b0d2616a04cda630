//! Keeps a hostile operator from helping by the back door.
//!
//! The node behind a lying or withholding front is honest, and would go on submitting true checkpoints with
//! its own signature on them. Misspelling the method's name as it passes makes the ledger refuse those calls,
//! and leaves every length and all its reading of the ledger intact.

const METHOD: &[u8] = b"eth_sendRawTransaction";

/// Scans one connection, on which the name may be split between reads.
#[derive(Default)]
pub struct Muzzle {
    matched: usize,
}

impl Muzzle {
    pub fn apply(&mut self, bytes: &mut [u8]) {
        for byte in bytes {
            self.matched = if *byte == METHOD[self.matched] {
                self.matched + 1
            } else {
                usize::from(*byte == METHOD[0])
            };
            if self.matched == METHOD.len() {
                *byte = b'_';
                self.matched = 0;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_transactions_are_spoiled_wherever_the_reads_end() {
        let sent = br#"[{"method":"eth_call"},{"method":"eth_sendRawTransaction"}]"#;
        for split in 0..sent.len() {
            let (mut bytes, mut muzzle) = (*sent, Muzzle::default());
            muzzle.apply(&mut bytes[..split]);
            muzzle.apply(&mut bytes[split..]);
            assert_eq!(&bytes, br#"[{"method":"eth_call"},{"method":"eth_sendRawTransactio_"}]"#);
        }
    }
}
