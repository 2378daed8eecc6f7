# A token name that was not UTF-8 crashed every gateway, and broke the ledger

**Found by** an independent test of the guards.

**Symptom.** After the token file was saved as Latin-1, each gRPC call with that token aborted its gateway. An HTTP call committed a ledger entry with the name, and every later
listing of the ledger as JSON failed.

**Cause.** Only `token create` checked a name. The file's reader did not, and the name became a Prometheus label and a proto string, which both must be UTF-8.

**Fix.** A line is invalid unless its name is at most 128 bytes of UTF-8 without control characters. The stricter pattern of `token create` was rejected, because it would stop
processes whose file has a working name such as `müller`. An entry that is already stored is listed with U+FFFD for the invalid bytes; its row and checksum do not change.

The other strings from files, flags and peers:

| String | Before | Now |
|---|---|---|
| `--zone`, `--advertise` | JSON replaced their bytes, so two zones could become one | The server refuses the flag. |
| A peer's address as the label of a relayed link | A panic | Replaced. |
| The URL of a restore | JSON replaced its bytes, so it named another directory | Percent-encoded, as that of a backup. |
| IDs, reasons, metadata; the cluster's and a backup's status; error messages | Validated, or encoded by a library that replaces or escapes | Unchanged. |

**A wrong guess.** The first fix also repaired every string of the status, and the errors of batch results. Its test passed without it: the servers send such text as JSON, which already replaces
invalid bytes, and a shard's reply has only a code. That code and its test were removed.

**Cost.** None on the order's path.

**Tests.** `TestTokenNameMustBeShortText`, `TestStoredTokenNameThatIsNotUTF8IsListedAsText`, `TestServerRefusesFlagsThatAreNotUTF8` and `TestPeerAddressThatIsNotUTF8IsAValidLabel`.
