# `export orders` wrote ordinary metadata as invalid JSON, or changed its values

**Found by** an independent test of sales and exports.

**Symptom.** A cell with the word "total" or a no-break space started with an apostrophe, and `;-)` became `;'-)`. The ledger's `reason` had the same escapes.

**Cause.** Every text column used the escape for identifiers, which only `import` undoes.

**Fix.** Each kind of text has its own escape. JSON starts with a brace, so only a semicolon before a formula needs one, and `\u003b` keeps the value. A reason and a token's name get an apostrophe
only where a spreadsheet would start a formula. IDs keep theirs in every table, so that the files can be joined.

**Not changed.** A reason such as `-5 damaged` still gets an apostrophe in CSV, because the alternative runs it in a spreadsheet. The manual gives the rule, and JSON Lines is exact.

**Tests.** `TestExportKeepsMetadataAndReasons`, `TestEscapedJSONHasItsValueAndNoFormula` and `TestFreeTextIsEscapedOnlyBeforeAFormula`.
