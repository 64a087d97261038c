# The page cache passed for the drive (engine-9)

**Found by** an independent tester (a model) of the disk engine.

**How it showed.** On a file system without direct I/O, a write was acknowledged after a failed writeback and
a restart, with no copy on any drive. `fsck` missed a flipped bit.

**Cause.** Linux keeps the pages of a failed writeback as clean, and the killed process had consumed the
error. Buffered reads never reached the drive.

**Fix.** Opening a disk evicts its pages after the flush, and each buffered read first evicts its range. A
file system that accepts `O_DIRECT` but reports through `statx` that it ignores it counts as buffered; that
needs Linux 6.1, and has no test.

**Test.** `PageCacheTest`, which is skipped where the temporary directory is not on a drive.

**Cost.** Without direct I/O, each read takes one more system call on another thread, and none is served from
the cache.
