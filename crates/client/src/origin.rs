//! Where a verified application came from.

use alloy_primitives::Address;

/// A contract that this network's registry created from known code. Only [`verify_app`](crate::Client::verify_app)
/// gives one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct App {
    pub(crate) address: Address,
    pub(crate) creator: Address,
    pub(crate) registry: Address,
}

impl App {
    /// Where it is.
    pub fn address(&self) -> Address {
        self.address
    }

    /// The registry that created it. An upgraded network has two.
    pub fn registry(&self) -> Address {
        self.registry
    }

    /// Who chose the constructor's arguments. Anyone can create a genuine application.
    pub fn creator(&self) -> Address {
        self.creator
    }
}
