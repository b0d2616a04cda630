# gate-hog: one address could fill a gateway's gate, and delay or keep out every read but payslips
**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** It was admitted that the gate knows no tenants. Forged calls cost nothing, so one address could take all 131,072 places. Every other statement then waited behind them, or was refused. This broke promise R19.

**Cause.** The gate had one queue, in the order of arrival, and refused whoever came when it was full.

**Fix.** Each address has a line. Lines go by the time of their first call, but one address's calls count as at least 10 ms apart, and never as later than now. So a flood lets others pass, and a hedged call still stands back.
A full gate lets in a call whose address has under half as many waiting as the average. An address that is alone is served as before.
Plain turns by address were rejected, since an office would get one call through for each round of a crowd.

**Cost.** While the gate has a backlog from others, one address is sure of only 100 calls a second. A full gate can hold more than its capacity, within the server's own limits. Speed was not measured.
An honest crowd from many addresses still delays everyone's reads but payslips, since a tenant is known only after the turn.

**Test.** `an_address_that_fills_the_gate_neither_keeps_another_out_nor_stands_ahead_of_it`, in `gate.rs`. It was not played against a real gateway. The gate's other tests only gained an address and a clock.

**Attack.** An independent review read the fix, and found no way for one address to stand ahead of another or to keep it out. The gate's changed tests are as strict as before.
By calculation, some twenty addresses that come one after another can put four times its capacity in the gate, and then only the server's limits bound it.
A reader at the flood's own address is still refused with it, while others get in. That is part of [same-address-flood](same-address-flood.md).

**Commits.** 2141f27.
