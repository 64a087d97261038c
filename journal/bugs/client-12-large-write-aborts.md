# A large write aborted the library's process (client-12)

**Found by** an independent tester (a model) of the client library.

**How it showed.** `evac_write` of a mapped image that exceeded the process's memory ended it with SIGABRT.

**Cause.** The library copied the whole source before it checked the range.

**Fix.** A write above 64 MiB is validated first, and then copied and written in parts of that size.

**Test.** `test_write_needs_no_copy_of_its_whole_source`.

**Cost.** The parts of such a write do not overlap in time; not measured.

**What remains.** Nothing bounds the sum of the copies of concurrent writes.
