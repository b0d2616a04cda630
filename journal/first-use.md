# First use

2027-01-04

Somebody who had not read the source took a clean clone and followed the README, with its commands typed as they stood.
On a shared 32-core machine `make` took 83 s (crates already downloaded), `make demo` 75 s, and `veilpay up --sample` 45 s.

## What was tried

| As | Tried |
|---|---|
| A worker | In Chromium at phone width: a payslip, the headroom, too large an advance, one that fits, the list of readers. The same on the command line, but for that list. |
| An employer | In Chromium: a bad file, a good one, totals, a salary, a grant, and the auditor's page before it. On the command line: the README's steps, a repeated run, `salary`, `limit`, `rates`, `year`, `dismiss`, auditors and a tax authority, and wrong keys, files, runs and years. |
| A contract author | Every block of `docs/contracts.md`, in an empty folder outside the checkout. It worked as written. |
| An operator | `status`, metrics, logs and each command's `--help`. Killed an operator and brought it back on NATS with a worker; then killed five key nodes. |

Not tried: a browser wallet, and the deployment among separate parties. Each has a test of its own.

## What confused, and what changed

| What happened | Now |
|---|---|
| **The README's commands failed as typed.** Nothing set `$BOSS` and `$ANN`, so `veilpay fund` funded the nodes, printed 36 lines of "Funded", and the next command had no gas. | `keygen --address` sets them. A bare `fund` says that it got no address. |
| `payroll create` prints two addresses, and the wrong one was copied. | It prints the `export` line, and the error says which address is wanted. |
| The README's own payslip showed a tax of `$957.055`, which looks like a bug. The pages round. | A statement with fractions of a cent says that it is exact, and the README's bonus is a round one. |
| "Balance" stood in the column of one run, though it sums all years. | It is "Received, all time". |
| A refused auditor was told that a contract "must call allowRead", or about "handles". | Both say that the employer has to grant the run. |
| "There is no such payslip" gave no reason. | It gives the two possible ones. |
| The README's steps left private keys in the checkout, ready to be committed. | Git ignores them. |
| The README listed `veilpay down` before the commands that need the network, and did not say that they only work in that folder. | It says both in the right place. |
| The operators' page began with a deployment among 36 parties, and never said where a local node's log or port is. | It begins with a drill on one machine. |
| After a node was killed, `veilpay up` said "already up" and left it dead. | It says to run `down` first. |
| An operator on NATS with no worker computed nothing, while `status` said "20 of 20 ready". | `status` names it. |
| `down --json` printed nothing. | It prints whether a network was running. |

## Left as it is

- A bare `veilpay fund` still funds the nodes, since deployment scripts rely on that.
- An operator without workers still counts toward the quorum in `status`, and so does not change its exit code.
- The pages read `"1,000"` in a file, and the command line refuses it. `docs/pages.md` had called the files the same, and now gives the difference.
- `payroll show` prints only what is public, yet asks for a key.
