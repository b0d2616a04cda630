//! The contracts that the load runs on: each firm's payroll, and one workbench for all the rest.

use alloy_primitives::{Address, B256, Bytes, Log, hex};
use alloy_sol_types::{SolCall, SolEvent, SolValue};
use veilpay_chain::Tx;
use veilpay_payroll::network_of;
use veilpay_payroll_client::{
    Backing, Founding, Step,
    abi::{self, Contract, Period},
};
use veilpay_protocol::{
    Handle, Identity, Network,
    table::{FOOTER, Table},
};

use crate::{
    model::{Entry, NET, Payslip},
    population::{Population, Rates},
};

const FIRST_YEAR: u16 = 2027;
/// Its first of January.
const FIRST_DAY: u16 = 20_819;

// Limits, with room to spare. An estimate cannot see what is still on its way, and would turn a cheat away early.
const CREATION_GAS: u64 = 3_000_000;
const CALL_GAS: u64 = 1_000_000;
/// Enough to check a byte of the key nodes' signatures, of which there may be any number.
const GAS_PER_BYTE: u64 = 120;

// The steps of a regular batch, as in `Recipe.sol`.
const PAYSLIP_STEPS: [u8; 15] = [2, 3, 4, 5, 6, 11, 12, 13, 14, 15, 16, 17, 18, 19, 0];
/// It and all later steps are no payment's own. They carry the proof's verdict into the books, and check a funding.
const FIRST_CHECKING_STEP: u8 = 27;

alloy_sol_types::sol!(Workbench, "../../contracts/artifacts/Workbench.abi.json");

pub struct Apps {
    pub workbench: Address,
    pub token: Option<Address>,
    /// By firm.
    pub payrolls: Vec<Address>,
}

pub fn deploy_workbench(decryption: Address) -> Tx {
    let code = hex::decode(include_str!("../../../contracts/artifacts/Workbench.bin"));
    Tx::create([code.expect("the artifact is hex"), decryption.abi_encode()].concat())
}

/// A firm whose employer is also its reader, in a tax year that lasts for all of its `runs`.
pub fn found(
    on: &Network,
    employer: Address,
    rates: Rates,
    runs: usize,
    backing: Option<Backing>,
    salt: B256,
) -> (Address, Tx) {
    let [federal, state, social, retirement] = rates;
    let founding = Founding {
        rates: abi::Rates { federal, state, social, retirement },
        year: FIRST_YEAR + (runs / 365) as u16,
        reader: employer,
        predecessor: None,
        backing,
        reference: salt.to_string(),
    };
    let (firm, creation) = founding.creation(&network_of(on), employer);
    (firm, Tx::raw(on.contracts.app_registry, creation).gas(CREATION_GAS))
}

/// The deposit of a firm that only keeps books, and then the hiring of all its staff, under one approval.
pub fn staff(
    on: &Network,
    employer: &Identity,
    firm: Address,
    deposit: Option<Bytes>,
    hires: Vec<abi::Staffing::Terms>,
) -> Vec<Tx> {
    let deposit =
        deposit.map(|cents| Step { gas: Some(CALL_GAS), ..Step::deposit(B256::ZERO, cents, false) });
    let hires = hires.chunks(Step::HIRES).map(|some| Step::hire(some.to_vec()));
    veilpay_payroll::approve(on, employer, firm, 0, &Vec::from_iter(deposit.into_iter().chain(hires)))
}

/// Batches of pay under one approval, in a firm that has hired `staff` workers and changed nothing else.
pub fn approve(on: &Network, employer: &Identity, firm: Address, staff: usize, batches: &[Step]) -> Vec<Tx> {
    veilpay_payroll::approve(on, employer, firm, staff.div_ceil(Step::HIRES) as u64, batches)
}

/// Each run of the schedule pays for one day.
pub fn period(run: usize) -> Period {
    let day = FIRST_DAY + run as u16;
    Period { first: day, last: day, offCycle: B256::ZERO }
}

/// Regular payments. The `inputs` are for [`bindings::batch`](veilpay_payroll_client::bindings::batch).
pub fn batch(run: usize, accounts: Vec<Address>, inputs: Bytes) -> abi::Batch {
    abi::Batch::regular(period(run), run as u32 + 1, accounts, inputs)
}

/// Whether an operation of a batch's table is beside the 27 of each payment.
pub fn is_checking(result: Handle) -> bool {
    result.row() == Some(FOOTER) && result.step() >= Some(FIRST_CHECKING_STEP)
}

/// A call of a firm that needs no approval.
pub fn call(firm: Address, call: &impl SolCall) -> Tx {
    raw_call(firm, call.abi_encode().into())
}

pub fn raw_call(firm: Address, data: Bytes) -> Tx {
    let gas = CALL_GAS + GAS_PER_BYTE * data.len() as u64;
    Tx::raw(firm, data).gas(gas).known_widths().pipelined()
}

pub fn event<E: SolEvent>(log: &Log) -> Option<E> {
    (log.topics().first() == Some(&E::SIGNATURE_HASH)).then(|| E::decode_log_data(&log.data).ok())?
}

/// The schedule's number for a batch's run, by the first day in its label. The contract numbers runs as they reach it,
/// which a reorganization can change.
fn run_of(table: &Table) -> usize {
    let label = table.header().label;
    u16::from_be_bytes([label[5], label[6]]).wrapping_sub(FIRST_DAY).into()
}

/// What a log of this firm's payroll means for the model. `table` is the latest that any firm has run.
pub fn payroll_entry(
    population: &Population,
    firm: usize,
    log: &Log,
    table: Option<&Table>,
) -> Option<Entry> {
    if let Some(Contract::Posted { account, net, .. }) = event(log) {
        let (table, net) = (table?, Handle(net));
        let handles =
            Vec::from_iter(PAYSLIP_STEPS.into_iter().filter_map(|step| table.handle(net.row()?, step)));
        let payslip = Payslip(handles.try_into().ok()?);
        // Any other stays unpaid in the model, which is a finding.
        let worker = population.worker_at(account).filter(|_| payslip.0[NET] == net)?;
        Some(Entry::Paid { worker, run: run_of(table), payslip: Box::new(payslip) })
    } else if let Some(Contract::Booked { payments, books, .. }) = event(log) {
        let [totals @ .., treasury] = <[B256; 7]>::try_from(books).ok()?.map(Handle);
        let (run, payments) = (run_of(table?), payments as usize);
        Some(Entry::Booked { firm, run, payments, totals: Box::new(totals), treasury })
    } else if let Some(Contract::AdvanceSettled { account, draw, .. }) = event(log) {
        Some(Entry::AdvanceSettled { worker: population.worker_at(account)?, draw: Handle(draw) })
    } else {
        let treasury = (event(log).map(|Contract::Funded { treasury, .. }| treasury))
            .or_else(|| event(log).map(|Contract::Deposited { treasury, .. }| treasury))
            .or_else(|| event(log).map(|Contract::DepositsTaken { treasury }| treasury))?;
        Some(Entry::Funded { firm, treasury: Handle(treasury) })
    }
}

/// The list in which the payroll granted an entry's amounts.
pub fn granted_list(entry: &Entry) -> Option<Vec<Handle>> {
    match entry {
        Entry::Paid { payslip, .. } => Some(payslip.0.to_vec()),
        Entry::Booked { totals, treasury, .. } => Some([&totals[..], &[*treasury]].concat()),
        Entry::Funded { .. } | Entry::AdvanceSettled { .. } => None,
    }
}
