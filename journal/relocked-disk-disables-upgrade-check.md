# A recreated directory disables the check at an upgrade (open)

- **Found by** an independent tester of the later fixes, a model.
- **Symptom.** A node of 0.2.0 had once recreated a disk directory. The restart that upgraded it also dropped another directory,
  was not refused, and lost a task's data. Release 0.2.0 does the same.
- **Cause.** The [fix of a wrong refusal](earlier-loss-blocks-upgrade.md) takes any recreated directory as the reason for all
  missing files. The log of 0.2.0 does not say which directory had a file.
- **Why the change stays.** The refusal hit an operator who had followed the upgrade steps. This needs a change of paths that they
  forbid.
- **Tests.** The case, which is expected to fail.
