//! What gateways and key nodes both know about a read: the block that allows it, its class, and who is charged.
//!
//! Both keep a [`LedgerIndex`] of the blocks that they follow, and ask it the same questions. Nothing here does IO.

mod flow;
mod generations;
mod grants;
mod index;
mod node_set;
mod roots;

pub use flow::Flow;
pub use generations::Generations;
pub use grants::GrantKeys;
pub use index::{Allowed, LedgerIndex, Marks};
pub use node_set::NodeSet;
pub use roots::Roots;
