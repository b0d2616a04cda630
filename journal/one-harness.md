# One harness for four fault rigs

2027-01-08. [Its README](../testing/harness/README.md) describes the result.

## The problem

The adversary (Rust), the audit (TypeScript), payroll under faults and the power cuts (Python) each started, killed and rewound nodes by themselves.
Reading them side by side showed that the same fault was not the same thing:

- Three left their nodes running if the rig itself was killed.
- Two copied a "crashed" disk 200 ms after SIGSTOP, when a thread could still be in a write. A third waited for every thread, but skipped the copy without a word after 10 s.
- The audit's rewind used its copy up, so a second one did nothing.

## Options

| | For | Against |
|---|---|---|
| The others give the adversary a scenario file | A study put the saving at 1,200 lines. | They choose a fault by what they have just seen, such as who leads or what a log advises. A file of times cannot say that, so their workloads would change. Not built. |
| A module for the two Python rigs | The least work | Three ways remain. Not built. |
| **A Rust library, and a program that takes orders on a pipe** | One meaning for each fault, with tests of its own | A client in each language. An ending is heard a moment late. |

## What came of it

The guess that sharing would remove code was wrong: the harness and its clients are about 400 lines more than what they replace.
The proxies stay apart, since each does something else: one drops bytes, one holds calls and loses replies, and one signs lies.

An independent review found the change as strict, but for one thing. A node that crashed just before the audit killed it could pass unseen. The audit now checks that each killed node ended by SIGKILL.

The first run of payroll under faults on it (seed 4101, `--further`) kept every promise, and failed its own test of the judge. That test lost a deposit whose command had been killed, which no check has to notice.
It now loses one that was confirmed, and the same record was judged again.

The first audit on it (seed 4101) failed. It ran a debug build on eight shared cores, at a load of up to 760, and took 31 minutes instead of seven. No answer was wrong, early or leaked, and no node ended by itself.
But 5,025 reads timed out, no reader named a liar in one window, and key nodes still owed an answer two minutes after the load had ended. Starvation may explain the first two. The cause of the third was not found.
The harness may have had a part in it. It first ran in a session of its own, to outlive Ctrl-C, and Linux can share processors among sessions. It now stays in its rig's.
