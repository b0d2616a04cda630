# restored-replica-takes-clients: commands went to a replica that had been restored and started alone
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** `payroll rates` exited 0, and the two healthy replicas never had the change.

**Cause.** A client stayed with the endpoint that it began at, and compared it with no other.

**Fix.** A restored ledger puts its mark on each reply. Both clients ask their other endpoints when they meet a mark that is new to them, and leave an endpoint that is not with the majority of those that answer. A ledger that was never restored pays nothing. Refusing to run such a folder alone was the other option, but that is a documented use.

**Test.** `a_replica_that_is_damaged_or_was_restored_alone_is_named_and_clients_leave_the_latter`, and the SDK's "an endpoint that was restored is believed only if most that answer were".
