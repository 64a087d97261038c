# Outdated servers on a rolled-back map serve old blocks (journal-12, open)

**Found by** a model that read the documents. An independent reviewer (a model) of the stated limits showed what remains on real processes.

**How it shows.** Three servers stop, etcd is imaged, and the volume is overwritten without them. Everything stops, etcd is
restored, and only the three start. A read returns the overwritten block.

**Cause.** [Three servers confirm a map](recovery-13-rolled-back-records-win.md), and none of them has seen a later change.

**Fix.** None is complete: every running process has the state of a start at the time of the image, with the other servers down.
Requiring more than half of the servers would make the case rarer, and block opens while half are down. That was not tried.

**Test.** `test_outdated_servers_on_a_rolled_back_map_serve_no_overwritten_data` is expected to fail.
