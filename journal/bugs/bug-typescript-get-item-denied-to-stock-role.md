# The TypeScript client's `getItem` was denied to the role `stock`

**Found by** an independent test of the clients.

**Symptom.** A fresh `getItem` always gave `PERMISSION_DENIED` to the narrowest token, which may call `GetItem`.

**Cause.** It was sent as `ReadSnapshot`, which needs the role `read`. The Go client did that for concurrent calls, and after the refusal sent each alone for two seconds.

**Fix.** Both clients share such reads through `BatchGetItems`, and send a single one as `GetItem`.

**Test.** "items and their snapshot are read without ReadSnapshot, which the role stock lacks" in `unary.test.ts`.
