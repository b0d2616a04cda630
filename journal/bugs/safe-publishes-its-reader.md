# safe-publishes-its-reader: a Safe that signed in published the key to its firm's books and money

**State:** fixed

**Found by.** An independent comparison with Safe's own services.

**How it showed.** Safe's service lists each signed message without a login. From that alone a stranger read a salary, and withdrew $1,607.41.

**Cause.** The reader was a hash of the wallet's signature, and held its tokens.

**Fix.** [The wallet holds its money, and names a random reader](../wallets-hold-their-money.md). An earlier reader loses its role at the release, and is frozen at the token if it has said whose tokens it holds.

**The limit that stays.** What it was granted stays readable. One that never said so can spend until its wallet signs in: freezing it on a firm's word would let any firm freeze any key.

**Test.** `EarlierReaders.t.sol`, `Wallets.t.sol`, and the frozen networks of `45467612`.
