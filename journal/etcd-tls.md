# TLS over a Stream

OpenSSL runs on a custom BIO with two memory buffers, so the same code serves any `Stream`. That
costs one copy of the ciphertext in each direction. Small buffers are gathered into full records.
Throughput has not been measured.

The first version tested `SSL_want_read` after a failed call. It stays true after some fatal errors,
so one plaintext client made the server's handshake loop spin forever. The test with rejected peers
found it. `SSL_get_error` is the reliable check.
