# registrar-cannot-be-replaced: a stolen or lost registrar key stays the registrar
**State:** partly fixed

**Found by.** The threat model.

**How it showed.** Its thief can delay everyone's work for good, and once it is lost nobody gets a new quota. No value is read or changed.

**Cause.** The registrar is an immutable of the executor, which can never change, since every handle names it.

**Fix.** `veilpay deploy` gives the executor a small contract as its registrar. That forwards the calls of one key, and a threshold of sitting key nodes can name another with `veilpay quota registrar`. The network file names the contract, so no client changed but those that grant.
It is no proxy and no change of the committees: those wait two days, and would cancel a change that is under way.

**Limits.** No fix is possible on the ledger for a network that exists. Nodes could ignore the executor's quotas, but its events also say which checkpoint a result belongs to. `veilpay up` keeps a plain key, since it lies in one folder with all that could replace it.

**Cost.** One more contract, and one more call in each grant. Only this release's program can act as such a registrar.

**Test.** `Registrar.t.sol`, and `parties_that_share_only_public_halves_run_a_payday_over_tls`.

**Since `547d049b`** [the second executor](../a-second-executor.md) holds its registrar itself, and heeds the key nodes on every network. The contract in between is gone from new networks.
`its_registrar_rules_both_until_the_key_nodes_replace_it` tests that on a frozen network of `veilpay up`.

**Still open.** On a network of 0.1.0 or 0.2.0, or one of an earlier `veilpay up`, the first executor obeys its first key for ever. A thief of that key can give quota to apps of its own there, whose work then ranks with payslips.
