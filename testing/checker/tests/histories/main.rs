//! The checker, on an honest history and on doctored copies of it.

mod direct;
mod doctored;
mod full_size;
mod sampled;
mod stored;
mod story;
mod tables;
