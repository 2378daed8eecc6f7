# `jorvik backup -` wrote a file named `-`

**Found by** an independent check of the commands.

**Symptom.** A pipeline received the summary line in place of a backup, with exit status 0.

**Cause.** `import` takes `-` for standard input, but `backup` took it for a path.

**Fix.** It is a usage error. A backup cannot be streamed, because its header is final only after the last row.

**Cost.** A file of that name needs `./-`.

**Tests.** `TestBackupRefusesStandardOutput`.
