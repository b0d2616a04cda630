# proxies-and-addresses: a plain nginx, a host with two addresses and a renewed certificate each cut callers off
**State:** fixed

**Found by.** An independent review of b170554, which ran it among other software.

| How it showed | Cause | Fix |
|---|---|---|
| Behind nginx, `payslip` and `status` could not reach a gateway that curl could. | They spoke only HTTP/2, whatever ALPN had chosen. | `http::Connection` repeats a call with HTTP/1.1 if the server took the connection but refused HTTP/2, and keeps to that for a minute. ALPN alone would not cover a proxy without TLS. |
| A gateway had no stream to a key node whose first address dropped packets. | Streams tried a name's addresses one after another, within 2 s for all. | They use the HTTP library's connector, which races the two families and divides the time within one. So does the subscription to new blocks. |
| A renewed certificate needed a restart. | It was read once. | A thread reads both files every 2 s, and keeps the last pair that fits together. |

**Cost.** Behind such a proxy each open read takes a connection of its own.

**Test.** `a_renewed_certificate_is_served_without_a_restart_and_a_server_without_http_2_is_reached`. No test gives a name two addresses, since that takes a resolver of its own.
