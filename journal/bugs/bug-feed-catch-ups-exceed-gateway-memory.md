# Watches that caught up exceeded a gateway's memory

**Found by** an independent test of real processes.

**Symptom.** 100 consumers from cursor 0 took a gateway with 512 MiB to 919 MiB.

**Cause.** A watch was charged for the keys and values of its window, but also kept their messages and rows.

**Fix.** Rule 2 of [limits.md](../limits.md). A window costs three times its size, and only a quarter of the pool goes to full windows. The peak is 273 MiB.

**Test.** `TestWatchesBeyondTheirShareGetSmallWindowsAndEveryOrder` in `gateway`.

**Cost.** Beyond one busy watch for each 96 MiB of `--memory`, the others have a window of 128 KiB.
