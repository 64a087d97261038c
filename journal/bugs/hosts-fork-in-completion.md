# A child that returned from a completion ran its parent's requests

**Found by** an independent tester (a model) of the clients and connectors, as a lead from reading.

**Symptom.** The child continued the event loop, on the parent's epoll instance, and ran the completions of the parent's requests.

**Cause.** Only the library's entry points checked for a fork.

**Fix.** The check also follows each completion. A polled call then fails, and a client's thread ends. The polled loop is left
with `longjmp`, because every destructor on the way could change the parent's epoll instance.

**Test.** `test_child_that_returns_from_a_completion_runs_no_request_of_the_parent`.

**Cost.** One `setjmp` per polled call or round; not measured.
