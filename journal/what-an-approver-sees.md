# What an approver sees

2027-01-10

## The problem

An independent test of the pages found the approver blind in two ways. Five workers were paid, one was reversed, and the corrected file was proposed: the employer's review said 1 worker and $5,020, and the approver read "Pay 5 workers… Bonuses are $170.00". And for a run of $21,200.80, the only sum that it was shown was a bonus of $150.

The first came from describing the file, where the steps hold only what is left of it. The second was a choice: the approver was granted nothing, and a regular payment's size is in a salary that the steps do not carry.
It was the fifth bug of this kind (see `approver-shown-false-total`, `approver-shown-no-raise`, `approver-bonus-in-cents` and `approver-is-not-shown-a-hold`).

The approver exists to check the employer. So a figure that the employer merely writes into the request is worth nothing.

## The options

None but the last was built, so the others have reasons and no measurements.

| Option | Why not |
|---|---|
| Put the employer's review into the request | A dishonest employer writes any sum. It is kept for the Checks, and labelled. |
| Send each salary with the randomness of its ciphertext | Nobody keeps that randomness, and existing salaries could never be shown. |
| Forward the key nodes' shares, with their proofs | Reads are about to lose proofs that a third party can check. |
| Have the contract sum the salaries, and grant only that | One padded addition for each worker on every payday, and no row could be checked. |
| Have the step prove that the sum is the stated one | The cipher cannot compare, so this is a second funding proof, with its waits for finality. |
| Let the approver grant itself any salary | It would widen, unasked, what the approvers of existing firms can read. And an approver with a plain key needs no gas today. |
| **The employer has the firm grant what a request rests on** | A grant is permanent, so a salary costs one grant in its life, in calls of 50. |

## The design

`Employer::describe` makes the steps again, and takes from them who is paid. It opens the salaries itself, and the names from the ledger's profiles. It checks the version of the terms before and after, and the steps run only under that version. An employer who withholds a grant gets no signature.

Three holes were found while thinking it through, and each is closed:

- A call that shares any stored handle would let an employer and an approver together read a worker's debt. So the contract takes workers, and picks the handles itself.
- A request can name a version of the terms that is yet to come. Checking it only after the salaries are read would let a raise land in between.
- A recovery between two look-ups could pair a row with another worker. Rows are first renamed to the addresses that were hired, which never change.

A dismissal's request still lacks the firm's secret. It carries the secrets of just its workers' profiles.

## What it costs

The approver encrypts the file twice, once to look and once to sign. A wallet that is a contract must pass each grant on to its reader, with one signature for each 50 workers. Accounts will end that.
The grants show on the ledger whose limit or payment a request concerns, even if it is never sent. Sharing everybody's would hide that, and show the approver more than it approves.
The employer can leave Checks out. Running the review on the approver's side would need the pay file and the treasury.

## Notices

The same test found seven notices that outlived the truth. Two earlier ones had each got a rule for taking them away. Now a job's outcome says only what happened, which stays true. Words about what still waits come with a function that derives them from the ledger, and a request's state is read from the contract (`status_of`).

## Mistakes

On the command line an approver now signs only what can be described, and `correct-move --paid-until` had no words, so for a while it could not be approved. Reading found that, and no test.

The first landing made the future of `Worker::postings` lose `Send`, and the benchmark did not compile for three minutes. Clippy had said so, but its exit code was lost in a pipe.

Commits 2a9718a1 and e73a7568.
