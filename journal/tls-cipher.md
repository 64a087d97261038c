# The cost of TLS

Problem: with TLS the mix took 2.5 times the CPU time. In a profile, 37% of it was in `libcrypto`,
about 2 GB/s: OpenSSL 3.0, which Debian 12 ships, has no AES-GCM code for the VAES instructions.

| Option | Result |
|---|---|
| Kernel TLS | The test kernel lacks it, and it would not cover shared memory |
| A private build of a newer OpenSSL | Not tried: it would get no security updates from Debian |
| An own record layer, which also saves OpenSSL's four copies | First rejected as too much cryptographic code of our own; [now used](#a-record-layer-instead-of-the-provider) |
| An OpenSSL provider that calls the AES-GCM of intel-ipsec-mb | Chosen first; OpenSSL keeps the handshake, the nonces and the records |

Measured alternately with fio over shared memory, on 8 cores of a busy machine:

| Mix with TLS | 1,000 operations a second | CPU, us |
|---|---|---|
| OpenSSL's cipher | 16 / 19 / 21 / 21 | 370 / 330 / 310 / 309 |
| intel-ipsec-mb | 22 / 27 / 28 / 26 | 253 / 239 / 221 / 240 |

The provider lived in a library context of its own, because it supported only the call sequence of
TLS 1.3 and a program that links `libevac` must not get it. Version 1.3 of the library needs AVX-512
for its VAES code; on other CPUs nothing changes.

## A record layer instead of the provider

With the provider, a gateway spent 10% of its time in OpenSSL's copies and 9% in its per-record
parameter lookups, against 11% in the cipher. `RecordLayer` does what kernel TLS does: OpenSSL runs
the handshake and checks the certificates, and hands over the two traffic secrets. The key schedule
is OpenSSL's and the cipher intel-ipsec-mb's; the project's own are the framing, the nonce and key
updates. That is about twice the code of the provider. Tests run it against OpenSSL's records, with
padding, tickets and key updates, and change every byte of a record.

- A sender starts a new record for each large buffer, so the receiver decrypts straight into the
  destination. If the tag is wrong, the destination is zeroed and nothing is returned.
- TLS 1.2, AES-256, FIPS mode and machines without the library keep OpenSSL's records.
- An idle connection holds no buffer, where it held 68 KiB and its largest write.

The gateway does not encrypt disks, so its time shows this change nearly alone: 132 (124-139) us per
operation against 153 (147-159), in four alternating runs on 32 busy cores. That is less than the 19%
of the profile, because the copies had also loaded the cache: the cipher's own time rose from 17 to
27 us.

| One block in a loop, us | In the cache | Source in memory |
|---|---|---|
| From the source to the output | 5.0 | 10.1 |
| A copy, then in place | 5.8 | 9.9 |
| Prefetching 4 KiB ahead, in steps of 2 KiB | 6.3 | 6.9 |

Prefetching was not kept: it gains at most 2% of an operation, and loses where blocks are cached.
