# IPv4 clients of an IPv6 socket got the wrong account

**Found by** the independent model-run test of privileges, crashes and memory, and that of libraries and the kernel.

**Symptom.** They matched only `%`, and so skipped the `REQUIRE SSL` of their own account.

**Cause.** Their address was formatted as `::ffff:a.b.c.d`.

**Fix.** It is formatted as IPv4.

**Test.** `SocketAddressTest.FormatsAnIpv4PeerOfAnIpv6SocketAsIpv4`.
