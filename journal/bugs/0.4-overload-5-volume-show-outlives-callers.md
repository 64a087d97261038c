# `volume show` kept the controllers busy after its callers had gone (overload-5)

**Found by** an independent tester (a model), with 100 commands for a volume of 8,192 extents that were killed after 3 s.

**Symptom.** The controllers filled their core for 25 s more, and grew from 35 to 140 MiB.

**Cause.** The command sends one request for each extent. After 100 ms it also went to the other two controllers, and none of them looked at the caller's connection.

**Fix.** The controller checks the connection before each extent, and gives the work a low priority. The command line asks a second controller only after 500 ms.

**Test.** `ControllerOverloadTest.ShowOfAVolumeEndsWithItsCallersConnection`. It replaces a script that compared processor times.

**Cost.** A controller that hangs with an open connection delays the command by 500 ms instead of 100. Concurrent commands still share no result.
