# Copies stood still for a minute after a pause (seed 1780011105)

**Found by** the cluster simulation: three moves of an idle cluster made no progress for 68 s, without an error, after their target had been paused for 10 s.

**Cause.** A [copy window](../copy-window.md) below the smallest chunk idles between chunks, for up to seven times the last round trip.
One chunk had spanned the pause. Its round trip shrank the window to its minimum, and the link then idled for 70 s, whatever the priority of its copies.

**Fix.** A link idles for at most 1 s.

**Test.** `CopyWindowTest.ResumesSoonAfterAChunkHasSpannedAPause`.
