# spend-shows-a-bound: the number of a spend's transactions showed a range for its amount

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** Of two equal accounts, the one that sent $901 made three transactions, and the one that sent $899 two.

**Cause.** Pending credits were taken in, and pay was collected, only if the secret amount needed them.

**Fix.** Both clients always take in what is pending first, and the command line always collects first.

**Cost.** One more transaction for a spend that finds credits which it does not need. With more than 32 credits, a second `applyPending` still shows that the largest 32 were too little. Taking them all would let a stranger choose the owner's work.

**Test.** `sdk/test/token-guards.test.ts`, and `e2e/clerks/gasless.rs`.
