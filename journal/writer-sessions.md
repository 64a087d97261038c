# Writer sessions: the client

**State: written, but never linked or run.** It has no new test, user docs or changelog entry. Old tests
still use the deleted read logs, host caches and generation limits, and do not compile.

A writer used to read first and fence at its first write. `SessionStateMachine` now fences at the open, and
`ExclusiveSession` sends its requests. These decisions are reasoned, not tested:

- A replica's refusal can be a barrier, an open or another writer, so the session repeats its claim. A grant at the
  same generation refuses the session. A fenced writer without controllers thus waits instead of getting `EPERM`.
- A batch is repeated inside its block's queue. If its callers repeated it, a write could follow its successor.
- After a barrier, a block with an unknown write returns only decided versions. A read quorum could miss that write.
- A superseded export token is disconnected at its next write, or when the same token activates. Disconnecting it at
  once would make two idle programs disconnect each other.
- `NBD_OPT_INFO` activates nothing. An attachment activates again by itself, which relies on its lock.
- A plain open without controllers activates at its first write if the cached record has no writer, and is otherwise
  a reader. **No model has this rule.**
- A single block for which every replica reports `no_space` counts as rejected. That is unchecked against the engine.
