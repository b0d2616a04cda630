import { parseAbi } from 'viem'

/** The part of `Payroll` that the pages use. A test holds it against the compiled contract. */
export const payrollAbi = parseAbi([
  'struct Amounts { bytes32 gross; bytes32 federal; bytes32 state; bytes32 social; bytes32 retirement; bytes32 net; }',
  'struct Payslip { Amounts amounts; bytes32 balance; Amounts yearToDate; bytes32 bonusToDate; }',
  'struct Worker { bool employed; uint16 year; uint16 advances; uint8 sponsoredRequests; uint64 creditVersion; uint64 paidAt; uint32 runGroup; uint32 paidRuns; bool isBalanceAdvanced; bytes32 salary; bytes32 limit; bytes32 headroom; bytes32 owed; bytes32 balanceBefore; bytes32 balance; bytes32 drawnUnder; uint16 shareOwed; uint64 salarySetAt; }',
  'struct PayFile { bytes16 fingerprint; uint32 size; }',
  'struct Run { uint32 workersPaid; uint32 size; uint32 paidAt; uint32 previous; bytes16 fingerprint; Amounts totals; bytes32 treasury; bool isAbandoned; uint32 period; }',
  'struct Start { uint32 checkedRun; uint32 period; bytes32 periodName; bool despiteChange; }',
  'struct Member { address account; bytes32 salary; bytes32 owed; }',
  'struct Carries { bytes32 sum; bytes[] inputs; }',

  'function treasury() view returns (bytes32)',
  'function taxesOf(address account, uint16 year_) view returns (bytes32[4])',
  'function members(uint256 first, uint256 count) view returns (Member[] page)',
  'function recentRuns(uint256 count) view returns (uint32[] numbers, Run[] records)',
  'function periodNamed(bytes32 name) view returns (uint32 run)',
  'function lastRunOfOldYear() view returns (uint32)',
  'function lastRunAtOldRates() view returns (uint32)',
  'function year() view returns (uint16)',
  'function rates() view returns (uint16 federal, uint16 state, uint16 social, uint16 retirement)',
  'function namesPeriods() view returns (bool)',
  'function disclosureBlocks(address subject) view returns (uint64[])',
  'function runOf(uint32 run) view returns (Run)',
  'function workerOf(address account) view returns (Worker)',
  'function disclosedTo(address reader) view returns (uint256)',
  'function revocationsOf(address reader) view returns (uint256)',
  'function taxesDisclosedAt(address authority, address worker, uint16 year) view returns (uint256)',

  'function prepareTaxes(uint16 year_, address[] workers)',
  'function grantTaxAuthority(address authority, uint256 revocations, uint16 year_, address[] workers, Carries[] carries)',
  'function payFromFile(uint32 run, PayFile file, Start start, address[] workers, bytes[] bonuses)',
  'function revokeAccess(address reader)',

  'event Hired(address indexed worker, bytes32 salary, bytes32 limit)',
  'event SalaryChanged(address indexed worker, bytes32 salary)',
  'event Dismissed(address indexed worker)',
  'event Paid(uint32 indexed run, address indexed worker, uint64 previousPaidAt, uint64 salarySetAt, Payslip payslip)',
  'event BatchPaid(uint32 indexed run, uint32 previousPaidAt, uint32 workersPaid, Amounts totals, bytes32 treasury)',
  'event AdvanceSettled(address indexed worker, bytes32 indexed check, bytes32 draw, bytes32 headroom)',
  'event DebtCharged(address indexed worker, bytes32 owed, bytes32 treasury)',
  'event DebtClosed(address indexed worker)',
  'event AuditorGranted(address indexed auditor, uint32 indexed run, uint32 workersPaid, bytes32[7] figures)',
  'event TaxAuthorityGranted(address indexed authority, address indexed worker, uint16 year, bytes32[4] figures)',
  'event AccessRevoked(address indexed reader, uint256 remaining)',

  'error NotEmployer(address account)',
])
