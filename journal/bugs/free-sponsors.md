# free-sponsors: where anyone's work is covered, a stranger can hold up payslips
**State:** open

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** The documents admitted it, against "nobody can hold up a payslip", which names no condition. It takes a network with no registrar, or with one that grants on request. In the engine, each of a stranger's accounts marks one value and asks for it, and a later payslip waits for them all.
By reading, enough of such work also fills an operator's 3.6 GB, and it then reads further blocks only as that drains. No answer is wrong.

**Cause.** Accounts and marks are free there, so a stranger's thousand accounts look to an operator just like a thousand small firms.

**Fix.** None was built, and no order of work can be one: the stranger can copy an honest payday exactly, and whatever order favours the one favours the other. Someone must say who is an employer, which is what a registrar that grants by hand does.
Refusing to deploy without one would only take the choice away from private networks.

Three more were worked through later, and each only moves the harm. Ranking sponsors by age costs the stranger a wait, and every new firm its first payday. A limit on all that an open registrar grants lets the stranger take the whole, after which every honest firm is best effort.
A deposit for each quota would work, but it is a price, and so again somebody's decision about who is an employer.

**Cost.** None.

**Test.** `where_every_account_is_covered_a_stranger_with_many_does_not_hold_up_a_payslip` is expected to fail.

**Attack.** There is no fix to attack.
