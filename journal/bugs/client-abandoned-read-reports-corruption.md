# A read that timed out reported "no intact copy"

- **Found by** the cluster simulation.
- **Symptom.** False `EVAC_IO_ERROR` instead of `EVAC_UNAVAILABLE`, for a read whose client was paused beyond `io_timeout`.
- **Cause.** After the pause, all answers arrived together with the timeout. Only an outdated replica had been asked for the contents, and
  the attempt ended before it asked another. No request was pending, which counted as proof that no holder had an intact copy.
- **Fix.** An abandoned attempt never reports corruption.
- **Test.** `SlowRequestTest.ReadThatTimesOutInAPauseReportsNoCorruption`. It was not reproduced on real processes.
- **Cost.** None.
