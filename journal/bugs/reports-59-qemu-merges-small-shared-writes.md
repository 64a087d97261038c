# qemu lost small writes to a shared volume (reports-59)

- **Found by** an independent tester (a model).
- **Symptom.** Two qemu processes wrote different 4 KiB ranges of the same blocks. 196 of 512 acknowledged writes were lost, without any fault.
- **Cause.** The gateway advertised a minimum block size of 64 KiB. qemu then reads, modifies and writes whole blocks, so the
  gateway's alignment check never saw a small write.
- **Fix.** A shared volume advertises a minimum of 1, like any other, and unaligned writes, zeroings and trims get `EINVAL`. The proposed minimum of 512
  would have left the same bug for a write that misses less than a sector at either end of a block.
- **Other clients.** The library refuses unaligned changes itself, and `attach` creates no writable device of a shared volume. No server can recognize a whole block that its
  client has merged, as a guest's file system or an image format does.
- **Tests.** `tests/integration/test_shared_volumes.py`.
- **Cost.** Copy programs no longer align their requests by themselves, so the docs give the options for an import. `evac bench --uri` cannot
  tell that a volume is shared, and reports failed requests where it refused a small `--request-size`.
