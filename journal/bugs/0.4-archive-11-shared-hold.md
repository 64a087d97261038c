# Two backup directories took each other's hold (archive-11)

**Found by** an independent tester (a model).

**Symptom.** With one `reader` certificate, the less frequent backup lost its base, and was silently a full one.

**Cause.** Both holds had the certificate's name.

**Fix.** A certificate may also use `NAME:SUFFIX`, and each directory has a suffix. No certificate's name has a colon. The limit of two holds stays, so that a
stolen certificate keeps no more space: with two directories, a running backup holds only its base. A third directory gets no hold, and its backups say so.

**Test.** `test_reader_certificate_keeps_the_bases_of_two_directories`.

**Cost.** Controllers of 0.4 refuse the suffix, so the backup after one during the upgrade can be a full one.
