# TLS records without libssl, and why that was reverted

## Problem

At full size, OpenSSL had 18% of an aggregator's samples and 12% of a leaf's. A statement has about five records of about 100 bytes, whose encryption
needs well under a microsecond each. The profile was flat: libssl's record layer, its buffers, the error queue and the BIO callbacks, all cold after a wake-up.

## Options

Encrypting one record of 120 bytes, on an AMD EPYC with OpenSSL 3.0.19. "Cold" follows a pass over 3 MiB and uses one of 1,000 keys.

| Option | Hot, cold | Verdict |
|---|---|---|
| Pool our own plaintext buffers, and keep libssl | | **Kept**, and the baseline below. Its own gain was not measured. libssl's part of the profile remains |
| Keep libssl's buffers allocated | | 34 KiB for each of 25,000 connections. Not built |
| Kernel TLS | | Needs a kernel module that the test machines lack, and cannot run in the simulator. Not built |
| Own framing, with OpenSSL's EVP ciphers | 0.27, 0.79 µs | Built in commit 67fa7237, and reverted |
| Own framing, with Nettle's AES-GCM | 0.15, 0.24 µs | A second cryptographic library, and 8.4 µs for 16 KiB against 4.7. Not built |

In that commit, OpenSSL still performs the handshake, the key derivation and the ciphers. `TlsRecordLayer` takes the traffic secrets from the key log callback, and does what the kernel does
for kernel TLS: headers, nonces, content types, padding, alerts and `KeyUpdate`. The `SSL` object is then freed. TLS 1.2 and a negotiated fragment limit stay with libssl.
The bytes on the wire are the same, so no version is needed. The tests use libssl as the peer.

## Measurements

One aggregator with 2 threads and 8 leaves on 6 cores, TLS on both hops, the marketplace at 20,000 statements/s on 625 connections, with the whole poll interval in all variants.
CPU time for each statement, as aggregator + leaves, in three alternating runs of 3 s:

| Variant | µs |
|---|---|
| libssl's records | 50.6 + 64.2, 50.6 + 65.7, 41.0 + 51.3 |
| Own framing | 39.3 + 53.9, 39.0 + 52.1, 40.5 + 56.6 |
| No TLS | 34.8 + 48.6, 35.8 + 50.4, 36.5 + 53.1 |

The third round contradicts the other two. The machine's other cores were compiling, and its speed varied.

The first series left the poll intervals to their controller, and measured nothing (155-164 µs against 147-158): the cheaper variant kept the cores at the same utilization by
delaying less. The gain showed as a median read of 0.8-1.2 ms instead of 1.4-2.4.

## Decision

The commit was reverted. It made about 250 lines of security-critical code ours, as a second implementation of TLS records with libssl as its fallback, and one of its three rounds showed
no gain. In the other two it saved about a fifth of a statement's CPU time, and three quarters of the cost of TLS. That is what libssl 3.0's record layer costs for short messages, and it stands in the way of a lower figure.
