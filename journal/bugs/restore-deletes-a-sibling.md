# restore-deletes-a-sibling: `restore --data ledger.new` deleted `ledger.unfinished`
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** A neighbouring folder of that name was gone, with exit 0.

**Cause.** The name of a folder's draft replaced its extension, so it was one that a person might choose, and that two folders could share.

**Fix.** A draft is `.veilpay.NAME.unfinished`, for every folder that any node makes whole. A restore locks its draft against a second restore.

**Test.** `no_file_is_deleted_or_replaced_for_its_name_alone`.
