# payslip-loses-its-class: a restarted gateway served a payslip older than 128 blocks as an old value

**State:** fixed

**Found by.** The project's own documents admitted it, against promise R18.

**How it showed.** A payslip that had waited over two minutes when its gateway restarted came back as a covered read, behind statements and old values.

**Cause.** Only its block tells a payslip from another value, and a gateway read only 128 final blocks at its start.

**Fix.** Once it serves, it reads on backward, for an hour of blocks or until its cache of marks is full. Clients' requests last no longer. Open requests whose marks it finds start over as payslips. What it recalls is forgotten first.

Reading more before it serves would have made every restart slow. Asking operators for each old value's block would have put 20 calls on every such read.

**Cost.** A restarted gateway downloads up to an hour of blocks, one at a time, and rests as long as each took. A payslip is covered until its block has been reached.

**Test.** The two in `nodes/gateway/tests/pool/restarts.rs`, and on real processes `a_payslip_from_before_a_gateways_first_blocks_is_still_served_as_one`.
