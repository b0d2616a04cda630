# Running 37 processes, and leaving none behind

2027-01-04

`veilpay up`, the demo, the end-to-end tests and the benchmark all start networks through `devnet/localnet`,
often several at once, and all of them get killed now and then.

## No process outlives its parent

| Option | Verdict |
|---|---|
| Kill the children in `Drop` | Does nothing when the parent gets SIGKILL or aborts. Kept, but not enough. |
| `PR_SET_PDEATHSIG` in each child | Linux only, tied to the spawning thread, and either `unsafe` or a switch in the node. Covers no anvil or NATS. Not built. |
| A watchdog that leads the process group, reads a pipe from the parent, and kills the group at its end | Chosen. One line of `sh`, and it works for any program, paused ones too. |

`veilpay up` needs the opposite, a network that outlives the command. Rather than a second way to start nodes, with
a file of 37 process ids that go stale, `up` leaves one supervisor that owns the network in the usual way and also
serves the pages. `down` stops that one process. The supervisor holds a lock on its id file, so a stale id is never
signalled. A test pauses a node, kills the supervisor, and finds no process left.

## Ports

Port 0 does not work here: a killed node must come back on the same port, and meanwhile the kernel may give it to
any outgoing connection. Ports come from below the ephemeral range, in blocks of 64, and a block belongs to whoever
listens on its first port. There is no lock file to go stale. The first block tried is a hash of the folder, so a
network usually keeps its addresses across restarts; if not, the network file is rewritten, since no URL is on the ledger.

## Measured

On a 32-core machine that other builds shared, with the `dev` profile and 1 s blocks; single runs.

| What | Time |
|---|---|
| First `up` of 20 + 13 + 3 | 24 s: three rounds of finality (deployment, dealings, confirmations), and little CPU |
| `down` | 0.2 s |
| The demo with 4 workers | 77 s, nearly all of it waiting for ten rounds of finality |
| An idle node | about 1.5% of a core, and 50 MB |

Tests use 200 ms blocks for the small network and 500 ms for the full one, since the time is in the blocks.

## Wrong guesses

- Turning on TLS in one crate's `reqwest` turns it on in all of them, and then a client built without a crypto
  provider panics. The ledger's mirrors built theirs so. Every client now comes from `veilpay_node::http`.
- The first alert rules named a key-node metric that had been renamed minutes before. The test that holds the
  rules against running nodes caught it on its first run.
- The search for salaries in the nodes' files first read only the files. The stores may compress, so it could have
  missed a salary in a transaction; it now also reads the ledger through JSON-RPC, and must find a worker's address
  in both places to show that it can see.
- The first whole `make test` failed one fault test that had passed for its author, and then 7 of 8 repeats. A wiped
  operator was ready as soon as it had read the ledger, and its workers raced the adopter's 100 ms poll, so it redid
  what it could have copied. It is now ready only once the adopter has all that any peer can give: 8 of 8, with the test unchanged.
