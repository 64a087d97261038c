# A cancelled claim fenced its siblings (connectors-5, open)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A connection ended while its first write waited for etcd. The host's earlier connections to that gateway then got `EPERM`.
- **Cause.** The claim was committed, but no writer started, so the lower claims of the siblings were superseded.
- **Tried and undone.** A sibling that could have shared that writer repeated the unanswered claim, and could share a later writer that directly
  followed it. An independent tester (a model) of that fix showed worse bugs than the refusal, because a gateway cannot know whether the claim committed:

  | Bug | What happened |
  |---|---|
  | claims-1 | The claim had never committed. With its generation, an earlier connection replaced a later one's acknowledged write. |
  | claims-4 | The repetition made all siblings probe their sockets, so a first write before `DISC` was dropped on a healthy cluster. |
  | claims-5 | Another host's release had the claim's generation, so a connection overwrote that host's acknowledged write. |

- **Also open (claims-2).** Since the fix of connectors-1, a sibling that was opened without controllers is refused too.
- **Test.** `ClaimOrderTest.CancelledClaimFencesNoSibling` is expected to fail. `CancelledClaimLetsNoSiblingSupersedeALaterConnection` fails with the undone fix.
