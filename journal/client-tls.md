# The TLS library of the SQL port

## Problem

TLS took 13 to 15 us of a write's 153, nearly all of it in OpenSSL 3.0's record layer and not in the cipher. The handshake was also the largest part of a login, which matters
when a slow node sends thousands of clients away. A record layer of our own [would save 11 us](origin-floor.md#not-adopted), and was ruled out as a second TLS implementation to keep secure.

## Options

A bare server answered 200 bytes with 60 on 680 connections, 5,000 times a second, for an OpenSSL client. All libraries are Debian 12's, the key is P-256, and the machine was shared with compilers.
These are the medians of seven rounds in which all five ran at once. Single rounds differed by up to 15 us.

| Server | us per request | us per handshake |
|---|---|---|
| No TLS | 21.8 | |
| OpenSSL 3.0 | 31.9 | 3,250 |
| BoringSSL, as packaged for the Android SDK | 24.6 | 1,650 |
| wolfSSL 5.5, without read-ahead | 29.3 | 1,650 |
| GnuTLS 3.7 | 22.0 | 990 |

That noise had hidden the difference [before](origin-floor.md). So one process then served all of three kinds of connections on one processor, alternating every 0.12 s. Each cell has the median window of three runs:

| Server | us per request | us per handshake | Heap per idle connection |
|---|---|---|---|
| No TLS | 23.3 / 16.8 / 20.3 | | 0.6 kB |
| OpenSSL | 35.8 / 27.0 / 30.4 | 3,060 / 2,820 / 2,360 | 18.5 kB |
| GnuTLS | 31.4 / 21.1 / 27.0 | 800 / 700 / 700 | 10.8 kB |

Kernel TLS was not measured, because no kernel here has it. Debian's BoringSSL is a private copy from 2022, whose symbols collide with the OpenSSL that libpq and libcurl load. Debian's Mbed TLS 2.28 lacks TLS 1.3.

## Decision

**The port stays on OpenSSL.** Commit 42ed3057 holds the change to GnuTLS, which saves 3.4 to 5.9 us per request, or 4 to 7 per write, and over two thirds of a handshake. It passed every test of the drivers.

Independent testing (a model) then connected by a host name with an underscore, as is usual for containers. libpq sends that name in the handshake, and GnuTLS refuses any name that is not a strict DNS name.
Its manual says that the parser of such an old extension cannot be replaced. Changing the message between its hash and its parser would depend on the library's internals, and choosing a library by the
client's first message would keep two. Locking clients out is not worth 4% of a write, so the change was reverted. It is worth repeating with a GnuTLS that can ignore the name.

In that commit, OpenSSL still verifies a client's certificates, so that the rules for chains, purposes and revocation do not change. GnuTLS reads a record's header and body separately, so it needs a read-ahead buffer.

The tests of key types remain. They showed that OpenSSL refuses client certificates with P-384 and P-521 keys under TLS 1.2, because it applies the list of key exchange groups to them.

## How OpenSSL is called

Half of OpenSSL's 10 us per write was in twenty instructions, each the first load from a cache line. A trace of one record's loads and stores showed 36 to 39 lines in five blocks: 17 to 20 of the `SSL` object's 119, its session,
its BIO, a cipher context, and the provider's keys and tables. A connection is used every 170 ms, so all are cold, and each is found through the previous one. [An earlier prefetch](origin-floor.md#not-adopted) took the whole `SSL` object and nothing else.

`TlsWorkingSet` prefetches exactly those lines. OpenSSL has no accessor for the cipher's blocks, so an allocation hook recognizes them during the handshake, by the source file that OpenSSL names.
The offsets and names are those of 3.0, but only prefetches use them.

Three nodes of one loop, 12,000 writes a second, the test build, a busy machine. Switches alternated every 0.2 s, or every 5 s under `perf`:

| Change | us per write | Kept |
|---|---|---|
| The prefetch | -3.2 ± 1.4. By the profile, OpenSSL falls from 12.0 to 8.4, and prefetching takes 0.9 more | Yes |
| A thread reuses its record buffers, of 8 and 16 KiB, without the allocator | By the profile, jemalloc falls from 2.8 to 2.0, and the hooks take 0.1 more | Yes |
| No check of the error queue before a call, and `syscall()` instead of the cancellable `send()` and `recv()` | +0.8 ± 1.4 | No. `SSL_get_error()` needs an empty queue |

The first two together gave -3.2 ± 0.7 in a longer run. Read-ahead and a single BIO were in place already. The rest is flat: each direction runs about 550 cache lines of code in 75 pages. The provider's parameter lists are about 1 us of that, and only the deprecated engines avoid them.
