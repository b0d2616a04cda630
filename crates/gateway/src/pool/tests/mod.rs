mod direct;
mod hedging;
mod ledger;
mod serving;
mod shares;
mod world;

use veilpay_protocol::Via;
use veilpay_protocol::gateway::{DecryptCall, ProblemKind, Stage};
use veilpay_protocol::wire::ShareState;
use veilpay_protocol::{Address, Grantor};

use super::*;
use world::*;
