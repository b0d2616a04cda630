//! The checker, on an honest history and on doctored copies of it.

mod doctored;
mod full_size;
mod stored;
mod story;
