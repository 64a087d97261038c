# Two backup directories took each other's hold (archive-11)

**Found by** an independent tester (a model).

**Symptom.** With one `reader` certificate, the less frequent backup lost its base, and was silently a full one.

**Cause.** Both holds had the certificate's name.

**Attempt.** A certificate may also use `NAME:SUFFIX`, and each directory has a suffix. No certificate's name has a colon. The limit of two holds stays, so that a
stolen certificate keeps no more space: with two directories, a running backup holds only its base. A third directory gets no hold, and its backups say so.

**Undone, so the bug is open.** An independent tester (a model) showed three new bugs. The two bases used both holds, so a snapshot expired under its own backup, a mirror with the same certificate
stopped for good, and the command of 0.4 could no longer back up. The next attempt needs two holds for each name, and a bound on the names of a certificate.
