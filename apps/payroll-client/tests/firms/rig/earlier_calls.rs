//! Today's payments and fundings, as the programs of earlier releases sent them to their code. That leaves its data.

use std::array;

use alloy_primitives::{Address, B256, Bytes, aliases::U24, keccak256};
use alloy_sol_types::{SolCall, SolInterface, sol};
use veilpay_payroll_client::{
    Approval, Plaintext, Step,
    abi::{
        self,
        Contract::{self, ContractCalls as Call},
    },
    bindings,
};
use veilpay_protocol::Handle;

use super::{World, plain};

sol! {
    struct Period { uint16 first; uint16 last; bytes32 offCycle; }
    struct Payment { address account; bytes[] inputs; bytes32[] sums; bytes note; }
    struct Witness { bytes value; bytes[] carries; }
    struct Run {
        uint16[4] rates; uint16 year; uint16 first; uint16 last; bool isItemised; uint32 label; uint32 payments;
        uint40 bookedAt; bytes32 offCycle; bytes32[10] books;
    }

    function pay(Period period, bool isItemised, uint32 label, Payment[] payments);
    function payHeld(Period period, bool isItemised, uint32 label, Payment[] payments);
    function reverse(uint16 index, Payment payment);
    function requestFunding(bytes32 basis, Witness[] witnesses);
    function runOf(uint24 number) returns (Run);
}

/// Where an itemised run's books have each payee's line.
const PAYEE_LINES: [usize; 6] = [1, 2, 3, 4, 7, 8];

/// `None` for a call that has not changed.
pub fn translate(world: &World, firm: Address, data: &Bytes) -> Option<Bytes> {
    let data = match Call::abi_decode(data).ok()? {
        Call::execute(it) => return approve_anew(world, firm, it),
        Call::pay(it) => pay(world, firm, it.batch),
        Call::payAndRequestFunding(it) => pay(world, firm, it.batch),
        Call::reverse(Contract::reverseCall { index, payment: abi::Payment { account, inputs, note } }) => {
            reverseCall { index, payment: Payment { account, inputs, sums: Vec::new(), note } }.abi_encode()
        }
        Call::requestFunding(it) => request(world, firm, it),
        _ => return None,
    };
    Some(data.into())
}

fn approve_anew(world: &World, firm: Address, step: Contract::executeCall) -> Option<Bytes> {
    let earlier = Vec::from_iter(step.step.calls.iter().map(|it| translate(world, firm, it)));
    earlier.iter().flatten().next()?;
    let calls =
        earlier.into_iter().zip(step.step.calls).map(|(earlier, call)| earlier.unwrap_or(call)).collect();
    let (steps, summary) = ([Step { calls, gas: None }], world.view(firm, Contract::summaryCall {}));
    let approval = Approval::new(&steps, summary.termsVersion, step.approval.expiresAt);
    let digest = approval.message(&world.network(), firm).digest;
    let signatures =
        [summary.officers.employer, summary.officers.approver].map(|it| world.signature_of(it, digest));
    approval.transactions(signatures).next().map(|(data, _)| data)
}

fn pay(world: &World, firm: Address, batch: abi::Batch) -> Vec<u8> {
    let (values, each) = (plain::values_in(&batch.inputs), if batch.isItemised { 9 } else { 1 });
    let payment = |(row, (&account, values)): (usize, (&Address, &[_]))| {
        let sender = bindings::pay(&batch.period, account);
        let mut inputs = inputs(world, firm, sender, &batch.inputs, values.to_vec());
        batch.nets.get(row).filter(|it| !it.is_empty()).inspect(|&net| inputs[0] = net.clone());
        Payment { account, inputs, sums: Vec::new(), note: batch.notes.get(row).cloned().unwrap_or_default() }
    };
    let payments = batch.accounts.iter().zip(values.chunks(each)).enumerate().map(payment).collect();
    let abi::Batch { period: abi::Period { first, last, offCycle }, isItemised, label, .. } = batch;
    let period = Period { first, last, offCycle };
    match batch.isHeld {
        true => payHeldCall { period, isItemised, label, payments }.abi_encode(),
        false => payCall { period, isItemised, label, payments }.abi_encode(),
    }
}

/// Each witness came with the carries of its difference from the sum that it showed.
fn request(world: &World, firm: Address, call: Contract::requestFundingCall) -> Vec<u8> {
    assert!(!call.isInParts && call.linesApart == 0, "a funding of earlier code has no parts here");
    let summary = world.view(firm, Contract::summaryCall {});
    let due = (summary.fundedRuns.to::<u32>() + 1..=summary.runs.to()).filter(|_| !summary.token.is_zero());
    let due = due.map(|it| world.view(firm, runOfCall { number: U24::from(it) }));
    let due = Vec::from_iter(due.filter(|it| it.payments != 0));
    let total = |is_itemised: bool, line: usize| {
        Vec::from_iter(due.iter().filter(|it| it.isItemised == is_itemised).map(|it| (1, it.books[line])))
    };
    let free = vec![(1, summary.treasury), (-1, summary.reserved)];
    let sums = [free, total(false, 0)].into_iter().chain(PAYEE_LINES.map(|line| total(true, line)));
    let sums = sums.filter(|it| !it.is_empty()).chain([vec![(1, summary.reserved)]]);
    let witnesses = sums.zip(plain::values_in(&call.inputs)).map(|(parts, shown)| {
        let mut carries =
            inputs(world, firm, bindings::firm(), &call.inputs, carries_of(world, &parts, shown));
        Witness { value: carries.pop().unwrap(), carries }
    });
    requestFundingCall { basis: call.basis, witnesses: witnesses.collect() }.abi_encode()
}

/// With `shown` itself at the end. Six limbs are cents.
fn carries_of(world: &World, parts: &[(i64, B256)], shown @ (value, width): (u64, u8)) -> Vec<(u64, u8)> {
    let [low, high] = if width == 6 { 10_000u16 } else { 1 }.to_le_bytes().map(i64::from);
    let byte = |value: u64, i: usize| i64::from(value.to_le_bytes()[i]);
    let sum =
        |i: usize| parts.iter().map(|&(sign, it)| sign * world.limbs(it).get(i).unwrap_or(&0)).sum::<i64>();
    let difference: [_; 8] = array::from_fn(|i| sum(i) - byte(value, i) * low - byte(value << 8, i) * high);
    let bound = parts.iter().map(|&(_, it)| Handle(it).bound()).sum::<u64>() + 255 * (low + high) as u64;
    let carries = veilpay_client::carry_inputs(&difference, bound).unwrap();
    carries.into_iter().map(|it| (it, 7)).chain([shown]).collect()
}

fn inputs(world: &World, firm: Address, sender: Address, batch: &[u8], values: Vec<(u64, u8)>) -> Vec<Bytes> {
    let input = |(place, (value, limbs)): (u8, _)| {
        let seed = keccak256([batch, &[place]].concat());
        plain::input(&world.network(), firm, Plaintext { value, limbs, sender, seed })
    };
    (0..).zip(values).map(input).collect()
}
