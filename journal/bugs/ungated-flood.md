# ungated-flood: one anonymous address stopped new payslips at a gateway
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the gateways and read clients.

**How it showed.** With 480 HTTP/2 connections and 4,000 pipelined HTTP/1 connections that called `HEAD /v1/network`, a new payslip failed at its deadline of 120 s.

**Cause.** Only `/v1/decrypt` needed a turn. Every other call ran at once, in the same queue of tasks as the payslips, and each had a signature recovered for a credential that a gateway has no use for.

**Fix.** A gateway reads no credentials. A turn for each route would have come too late, since reading a call and starting its task is already most of the cost. So addresses take turns at being read at all
(`address_turns.rs` in `crates/node`). An address has as many turns as there are threads, and a turn lasts until each call that was read in it has begun. Nobody is refused, so promise R21 stands.
In the first design an HTTP/1 call ran inside its connection, where it could have held one of the gate's turns while it waited for its address's. So each has a task of its own now.

**Cost.** A connection wakes twice for each piece of work, and an HTTP/1 call starts a task. With 12,000 HTTP/1 connections from one address, all were served, and an empty call cost a gateway 45 µs of processor time where it had cost 26
(debug builds, two runs each, [the new account](dripped-body.md) included). The benchmarks were not repeated. A reader who shares an address with a flood still waits behind it, and many addresses get many turns.
Addresses are hashed at random to 16,384 queues, so about one reader in that many shares a given attacker's queue.

**Test.** `a_flood_from_one_address_stands_ahead_of_another_by_only_a_few_connections` counts the calls that are answered first. The first case, run again on a debug build and a busy machine:
the net pay took 0.33 s beside the stranger, and 0.16 s without.

**Attack.** An independent review read the turns for a deadlock, and found none: a turn is never held across a wait for the caller or for the gate. It ran the test, and played no new flood.

**Commits.** 03a58c7.
