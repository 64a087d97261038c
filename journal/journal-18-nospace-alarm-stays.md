# etcd's NOSPACE alarm outlasts its cause (open)

- **Found by** a developer (a model), as a documented limit.
- **Symptom.** The map takes no change until an operator runs `etcdctl defrag` and `etcdctl alarm disarm`. No data is lost.
- **Cause.** etcd never ends the alarm by itself, and nothing else does.
- **Fix.** None was tried. A controller would have to defragment the members, which blocks each one, and tell a passing cause from a lasting one.
  Disarming alone would pass the test, which raises the alarm by a request. A database at its quota shrinks only by defragmentation, so etcd would raise a real alarm again.
  Unattended defragmentation was rejected, because it would turn a refusal into a risk to the map: etcd crashes if it runs out of space meanwhile (etcd issue 18810).
- **Test.** `test_nospace_alarm_ends_once_etcd_has_space` is expected to fail.

## A cold start without one member

After a power loss with one etcd member absent, nothing is served until `force-start`. That is unchanged, because a launcher
[cannot know whether its disk is old](etcd-launcher.md), and starting by itself could roll the map back.
