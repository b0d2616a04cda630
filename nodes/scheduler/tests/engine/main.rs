//! The engine's behaviour. Times are those of a virtual clock.

mod adoption;
mod best_effort;
mod history;
mod hostile;
mod order;
mod random;
mod recording;
mod reorganizations;
mod rig;
mod rushes;
mod shortcuts;
mod statements;
mod stragglers;
mod subscriptions;
mod tables;
mod tangles;
mod tasks;
