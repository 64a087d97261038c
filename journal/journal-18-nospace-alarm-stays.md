# etcd's NOSPACE alarm outlasts its cause (open)

- **Found by** a developer (a model), as a documented limit.
- **Symptom.** The map takes no change until an operator runs `etcdctl defrag` and `etcdctl alarm disarm`. No data is lost.
- **Cause.** etcd never ends the alarm by itself, and nothing else does.
- **Fix.** None was tried. A controller would have to defragment the members, which blocks each one, and tell a passing cause from a lasting one.
- **Test.** `test_nospace_alarm_ends_once_etcd_has_space` is expected to fail.
