# Storing passwords for caching_sha2_password

## Problem
Stored passwords should be salted, and every client should log in with its default options. These conflict.

MySQL stores a salted hash, and can check a scramble (the fast path) only while SHA256(SHA256(password)) is in its memory
cache. Otherwise it asks for the password itself, over TLS or RSA. Against MySQL 9.6 with a new account, our JDBC and Node
tests failed in exactly that step ("RSA public key is not available client side", `PUBLIC_KEY_RETRIEVAL_NOT_ALLOWED`).
With 40 aggregators there would be 40 cold caches, and a new one after every restart.

## Options
| Option | Verdict |
|---|---|
| A salted hash and a cache, as in MySQL | Logins fail at random for default clients |
| `mysql_native_password` | Unsalted SHA-1, and the mysql 9 client no longer has it built in |
| Store the double SHA-256 | Works, but equal passwords look equal, and a stolen map allows a fast dictionary attack |
| A fixed nonce per account as the salt | A recorded login could be replayed |
| Encrypt the double SHA-256 with SHA256(salt, cluster secret) | Chosen |

These were compared by reasoning; only the last was built. A stolen map without the secret offers just a PBKDF2 hash
(10,000 rounds, about 4 ms). With the secret it offers the fast hash, but the secret already gives control of the cluster.
A cluster without a secret has no such protection, and listens only on loopback.

## What the first design missed
It had only the encrypted digest, so a change of the secret would have locked out every account, root included. The
record now carries a fingerprint of its key. On a mismatch the server asks for the password over TLS and checks the PBKDF2
hash. The empty secret is always tried too, for a cluster that gets a secret later.

## Cost of TLS
Server CPU per sysbench point select in µs (user + system; one aggregator and two leaves, 32 connections, three
alternating runs on a 32-core EPYC machine with a load average near 60, so the spread is large):

| No TLS | Between nodes | To clients |
|---|---|---|
| 20.7, 22.6, 25.0 | 30.3, 21.4, 33.6 | 27.1, 30.0, 32.2 |

Nearly all of the difference was user time. The stream copied through two memory BIOs, allocated one for every flush, and
ended each input with a read that failed. A BIO that reads the input and appends to the output directly, with read-ahead,
cut the cost of encrypting and decrypting one 120-byte message from 4.0-4.1 to 3.1-3.2 µs (a ping-pong over simulated
streams, minus the same without TLS). The table above is from before that change. Most of the rest is inside OpenSSL 3.0.
