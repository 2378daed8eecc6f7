# `export --output -` wrote a file named `-`

**Found by** an independent check of the clients.

**Symptom.** Nothing reached standard output.

**Cause.** The name had no special meaning, although it has for `import`.

**Fix.** `-` is standard output.

**Cost.** A file of that name needs `./-`.

**Test.** `TestExportToADashWritesStandardOutput`.
