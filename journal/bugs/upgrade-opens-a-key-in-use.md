# upgrade-opens-a-key-in-use: a repeated recovery took what a key had saved under 0.2.0

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** A helper repeated `recovery use` after the release of the code, and had the worker's $8,000.

**Cause.** The contracts guessed from a key's silence that it was lost, and every repeat acted on that guess. It was the third bug of that guess.

**Fix.** A takeover moves only what the replaced key holds then. Whatever comes later is named, and fetched only with `--keys-are-lost`, or a tick on the page. The guess can now only refuse that. A former key can end the right with `recovery set --without-tokens`.
Ending the right at the takeover would have stranded what is sent to a lost key, and all that 0.2.0 left there. A period of notice would not protect a saver who does not look.
A helper that is only mistaken can give that option too, and no state shows what a key did under 0.2.0. So after such a takeover the client searches the logs, and fetches nothing if the key has since spent, deposited, or collected or drawn at any firm.

**Cost.** That search, and no fetch if its logs are pruned. That option, also after a takeover that was killed with more than 12 credits to move. A spare that lies can still empty a key that has done nothing since the release: a stolen spare is a stolen key.

**Test.** `firms/former_keys.rs`, `spends_take_turns…` in `e2e/clerks/gasless.rs`, `test_aTakeoverMovesNothing…` in `Recovery.t.sol`, and `where-money-goes.test.ts`.
