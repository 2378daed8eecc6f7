# Crashes and SIGHUP

A review of 09c3f79 found three wrong assumptions in the crash handling, and SIGHUP killed every process.

| Fault | Fix | Rejected |
|---|---|---|
| `RLIMIT_CORE=0` does not stop a core that is piped to a program. | `PR_SET_DUMPABLE` 0. It also keeps debuggers without root away. | |
| PID 1 ignores its own SIGABRT, so a crash exited with 2, like a usage error. | As PID 1 the command runs as a child, whose status the parent reports. | Status 64 for usage errors would delete `AbortOnCrash` too. But 2 is documented, and installed units would then never restart a crashed process. |
| A crash waited for a full standard error that could not be reopened: a socket, or another user's pipe. | Such a file is made non-blocking in place. | `debug.SetCrashOutput` only adds a destination. A relay process would cover every case, at the cost of a second process for each server. |

SIGHUP reloads certificates and tokens in servers and gateways. Other commands treat it like SIGTERM, so that a backup
whose terminal closes removes its partial file.

`renameWithoutReplacing` keeps its link and its fallback. `renameat2` with `RENAME_NOREPLACE` is one call, but NFS, a usual
destination of backups, refuses that flag.

`TestKnownBugCrashedProcessWaitsForABlockedSocket` became `TestCrashedProcessExitsWhileItsSocketIsBlocked`. It no longer
requires the socket to stay blocking.
