# second-upgrade-loses-a-deposit: a deposit made with the file of a second upgrade added nothing
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** `status` passed the second file, and `fund` said "Deposited".

**Cause.** Each upgrade makes other contracts and another seed, and operators count an input for another seed as zero. Nothing told a client which upgrade the nodes use.

**Fix.** Founders register their dealing keys with the contracts that they use. Both clients and `status` refuse an upgrade until more have done so than may be bad. Refusing a second upgrade was dropped: anyone may make one, so a stranger could have blocked the real one. Clients of an upgraded network now wait for five key nodes to start, and make two more calls when they connect.

**Test.** `a_released_network_on_anvil_is_upgraded_by_a_stranger_and_opens_whole`, `sdk/test/adoption.test.ts`.
