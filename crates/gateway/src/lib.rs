//! Puts readers' requests on the ledger and brings them the key nodes' sealed shares.
