import { parseAbi } from 'viem'

/** The part of `Payroll` that the pages use. A test holds it against the compiled contract. */
export const payrollAbi = parseAbi([
  'struct Amounts { bytes32 gross; bytes32 federal; bytes32 state; bytes32 social; bytes32 retirement; bytes32 net; }',
  'struct Payslip { Amounts amounts; bytes32 balance; Amounts yearToDate; bytes32 bonusToDate; }',
  'struct Worker { bool employed; uint16 year; uint16 advances; uint64 creditVersion; uint64 paidAt; bytes32 salary; bytes32 limit; bytes32 headroom; bytes32 owed; bytes32 balance; Amounts yearToDate; bytes32 bonusToDate; }',
  'struct Hire { address worker; bytes salary; bytes limit; }',

  'function employer() view returns (address)',
  'function latestRun() view returns (uint32)',
  'function workerOf(address account) view returns (Worker)',
  'function creditOf(address account) view returns (uint64 creditVersion, bytes32 headroom)',
  'function doneAt(address account, bytes32 idempotencyKey) view returns (uint64)',
  'function areEmployed(address[] accounts) view returns (bool[] are)',
  'function arePaid(uint32 run, address[] workers) view returns (bool[] are)',
  'function disclosedTo(address reader) view returns (uint256)',

  'function hire(Hire[] hires)',
  'function pay(uint32 run, address[] workers, bytes[] bonuses)',
  'function requestAdvance(bytes32 idempotencyKey, uint64 creditVersion, bytes32 headroom, bytes draw, bytes remainder) returns (bytes32 check)',
  'function settleAdvance(bytes32 check, bytes signatures)',
  'function grantAuditor(address auditor, uint32 run)',
  'function revokeAccess(address reader)',

  'event Hired(address indexed worker, bytes32 salary, bytes32 limit)',
  'event SalaryChanged(address indexed worker, bytes32 salary)',
  'event Dismissed(address indexed worker)',
  'event Paid(uint32 indexed run, address indexed worker, uint64 previousPaidAt, Payslip payslip)',
  'event BatchPaid(uint32 indexed run, uint32 workersPaid, Amounts totals, bytes32 treasury)',
  'event AdvanceRequested(address indexed worker, bytes32 indexed check, uint64 creditVersion)',
  'event AuditorGranted(address indexed auditor, uint32 indexed run)',
  'event AccessRevoked(address indexed reader, uint256 remaining)',

  'error NotEmployer(address account)',
  'error NotEmployed(address account)',
  'error AlreadyEmployed(address account)',
  'error NotAnOutsider(address reader)',
  'error NoCredit(address worker)',
  'error StaleHeadroom(uint64 currentVersion)',
  'error AlreadyDone(uint64 blockNumber)',
  'error TooManyAdvances()',
  'error UnknownAdvance(bytes32 check)',
])
