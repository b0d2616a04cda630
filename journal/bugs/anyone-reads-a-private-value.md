# anyone-reads-a-private-value: a value that was granted to the reader whom all share opened to any stranger

**State:** fixed

**Found by.** An independent test of the read path.

**How it showed.** A contract granted a private value to `ANYONE` for ever. The ledger denied the read, and a stranger with that reader's published key got the plaintext.

**Cause.** The nodes' index of grants took every `GrantedForever` event as leave to read. The contract has one more rule: that reader reads only public values.

**Fix.** The index, which gateways and key nodes share, allows that reader nothing, so its requests are always put to the ledger. The contract's other rules for permanent grants were compared with the index, and agree.

**Test.** `a_grant_to_the_reader_whose_key_everyone_has_opens_nothing`.
