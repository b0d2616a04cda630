# refused-up-upgrades-the-ledger: `up` upgraded a network of 0.1.0, and then refused to start it

**State:** fixed

**Found by.** An independent test of the fix of [up-needs-the-key-of-one-who-left](up-needs-the-key-of-one-who-left.md).

**How it showed.** A folder that lacked keys which a quorum needs was refused after the upgrade had been sent. No release had it.

**Cause.** The count of keys had moved behind the upgrade.

**Fix.** The keys are counted first.

**Cost.** None.

**Test.** Only the script that showed it, which passes. See [fixes-without-a-test](fixes-without-a-test.md).
