# IP address functions followed the C library

**Found by** the independent model-run review of the code against its libraries.

**Symptom.** `IS_IPV4('192.168.001.001')` was 0, `INET6_NTOA` did not compress one zero group, and `INET_ATON('1..2')`
was NULL.

**Cause.** `inet_pton` and `inet_ntop` have other rules than MySQL.

**Fix.** Their input and output are adjusted.

**Test.** `tests/sql/answers/address_functions.test`.
