# Review of the limits that release 0.2 stated

A model listed 101 limits (L) and 19 contradictions (C) in the documents of release 0.2. An independent reviewer (a model) compared
them with the documents of 0.3, and with the code where two documents disagreed. Only L67 was run. A second model repeated the comparison on
commit 5dd44c1, and ran the runbook's commands on a local cluster; the last table has what had changed.

| Verdict | Items |
|---|---|
| Ended by a fix, and absent from the documents | L7 damaged write reverts; L13 read inversion in a takeover (in format 3); L15 partial write undoes a read; L66 confirmed change undone; L76 clone replaces a disk; L87 false entry; L88 etcd and the library ignore revocations; C13 safety depends on timeouts; C14 refused write takes effect; C19 wrong row |
| Ended by a fix, and now deleted | L9 last copy given up after the grace period (runbook, configuration) |
| A wrong answer or leak, in the known issues | L4 read value disappears; L12 and L14 late write changes a read block; L67 and C8 [outdated servers](bugs/journal-12-outdated-servers-serve-old-blocks.md) (added); L68 missed fence or rename after a rebuild (added, not reproduced) |
| A hang, stall or false error, in the known issues | L24 power loss beside an outage; L31 version fence; L34, L35 stall bounds; L36 flapping server (added, not reproduced); L37 p99 ratio; L47 reservations; L55 idle owner; L86 and C5 repair reserve; L98 simulated timeouts |
| A leak that stays documented; a fix would be a feature | L85 a certificate reaches a later volume of its name; L79 the map is not encrypted; L78 erasure misses spare sectors of plaintext disks |
| No fix is possible, because the data or the distinction is gone | L1, L3, L5, L6, L18, L19 more faults than copies; L2 disks that ignore flushes; L54 hosts with one address and certificate; L82 all keys lost |
| Data is given up only by an operator's command or setting | L8 salvage; L10, L11 accepted loss; L69 unknown stripes; L70 disks of 0.1; L75 blank devices; L80, L83 plaintext and `trusted_network`; L21 compact simulated disks; L97 `bench` |
| The system waits or refuses, and keeps the data | L17, L22, L23, L25 to L30, L32, L42, L44, L49, L56, L61, L64, L65, L77, L91 |
| Speed, or an estimate | L33, L38 to L41, L43, L50 to L52, L59, L94, L95 |
| Interface or design | L16, L20, L45, L46, L48, L53, L57, L58, L60, L62, L63, L71 to L74, L81, L84, L89, L90, L92, L93, L96 |
| Extent of the evidence | L99 to L101 |
| The document was corrected from the code | C1 `min_copies`; C2 lost blocks in `health`; C3 too few servers; C4 full cluster; C18 paths |
| The general statement now names the exception | C6 racks; C7 two offline copies; C9 losses of a recovery; C10 etcd members; C11 TLS; C12 I/O path; C15 release; C16 p99 in a drain |
| The product was corrected | C17 [package removal](bugs/package-removal-leaves-attachments.md) |

| Item | On commit 5dd44c1 |
|---|---|
| L9 | The help of `--grace-period` still described it, and was corrected. |
| L66 | Ended for the volume commands, but [not for the disk commands](bugs/lineage-4-rebuild-discards-drain.md). |
| L68 | [Ended](bugs/limits-2-rebuild-undoes-confirmed-change.md) for a plain rebuild. After `--allow-incomplete`, names, owners, fences and data can still be old. |
| L85, L54, L79, L83 | Unchanged; see [journal-10](bugs/journal-10-identity-by-name-and-address.md). |
| L101 | Each figure now names its release or commit. |
| C7 | The wait beside one offline and one failed replica was missing from the limits, and was added. |
