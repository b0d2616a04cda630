//! The Payroll contract itself: its calls and events, and transactions with their gas already set.
//!
//! Gas comes from formulas, not from estimates, because an estimate runs the whole batch a second time and
//! cannot see transactions that are still on their way.

use std::sync::LazyLock;

use alloy_primitives::{Address, B256, Bytes, Log, hex};
use alloy_sol_types::{SolConstructor, SolEvent};
use veilpay_chain::{MAX_TX_GAS, Tx};
use veilpay_client::{AppCode, Work};
use veilpay_protocol::{Contracts, Handle};

use crate::{Cents, Micros, Rate};

#[allow(clippy::too_many_arguments)]
mod generated {
    alloy_sol_types::sol!(
        #[sol(all_derives)]
        Payroll,
        "../../contracts/artifacts/Payroll.abi.json"
    );
}

pub(crate) use generated::Covers;
pub use generated::{
    PayRuns::{PayFile, Payslip, Rates, Run, Start},
    Payroll,
    Staff::{Amounts, Hire, Member, Worker as WorkerRecord},
};

pub use veilpay_payroll_rules::AMOUNT_LIMBS;

/// The width of a deposit.
pub const FUNDING_LIMBS: u8 = 6;
/// The most workers that one transaction hires or pays.
pub const MAX_BATCH: usize = 200;
/// The most that fit Ethereum's cap on a transaction's gas.
pub const DEFAULT_BATCH: usize = batch_within(MAX_TX_GAS);
const _: () = assert!(SMALL_CALL_GAS + GAS_PER_HIRE * DEFAULT_BATCH as u64 <= MAX_TX_GAS);
/// How far a new run's number may be above the latest.
pub const MAX_RUN_STEP: u32 = 100_000_000;

/// What one payment takes from the firm's quota.
pub const PAYMENT: Work = Work { adds: 21, muls: 5, inputs: 1 };
/// A salary or a credit limit.
pub const TERM: Work = Work { adds: 0, muls: 0, inputs: 1 };
/// Asking for an advance.
pub const ADVANCE_REQUEST: Work = Work { adds: 2, muls: 1, inputs: 2 };
/// Settling an advance.
pub const ADVANCE_SETTLEMENT: Work = Work { adds: 2, muls: 1, inputs: 0 };
/// A claim that the present salary covers a limit.
pub const COVER: Work = Work { adds: 7, muls: 5, inputs: 3 };

// Measured in contracts/test/Gas.t.sol, and rounded up.
const DEPLOY_GAS: u64 = 1_400_000;
const GAS_PER_CODE_BYTE: u64 = 245;
const BATCH_GAS: u64 = 700_000;
const GAS_PER_HIRE: u64 = 600_000;
/// The dearest payment takes about 600,000 in a batch of the default size, and a little more in the largest.
const GAS_PER_PAYMENT: u64 = 695_000;
pub(crate) const SMALL_CALL_GAS: u64 = 600_000;
/// A signature of 65 bytes takes 7,600.
const GAS_PER_SIGNATURE_BYTE: u64 = 130;
/// Added to an estimate, since an advance may settle first. A dismissal or a new limit then runs more programs.
pub(crate) const SPARE_GAS: u64 = 500_000;

/// The code of every genuine payroll.
pub static CODE: LazyLock<AppCode> = LazyLock::new(|| {
    let code = include_str!("../../../contracts/artifacts/Payroll.bin");
    AppCode::new(hex::decode(code).expect("the artifact is hex"))
});

/// A firm's address, and the transaction with which `employer` creates it. Sending that again changes nothing,
/// so a second firm with the same rates and year needs another `salt`.
pub fn deploy(on: &Contracts, employer: Address, rates: Rates, year: u16, salt: B256) -> (Address, Tx) {
    let arguments = Payroll::constructorCall { decryption: on.decryption, rates_: rates, year_: year };
    let (address, tx) = CODE.create(on, employer, arguments.abi_encode(), salt);
    (address, tx.gas(DEPLOY_GAS + GAS_PER_CODE_BYTE * CODE.bytes().len() as u64))
}

/// A deposit, which counts once for each idempotency `key`.
pub fn fund(payroll: Address, key: B256, cents: Bytes) -> Tx {
    Tx::call(payroll, &Payroll::fundCall { idempotencyKey: key, cents }).gas(SMALL_CALL_GAS).known_widths()
}

/// Reverts if the rates leave less of a pay than `net_rate`, at which the limits were checked.
pub fn hire(payroll: Address, net_rate: u16, hires: Vec<Hire>) -> Tx {
    rehire(payroll, net_rate, 0, hires)
}

/// Like [`hire`], and takes back dismissed workers whose salary was last set in block `up_to` or before.
pub fn rehire(payroll: Address, net_rate: u16, up_to: u64, hires: Vec<Hire>) -> Tx {
    let gas = SMALL_CALL_GAS + GAS_PER_HIRE * hires.len() as u64;
    Tx::call(payroll, &Payroll::hireCall { checkedNetRate: net_rate, rehireUpTo: up_to, hires })
        .gas(gas)
        .known_widths()
}

