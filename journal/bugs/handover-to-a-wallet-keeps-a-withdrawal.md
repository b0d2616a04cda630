# handover-to-a-wallet-keeps-a-withdrawal: a handover said that a withdrawal was called off, and the next pay sent it

**State:** fixed

**Found by.** An independent test of the core.

**How it showed.** The firm went to a contract wallet that the same key signs for. `officers` exited 0, and $30,000 then went to a mistyped address.

**Cause.** The withdrawal was called off only if the key that gets the employer's tokens changed.

**Fix.** Any change of the employer or the reader calls it off.

**Cost.** None.

**Test.** `InFlight.t.sol`.
