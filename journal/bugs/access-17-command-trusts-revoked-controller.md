# Commands sent their requests to a revoked controller

**Found by** a developer (a model), from reading. A stand-in with the revoked credentials then received `evac status` from real commands.

**Cause.** A command checked the role of a controller's certificate, but knew no revocations.

**Fix.** With TLS, a command first asks every controller for the revoked serials, and applies those of all answers at once. It waits
for two answers, because the revoked controller can conceal its own serial.

**Rejected.** Refusing to run with one answer: `evac status` must work while two controllers are down.

**Test.** `test_command_sends_no_request_to_revoked_controller` fails without the fix.

**Cost and limits.** A new method, and one more handshake with each controller for each command; not measured. If two controllers
are silent, a command waits for up to 2 s and then trusts the third. Controllers of 0.2 supply no serials. A revoked controller can
fail a command by naming the others' serials.
