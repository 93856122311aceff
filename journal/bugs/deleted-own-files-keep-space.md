# Deleted own files kept their space

- **Found by** an independent tester of the client library, a model.
- **Symptom.** 20 MiB of files kept 401 MiB of disk and quota, and another task was refused.
- **Cause.** Small files share segments, and only an empty segment was deleted. Java cannot punch holes, and having the node do
  it needs a new protocol version.
- **Fix.** After 3 s, a background thread copies the files of a segment that is at least half free into the free pages of the
  others. A read that overlaps the move is repeated. Segments that are over half full, or have a file that is still being
  written, stay, and so does the last one.
- **Tests.** `TaskFileCompactionTest`.
- **Cost.** At most one copied byte for each freed one. A file that the task neither deletes nor references keeps about 200
  bytes of heap and its checksums until the session ends (estimated).
