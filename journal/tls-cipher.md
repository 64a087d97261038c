# The cost of TLS

Problem: with TLS the mix took 2.5 times the CPU time. In a profile, 37% of it was in `libcrypto`,
about 2 GB/s: OpenSSL 3.0, which Debian 12 ships, has no AES-GCM code for the VAES instructions.

| Option | Result |
|---|---|
| Kernel TLS | The test kernel lacks it, and it would not cover shared memory |
| A private build of a newer OpenSSL | Not tried: it would get no security updates from Debian |
| An own record layer, which also saves OpenSSL's four copies | Not tried: too much cryptographic code of our own |
| An OpenSSL provider that calls the AES-GCM of intel-ipsec-mb | Chosen; OpenSSL keeps the handshake, the nonces and the records |

Measured alternately with fio over shared memory, on 8 cores of a busy machine:

| Mix with TLS | 1,000 operations a second | CPU, us |
|---|---|---|
| OpenSSL's cipher | 16 / 19 / 21 / 21 | 370 / 330 / 310 / 309 |
| intel-ipsec-mb | 22 / 27 / 28 / 26 | 253 / 239 / 221 / 240 |

The provider lives in a library context of its own, because it supports only the call sequence of
TLS 1.3 and a program that links `libevac` must not get it. Version 1.3 of the library needs AVX-512
for its VAES code; on other CPUs nothing changes.
