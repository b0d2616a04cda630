# A firm of the first release is read, settled and moved

**The problem.** We kept two payrolls: the first release's contract, a whole client for it, and six options that meant nothing in any other firm. 101 of 362 end-to-end tests ran it. So did `payday.rs`, the test of the main promise, which therefore said nothing about the firm that anyone would create.

**The choice** (fdfea061). It deleted 10,093 lines and added 2,438. An old firm keeps what its move needs, and what its people may want to read. Its upgrade step is `payroll move`. The parent of that commit has the old source, and every test that older entries of this journal name.

| Option | Why it lost |
|---|---|
| Keep both | Each fix to files, reviews or waiting had to be made and tested twice. |
| Only read and move | A move refuses while a run is open or an advance is owed, so such a firm would be stuck. |
| Settle debts by dismissal alone | That shows the employer each advance, and charges it to the treasury. |
| Keep rests of abandoned runs | They were the larger half of the old client and of its bugs. A moved firm pays them with `--off-cycle`. |

So an old firm can finish an unfinished run, and begin one only for a new, named period while somebody in the file owes an advance. That run opens every salary and refuses a zero, which replaced the search of the ledger's history for rejected inputs.

**Tests still need old firms.** The frozen networks have real ones, but no test can choose their state. `testing/first-release` sends the old calls to the released bytes, and checks nothing.

**What porting found.** The old client's tests ran against today's firm with one failure of the product: `payroll create` failed when its own repeat overtook it.

**What went wrong.** Removing `--first-release` met a new option that named it as a conflict. Each change passed alone, and together every `payroll create` of a debug build panicked until 82940689.

**What is weaker.** The old client judged each input's proof again in the receipt. The command line and the pages now judge it only before sending, as in every new firm.
