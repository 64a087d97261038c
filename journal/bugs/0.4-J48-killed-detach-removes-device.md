# A killed `volume detach` removed the device later (J48)

**Found by** reading the fix of [identity-5](identity-5-interrupted-detach.md).

**Symptom.** `SIGKILL` hit the command while it waited for an open device, which then vanished at its last close.

**Cause.** The kernel's disconnect-on-close flag stayed set.

**Fix.** A child in a session of its own waits for the end of the command, and then clears the flag.

**Test.** `test_interrupted_detach_keeps_the_device`.

**Cost.** One fork. A kill of both processes still leaves the flag.
