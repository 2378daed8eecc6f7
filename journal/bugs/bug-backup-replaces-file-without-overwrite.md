# A backup replaced a file that appeared while it ran

**Found by** an independent check of backup and restore.

**Symptom.** Two overlapping backups to one path both exited with 0, and the first one's file was gone.

**Cause.** The command checked the path before the scan, and published the file with `rename`, which replaces.

**Fix.** Without `--overwrite` it publishes the file with a hard link, which fails if the name exists. On a file system without
hard links, it creates the name exclusively and renames onto it.

**Cost.** Without hard links, the file is empty for an instant. An empty file does not verify.

**Tests.** `TestFileThatAppearsDuringTheWriteIsKept`.
