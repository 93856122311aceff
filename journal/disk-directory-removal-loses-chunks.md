# A restart without an intact disk directory lost its chunks

**Found by** an independent tester of unexplored leads, a model. Reads failed, and the health check passed.

**Cause.** The node took chunks that were in none of the configured directories for lost.

**Fix.** With the record of [memory-directory-change-ends-sessions.md](memory-directory-change-ends-sessions.md), `RestartChecks`
refuses the start if the node has sessions or held chunks and a removed directory still works, that is, if its `node.lock`
can be opened for writing within 3 s. A directory that is missing, read-only or hung, or that has only a new name, may be
removed at any time.

**The same mistake elsewhere.** While the tmpfs is full, log and staging files are links to a disk. A link that dangled
because the disk was not mounted counted as a missing file, and was replaced. The start is now refused until the disk is
back or is removed from `disk.directories`. If the directory is there with its `node.lock`, the file is really gone, and
the node starts.

**Test.** `ChangedPathTest`.

**Cost.** Availability: a node whose log is on a disk that has died stays down until an operator removes that directory
from the setting. That needs a full tmpfs and a dead disk together.
