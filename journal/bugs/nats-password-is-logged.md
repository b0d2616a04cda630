# nats-password-is-logged: a login in the NATS URL was logged, and never sent

**State:** fixed

**Found by.** An independent test with outside programs.

**How it showed.** A worker with `nats://op:PASSWORD@…` was turned away, and printed the whole URL each second.

**Cause.** The client library does not take a login from the URL, and both errors quoted the URL as it was given.

**Fix.** The login is split off first and given to the client, and only the rest is ever shown. A URL that cannot be read is not quoted, and `--help` no longer shows the value of `VEILPAY_NATS`.

**Test.** `a_login_in_the_url_is_sent_to_the_server_and_is_in_no_error`.
