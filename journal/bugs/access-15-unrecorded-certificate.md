# `revoke NAME` missed a certificate of release 0.1

**Found by:** An independent tester (a model) of access control and input limits.

**Symptom.** After `pki/NAME` was renamed and issued again, `revoke NAME` succeeded and the first certificate
still wrote.

**Cause.** Release 0.1 kept no record of what it issued, and the command read only the records and `pki/NAME`.

**Fix.** It reads every credential directory in `pki`. A certificate of 0.1 that has left `pki` is still
unknown, and needs `--certificate`.

**Test.** `test_name_covers_renamed_credentials_without_record`.

**Cost.** None.
