# wrong-width-is-zero: an input with the wrong number of limbs passed `checkInputs`, and counted as zero
**State:** fixed

**Found by.** An independent review, which used the SDK as its README says.

**How it showed.** Three members pledged 100 each to a `Tally`, which takes four limbs. One encrypted with another width, and gave that width to `checkInputs` too. Every check before sending passed, the pledge could not be made again, and the verified total was 200.

**Cause.** `checkInputs` takes the caller's word for the width. Only the contract's code knows it, and the ledger takes any bytes.

**Options.**

| Option | Verdict |
|---|---|
| Make `Veil.fromExternal` revert | The real cure, but not for a contract that is deployed already. [Built later](../input-format-2.md#checking-on-the-ledger), for new ones. |
| Ask the contract, as with `Tally.LIMBS` | No other contract has that, and a firm takes several widths. |
| Give `checkInputs` the call | Programs that exist would not pass it. |
| Find the width with `eth_call` | A call shows no logs. Code that is run in its place cannot be the sender without state overrides. |
| Simulate the call where it is sent, and read the executor's event | Chosen. |

**Fix.** A client with `veilActions` wraps its own `writeContract` and `sendTransaction`, and Rust's `Sender::send` does the same. If the call's data holds the length of an input, it is run with `eth_simulateV1` at the newest block.
An input's size tells the width that it was made in, so no proof is checked and nothing is remembered. The bundled ledger now serves that method, for one call.

**Cost.** Two more round trips, and one more run at the ledger, for a call with inputs. The payroll's Rust client skips them with `Tx::known_widths`.

**What it cannot see.** An endpoint without `eth_simulateV1`, a call that would revert at the newest block and succeeds later, and a transaction that is signed or sent by other means. To refuse in the first case would stop every correct program on such a chain.
`judgeInputs` still names these afterwards. All of that concerns only contracts of the first release, since later ones revert.

**Test.** `sdk/test/widths.test.ts` fails without the fix. Its twin is part of `a_tally_publishes_its_sum_and_none_of_its_parts`, in `e2e/tally.rs`.
Two tests that send such an input on purpose, to see the operators' verdict, now send it past the check, with the same assertions: one in `sdk/test/network.test.ts`, and `e2e/bad_input.rs`.
