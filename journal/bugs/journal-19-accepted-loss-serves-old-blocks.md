# `accept-salvage` and `accept-loss` serve old or zero blocks (journal-19)

- **Found by** a model that read the documents.
- **Symptom.** After either command, a read can return trimmed data, an older version or zeros.
- **Cause.** The disks or journals with the latest version are gone, and the commands exist to serve what remains.
- **Not changed.** Until an operator runs them, those extents serve nothing.
- **Related fixes.** Old blocks also appeared [without the command](procedures-3-rebuild-serves-salvaged-blocks.md), and replaced later writes after
  [a member's return](operations-1-offline-survivor-undoes-zeros.md) or [a rebuild](merging-3-rebuild-undoes-accepted-loss.md). Those files name the tests.
