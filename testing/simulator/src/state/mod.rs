//! What each party holds. The world owns all of it, and the module of the same name beside the world acts on it.

pub mod bad_gateway;
pub mod catch_up;
pub mod gateway;
pub mod key_node;
pub mod operator;
pub mod readers;
pub mod session;
pub mod view;

/// Readers ask the first first, and hedge with the second.
pub const GATEWAYS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node {
    Operator(usize),
    Key(usize),
    Gateway(usize),
}
