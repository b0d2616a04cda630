# same-address-flood: a flood of calls slows the payslips of readers at its own address
**State:** partly fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** It was admitted in the documents, against "nobody can hold up a payslip" and promise R18. In the test, 200 connections send ten calls each, and a caller at the same address is answered after all 2,000. One at another address waits for a few connections.
A stranger with many addresses gets as many turns, and so slows readers everywhere. By reading, a long `eth_call` at the ledger likewise waits behind all the looping calls from its own address. No answer is wrong.
A claim for a public value waits behind that address's other claims too: [38 s behind 10,000](claim-loses-its-place.md).
When such a flood fills the gate or takes the rate of look-ups, its neighbours are told to come back later, while other addresses are served. That falls short of promise R21.

**Cause.** A gateway cannot know that a call is a payslip's before it has read it, and reading is most of what a flood costs. Before that, the address is all that tells callers apart, so [addresses take turns](ungated-flood.md).

**Fix.** An address's connections wait in three lines, each with its own turns: those with an open payslip, those that have made at most 16 calls and one a second, and the rest. So a program that reads in bulk no longer delays a person in the same office, and no flood delays the answer to a payslip that has been admitted.
A flood that keeps opening connections still stands ahead of a reader's first call. What comes after the reading was fixed: [the gate](gate-hog.md), [copies of a call](copies-ahead.md), and [a full server](same-address-lockout.md).
Turns by connection would not help, since a flood can open new ones, and behind a proxy it shares the reader's. A fix needs something that tells callers apart, such as the address that a trusted proxy passes on. That would be a new setting, and no help against many addresses.
Until then, limit each caller's rate at the proxy.

**Cost.** One address can have three times as many turns, and each turn takes the account's lock once more. Neither was timed.

**Test.** `a_flood_does_not_stand_ahead_of_a_caller_at_its_own_address`, in `crates/node/tests/crowding.rs`, is expected to fail. `busy_connections_do_not_stand_ahead_of_a_quiet_one_at_their_own_address` and the test after it fail with a single line.

**Attack.** An independent review looked for a design, and concluded that no order of service can do it. A flood can make each of its calls from a real payment on the ledger, with a false signature, and send it on a connection of its own.
It then differs from the reader's call in nothing but whether the signature holds, and a gateway learns that only by reading the call and checking it. So in any order, the reader expects to wait for half of the calls that wait with it.
Turns by connection, or the shortest call first, would pass the test and stop only a careless flood. Turns by signer come after the cost. What would help is something that a flood cannot copy and that is cheaper to check, which means a new protocol or a trusted proxy.

**Later.** A flood of other reads no longer takes [a payslip's room in the server](overload-sheds-payslips.md), also at its own address. The wait to be read is as before.
Serving the connection that has been read least would pass the test, but a flood that opens a connection for each call would then stand ahead of every reader who keeps one, which is worse than today.
That argument holds for a first contact, and nearly every payslip is one: the command line keeps no state, and a worker comes once a month. A ticket from an earlier answer was therefore not built. It could also be seen only after its connection had been read, which is the wait itself.
