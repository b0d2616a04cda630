# slow-key-nodes: five key nodes that lacked cores all sealed the same reads

**State:** fixed

**Found by.** [The project's own run](../slow-key-nodes.md), and then an independent test of the read path.

**How it showed.** Five of 13 key nodes shared one core. At 36% of what one of them served alone on that core, the median wait was 14 s after 30 s, and each of the five had sealed every read.

**Cause.** A gateway judged a node by its credit, which returns before the sealing. Four more rules then multiplied the work. A node was credited with a pace of 4,096 limbs a second, which is more than these had. A gateway with few open reads asked all 13. After 5 s it asked the rest, however slow they were. And 200 hedged calls a second went on, however few could be answered.

**Fix.** A node's delay also counts the answers that it owes, at its real pace once those are slow. While reads need such a node, it is spared even at a quiet gateway, it is waited for as long as a spare would take, and hedged calls get a share of what is served.

| Gateway, one run each on a busy machine | Median wait after 30 s | Seals by the five, for each read |
|---|---|---|
| Before | 14 s | 5.1 |
| With 918c35cb put back | 2.7 s | 2.9 |
| Now | 0.5 s | 2.2 |

So 918c35cb was right, and not enough. A first try judged a node by the age of what it owed, answered or not. That made idle spares look slow, and failed four tests of withholding nodes, so only an answer now proves a node slow.

**Cost.** A withholder costs a read up to a minute, not 5 s, if every spare has itself proved half that slow. The sharing is not perfect. In the model, five nodes that each answer 24 reads a second keep up with twice the pace of one, but payslips then wait up to 11 s, since finality hides their work for six seconds.

**Test.** `five_key_nodes_that_lack_cores_share_a_light_load_of_any_kind`, and `five_slow_key_nodes_share_old_values_even_if_their_credit_does_not_show_that_they_are_slow`.
