# reused-reference-blames-the-amount: after a takeover, a repeated withdrawal was refused as "another amount"

**State:** fixed

**Found by.** [An independent test of wallets and spares](../checks-of-wallets-and-witnesses.md).

**Cause.** A withdrawal's key stands for its recipient too, and the default recipient is the present employer.

**Fix.** When a reference is used, the client tries the former officers as its recipient. Without `--to` the command then says that the money went there before. With another `--to` it is refused, and names the address. Any other mismatch says "another amount or recipient".

**Test.** `a_withdrawal_to_a_replaced_employer_is_known_by_its_reference`.
