//! The truth to some peers, lies to others.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;

/// Calls are anonymous, but a peer keeps to one connection. The path counts too, so that some peers get a
/// true vote and then false bytes from the very operator that vouched for them.
pub fn deceives(caller: SocketAddr, path: &str) -> bool {
    let mut hasher = DefaultHasher::new();
    (caller, path).hash(&mut hasher);
    hasher.finish().is_multiple_of(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callers_are_split_even_though_linux_gives_them_all_even_ports() {
        let callers = (40_000..40_200).step_by(2).map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let deceived = callers.filter(|&caller| deceives(caller, "/v1/votes")).count();
        assert!((25..75).contains(&deceived), "{deceived} of 100");
    }
}
