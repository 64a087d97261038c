# The TLS record layer had no fuzzer

**Found by** a model that read the tests and their history.

**Fix.** `tests/fuzz/tls_records.cc` seals arbitrary records with the right key, updates that key, damages bytes, and
delivers the result in arbitrary parts. The layer must return exactly the application data before the first damaged record, or
a prefix of it and an error.

**Result.** 300,000 random inputs passed in a release build, without coverage guidance or sanitizers. `./test.sh fuzz` has both.

**What remains.** `spec/settling.pml` models takeovers. The confirmation of extents after a map rebuild and the rules of
disk identity have scripted and seeded tests, but no Spin model.
