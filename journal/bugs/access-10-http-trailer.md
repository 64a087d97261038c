# One HTTP request aborted a controller

**Found by:** An independent tester (a model) of access control and input limits.

**Symptom.** A `reader`, which has no HTTP rights, sent a chunked request with a trailer field of 66,000
bytes. Each controller that received it ended with an uncaught `std::length_error`.

**Cause.** Beast throws for a field of 64 KiB, and its header limit does not cover trailers. The whole request
was parsed before the role was checked.

**Fix.** `HttpReader` turns an exception of the parser into an error, and counts the header bytes itself,
because the parser limits only each call. The request is authorized as soon as its header is complete. Roles
without HTTP rights share 8 of the 64 connections.

**Tests.** `tests/unit/net/http_limits_test.cc`, which aborts without the fix and also parses 4,000 seeded
mutations; `test_http_request_is_refused_before_its_body`.

**Cost.** A forbidden request with `Expect: 100-continue` gets 403 at once. An existing test of `100 Continue`
sent no `Host` and was such a request; it now sends one.
