//! What gateways and key nodes both know about a read: the block that allows it, its class, and who is charged.
//!
//! Both keep a [`LedgerIndex`] of the blocks that they follow, and ask it the same questions. Only [`access`] does IO.

mod access;
mod flow;
mod generations;
mod grants;
mod index;
mod memo;
mod node_set;
mod roots;
mod sessions;
mod tables;

pub use access::{KEPT_TABLES_BYTES, access};
pub use flow::Flow;
pub use generations::Generations;
pub use grants::{GrantKeys, Question};
pub use index::{Allowed, Granted, LedgerIndex, Marks};
pub use memo::Memo;
pub use node_set::NodeSet;
pub use roots::Roots;
pub use sessions::{REMEMBERED_SESSIONS, Sessions};
