# `key rotate` succeeded without rotating, and damage to a key's description went unnoticed (control-7, control-8)

- **Found by** an independent tester (a model) of the control plane.
- **Symptom.** Through a controller that had missed a rotation, the command printed the previous key as current. One
  flipped bit in a key's generation moved a server's disks back to a retired key.
- **Cause.** The command accepted any current key of the requested generation. A key's id covered only its secret.
- **Fix.** The controller returns the id of the key that it created, and the command rotates again until that one is
  current. Each key has a checksum of its secret, cluster, generation and creation time, which a file of 0.2 gains
  when it is first read. A rotation is also refused while the map is lost, since its key would belong to the interim
  cluster.
- **Tests.** `test_controller_that_missed_a_rotation_creates_a_newer_key` and
  `KeyRingTest.NoBitFlipChangesTheClusterOrTheRankOfAKey`.
