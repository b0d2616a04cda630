//! Stops a transaction that has used up its processor time, or a call that has used up its memory.
//!
//! Gas is a poor measure of time: the slowest precompiles take a hundred times as long for it as a payment
//! does. Only the producer executes, so what it gives up on need not be the same on every machine.

use std::cell::Cell;
use std::marker::PhantomData;
use std::time::{Duration, Instant};

use revm::context::result::{EVMError, HaltReason};
use revm::database_interface::WrapDatabaseRef;
use revm::handler::{EvmTr, FrameResult, Handler, ItemOrResult, MainnetContext, MainnetEvm, post_execution};
use revm::interpreter::interpreter_action::FrameInit;
use revm::interpreter::interpreter_types::LoopControl;
use revm::interpreter::{FrameInput, InstructionResult, InterpreterAction};
use rustix::time::{ClockId, clock_gettime};

use super::Mode;
use crate::limits::{MAX_CALL_MEMORY_BYTES, MAX_PRECOMPILE_GAS};
use crate::state::State;
use crate::store::StoreError;

/// About a millisecond of the slowest instructions.
const GAS_BETWEEN_CHECKS: u64 = 50_000;
/// What a log, or a change that may have to be undone, takes in tables that double.
const ENTRY_BYTES: usize = 256;

type Evm<'a> = MainnetEvm<MainnetContext<WrapDatabaseRef<State<'a>>>>;
type Error = EVMError<StoreError>;

/// Counts this thread's processor time, so that a busy machine is not held against a transaction.
pub struct Stopwatch {
    wall: Instant,
    cpu: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { wall: Instant::now(), cpu: thread_time() }
    }

    pub fn elapsed(&self) -> Duration {
        thread_time().saturating_sub(self.cpu)
    }

    /// The wall clock is asked first, because it needs no system call.
    fn has_passed(&self, limit: Duration) -> bool {
        self.wall.elapsed() > limit && self.elapsed() > limit
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// revm's own handler, except that it looks at the time between instructions and between calls.
pub struct Meter<'a> {
    stopwatch: Stopwatch,
    limit: Duration,
    mode: Mode,
    overran: Cell<bool>,
    state: PhantomData<State<'a>>,
}

impl<'a> Meter<'a> {
    pub fn new(limit: Duration, mode: Mode) -> Self {
        Self { stopwatch: Stopwatch::start(), limit, mode, overran: Cell::new(false), state: PhantomData }
    }

    /// Whether the error that ended the run was this meter's.
    pub fn overran(&self) -> bool {
        self.overran.get()
    }

    fn stop(&self) -> Error {
        self.overran.set(true);
        EVMError::Custom("out of time".into())
    }

    fn check_time(&self) -> Result<(), Error> {
        if self.stopwatch.has_passed(self.limit) { Err(self.stop()) } else { Ok(()) }
    }

    /// The data of logs is left out, since gas bounds it to 125 MB.
    fn check_memory(&self, context: &MainnetContext<WrapDatabaseRef<State<'a>>>) -> Result<(), Error> {
        let entries = context.journaled_state.journal.len() + context.journaled_state.logs.len();
        let bytes = context.local.shared_memory_buffer.borrow().len() + entries * ENTRY_BYTES;
        if self.mode == Mode::Simulation && bytes > MAX_CALL_MEMORY_BYTES {
            return Err(EVMError::Custom(format!(
                "exceeds the memory limit: {} MiB",
                MAX_CALL_MEMORY_BYTES >> 20
            )));
        }
        Ok(())
    }

    /// Begins a call. There is a result at once if it has no code to interpret.
    fn enter(&self, evm: &mut Evm<'a>, mut init: FrameInit) -> Result<Option<FrameResult>, Error> {
        self.check_time()?;
        let mut withheld_gas = 0;
        if let FrameInput::Call(call) = &mut init.frame_input
            && evm.precompiles.contains(&call.bytecode_address)
        {
            withheld_gas = call.gas_limit.saturating_sub(MAX_PRECOMPILE_GAS);
            call.gas_limit -= withheld_gas;
        }
        let ItemOrResult::Result(mut result) = evm.frame_init(init)? else { return Ok(None) };
        if withheld_gas > 0 {
            // With all its gas it might have succeeded, so there is no outcome that Ethereum is sure to share.
            if result.instruction_result() == InstructionResult::PrecompileOOG {
                return Err(self.stop());
            }
            let halted = result.instruction_result().is_halt();
            let gas = result.gas_mut();
            let spent = gas.limit() - gas.remaining();
            *gas = revm::interpreter::Gas::new(gas.limit() + withheld_gas);
            gas.set_remaining(if halted { 0 } else { gas.limit() - spent });
        }
        Ok(Some(result))
    }

    /// Runs the newest frame until it returns or makes a call.
    fn interpret(&self, evm: &mut Evm<'a>) -> Result<InterpreterAction, Error> {
        let interpreter = &mut evm.frame_stack.get().interpreter;
        let (instructions, costs) = (evm.instruction.instruction_table(), evm.instruction.gas_table());
        loop {
            self.check_time()?;
            self.check_memory(&evm.ctx)?;
            let check_below = interpreter.gas.remaining().saturating_sub(GAS_BETWEEN_CHECKS);
            while interpreter.gas.remaining() >= check_below {
                if let Err(ending) = interpreter.step(instructions, costs, &mut evm.ctx) {
                    if interpreter.bytecode.action().is_none() {
                        interpreter.halt(ending);
                    }
                    return Ok(interpreter.take_next_action());
                }
            }
        }
    }
}

impl<'a> Handler for Meter<'a> {
    type Evm = Evm<'a>;
    type Error = Error;
    type HaltReason = HaltReason;

    /// If every tip wrote the beneficiary, no two transactions could run at once. So unless this one has looked at
    /// that account, the block adds the tip.
    fn reward_beneficiary(&self, evm: &mut Evm<'a>, result: &mut FrameResult) -> Result<(), Error> {
        if evm.ctx.journaled_state.state.contains_key(&evm.ctx.block.beneficiary) {
            post_execution::reward_beneficiary(&mut evm.ctx, result.gas())?;
        }
        Ok(())
    }

    fn run_exec_loop(&mut self, evm: &mut Evm<'a>, mut first: FrameInit) -> Result<FrameResult, Error> {
        match &mut first.frame_input {
            FrameInput::Call(call) if self.mode == Mode::Forfeit => call.gas_limit = 0,
            FrameInput::Create(create) if self.mode == Mode::Forfeit => create.set_gas_limit(0),
            _ => {}
        }
        if let Some(result) = self.enter(evm, first)? {
            return Ok(result);
        }
        loop {
            let action = self.interpret(evm)?;
            let frame = evm.frame_stack.get();
            let result = match frame.process_next_action::<_, Error>(&mut evm.ctx, action)? {
                ItemOrResult::Item(call) => self.enter(evm, call)?,
                ItemOrResult::Result(result) => {
                    frame.set_finished(true);
                    Some(result)
                }
            };
            if let Some(result) = result
                && let Some(last) = evm.frame_return_result(result)?
            {
                return Ok(last);
            }
        }
    }
}
