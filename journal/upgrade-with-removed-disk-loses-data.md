# The upgrading restart does not notice a removed disk directory (open)

- **Found by** the developer of the checks of changed paths, a model.
- **Symptom.** The node starts without an intact directory, and its tasks' chunks there are unreadable.
- **Cause.** Release 0.2.0 has recorded no paths. The [attempt](upgrade-with-changed-path-loses-data.md) to find them by the
  process id in its lock files covers only `memory.directory`.
- **Not tried.** Refusing the start if the log names chunk files that no configured directory has. That needs a way to say that a
  disk is dead.
- **Test.** The case, which is expected to fail.
