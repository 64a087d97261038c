# Unfinished fixes of drains

These commits hold fixes, tests and journal files. The next commit removes them, because the full tests have not run on them.

- f85acca Attempt: keep a failed disk failed after a duplicate registration
