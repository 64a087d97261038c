# One request took 1.4 GiB of a controller's memory

**Found by:** An independent tester (a model) of access control and input limits.

**Symptom.** A `reader` sent a 16 MiB `lookup_disks` or `report_sessions` that repeated one element.

**Cause.** Every role could send a body of 64 MiB with every method, and a decoded element or its answer is up
to 80 times larger than its encoding.

**Fix.** Controllers and storage servers check the size in the frame header against `get_maximum_body_size`
before they read the body. Clients, readers and monitors get 16 KiB, and 128 KiB or 1 MiB for the three
methods that carry lists. `lookup_disks` answers each id once.

**Test.** `test_large_rpc_request_is_refused_before_its_body`.

**Cost.** None known: a certificate lists at most 256 volumes. The number of connections of one certificate is
still unbounded.
