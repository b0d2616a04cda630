# lost-employer-key: an officer who lost a key stranded the firm's treasury

**State:** fixed

**Found by.** A review of the manual. A test of the guard that the manual names found the rest.

**How it showed.** The guard is a contract wallet that can replace its signer. With a second approver it failed: the employer's new signer got "this needs the key of" the lost one, so the firm and its treasury were lost all the same.

**Cause.** The change of reader is itself a proposal, and the client opened the key of proposals as the firm's reader, which was the lost key.

**Fix.** Each officer opens that key with its own reader, and first has it granted if need be.

**Cost.** One transaction for a new signer.

**For a plain key,** [each officer can name a spare](../wallets-hold-their-money.md#officers-spares), which takes its office over. `create` offers one.

**The limit that stays.** A plain key that is lost, with no spare named, cannot be replaced. A lost key and a silent one look alike, so whoever could replace it could steal with it.

**Test.** `Spares.t.sol` and `e2e/clerks/lost_signers.rs`. Both officers' wallets lose their only signers while a run is held. The firm then releases it, reads its old register, knows its old references, and pays out its last dollar.
