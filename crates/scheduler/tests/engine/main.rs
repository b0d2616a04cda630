//! The engine's behaviour. Times are those of a virtual clock.

mod order;
mod reorganizations;
mod rig;
mod shortcuts;
