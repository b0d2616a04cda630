//! The people who read, and what they have been granted.

use rand::Rng;
use veilpay_protocol::{Handle, Identity};

use crate::state::session::Read;

pub const PEOPLE: usize = 3;

pub struct Readers {
    pub reads: Vec<Read>,
    pub people: Vec<Identity>,
    /// What each person has been sent, on any fork or none: lists for ever, and single handles for a while.
    pub lists: Vec<Vec<Vec<Handle>>>,
    pub loans: Vec<Vec<Handle>>,
}

impl Readers {
    pub fn new(rng: &mut (impl Rng + rand::CryptoRng)) -> Self {
        Self {
            reads: Vec::new(),
            people: (0..PEOPLE).map(|_| Identity::generate(rng)).collect(),
            lists: vec![Vec::new(); PEOPLE],
            loans: vec![Vec::new(); PEOPLE],
        }
    }
}
