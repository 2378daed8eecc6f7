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
| `--zone`, `--advertise` | Stored, and `GET /v1/status` gave 500 | The server refuses the flag. |
| Stored zones and addresses, and file names in the servers' errors, in the status | The same | The gateway replaces invalid bytes in every string of the reply. |
| A peer's address as the label of a relayed link | A panic | Replaced. |
| A server's error in one result of a batch or a stream | The standard decoder rejected all results | Replaced. |
| The URL of a restore | JSON replaced its bytes, so it named another directory | Percent-encoded, as that of a backup. |
| IDs, reasons, metadata; a backup's status; error messages over HTTP and gRPC | Validated, or encoded by a library that replaces or escapes | Unchanged. |

**Cost.** None on the order's path.

**Tests.** `TestTokenNameMustBeShortText`, `TestStoredTokenNameThatIsNotUTF8IsListedAsText`, `TestStatusOfAServerWhoseZoneIsNotUTF8IsReadable` and `TestPeerAddressThatIsNotUTF8IsAValidLabel`.
