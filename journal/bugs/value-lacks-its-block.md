# value-lacks-its-block: a simulated operator ends with a final value that is in no final block of its store

**State:** fixed. The simulator was wrong, and the product was not.

**Found by.** A run of the simulator from seed 970000, on `7a82817f`.

**How it showed.** Seed 973533 failed with "operator 5 has no block for" a handle. That operator held the right ciphertext.

**Cause.** The calm ends when every backlog is empty, and the stores are then checked. A best-effort batch leaves the backlog when it is computed, and the simulated disk packs it up to two ticks later. The check fell between the two.

**Checked by** somebody who wrote neither the simulator nor the first fix. At the failing moment, 64,000 ms, operator 5 had one batch handed to its disk and three entries of programs kept for it. Two blocks later the batch was packed, and every check held. A crash in between would lose nothing, since the programs stay until then.

**Fix.** The calm also waits while a batch is with the disk. No assertion changed, and a batch that is never handed over, or never packed, still fails the seed. Seeds 973400 to 973699 pass.

**Not taken.** The first fix waited until no drafts or programs were kept, and dropped the assertion on them. That is less strict: an operator that cleared them minutes late would have passed.

**Test.** None. The seed failed without the fix and passed with it, but any change to the simulated nodes gives it another story.