/// Pays each worker its salary and this encrypted bonus.
pub fn pay(payroll: Address, run: u32, payments: impl IntoIterator<Item = (Address, Bytes)>) -> Tx {
    let (workers, bonuses): (Vec<_>, Vec<_>) = payments.into_iter().unzip();
    let gas = pay_gas(workers.len());
    Tx::call(payroll, &Payroll::payCall { run, workers, bonuses }).gas(gas).known_widths()
}

/// Like [`pay`], in a run that only batches of `file` can go on with.
pub fn pay_from_file(
    payroll: Address,
    run: u32,
    file: PayFile,
    start: Start,
    payments: impl IntoIterator<Item = (Address, Bytes)>,
) -> Tx {
    let (workers, bonuses): (Vec<_>, Vec<_>) = payments.into_iter().unzip();
    let gas = pay_gas(workers.len());
    Tx::call(payroll, &Payroll::payFromFileCall { run, file, start, workers, bonuses })
        .gas(gas)
        .known_widths()
}

/// How many payments, or hires, fit into a transaction of so much gas.
pub const fn batch_within(gas: u64) -> usize {
    (gas.saturating_sub(BATCH_GAS) / GAS_PER_PAYMENT) as usize
}

fn pay_gas(workers: usize) -> u64 {
    BATCH_GAS + GAS_PER_PAYMENT * workers as u64
}

/// `credit` is what `creditOf` returned for the headroom that was split into `draw` and `remainder`.
pub fn request_advance(
    payroll: Address,
    key: B256,
    credit: &Payroll::creditOfReturn,
    draw: Bytes,
    remainder: Bytes,
) -> Tx {
    let Payroll::creditOfReturn { creditVersion, headroom } = *credit;
    Tx::call(
        payroll,
        &Payroll::requestAdvanceCall { idempotencyKey: key, creditVersion, headroom, draw, remainder },
    )
    .gas(SMALL_CALL_GAS)
    .known_widths()
}

/// Settles an advance, with the key nodes' word that its `check` is zero.
pub fn settle_advance(payroll: Address, check: Handle, signatures: Bytes) -> Tx {
    let gas = attested_gas(&signatures);
    Tx::call(payroll, &Payroll::settleAdvanceCall { check: check.0, signatures }).gas(gas)
}

/// Confirms what a pay covers, with the key nodes' word that its `check` is zero.
pub fn confirm_cover(payroll: Address, check: Handle, signatures: Bytes) -> Tx {
    let gas = attested_gas(&signatures);
    Tx::call(payroll, &Payroll::confirmCoverCall { check: check.0, signatures }).gas(gas)
}

/// The key committee may have any size.
fn attested_gas(signatures: &Bytes) -> u64 {
    SMALL_CALL_GAS + GAS_PER_SIGNATURE_BYTE * signatures.len() as u64
}

/// The events of one kind that `payroll` emitted among `logs`.
pub fn events<'a, E: SolEvent>(
    payroll: Address,
    logs: impl IntoIterator<Item = &'a Log>,
) -> impl Iterator<Item = E> {
    logs.into_iter()
        .filter(move |log| log.address == payroll && log.topics().first() == Some(&E::SIGNATURE_HASH))
        .filter_map(|log| E::decode_log_data(&log.data).ok())
}

impl Amounts {
    /// Gross, federal, state, social, retirement and net.
    pub fn handles(&self) -> [Handle; 6] {
        [self.gross, self.federal, self.state, self.social, self.retirement, self.net].map(Handle)
    }
}

impl Rates {
    /// What they leave of a pay, in basis points.
    pub fn net(&self) -> u16 {
        [self.federal, self.state, self.social, self.retirement]
            .into_iter()
            .fold(Rate::WHOLE.0, u16::saturating_sub)
    }

    /// What these rates leave of `pay`.
    pub fn net_of(&self, pay: Cents) -> Micros {
        Micros(i128::from(pay.0) * i128::from(self.net()))
    }
}

impl Run {
    /// How many workers of its file it has not paid.
    pub fn unpaid(&self) -> u32 {
        self.size.saturating_sub(self.workersPaid)
    }

    /// The first run of the period that this one, whose number is `run`, pays for.
    pub fn period(&self, run: u32) -> u32 {
        if self.period == 0 { run } else { self.period }
    }

    /// No other run can be paid while one is.
    pub fn is_unfinished(&self) -> bool {
        self.unpaid() != 0 && !self.isAbandoned
    }

    /// The six totals, then the treasury: the list that the employer was granted.
    pub fn handles(&self) -> [Handle; 7] {
        let totals = self.totals.handles();
        std::array::from_fn(|index| totals.get(index).copied().unwrap_or(Handle(self.treasury)))
    }
}

impl Payslip {
    /// The six amounts, the balance, the same six for the year, and the year's bonuses: the list that the worker
    /// was granted.
    pub fn handles(&self) -> [Handle; 14] {
        let (balance, bonuses) = ([Handle(self.balance)], [Handle(self.bonusToDate)]);
        let all = [&self.amounts.handles()[..], &balance, &self.yearToDate.handles(), &bonuses].concat();
        std::array::from_fn(|index| all[index])
    }
}
