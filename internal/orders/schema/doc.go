// Package schema defines what the order store keeps: the tables, the keys, the encodings of records and fences, and
// the form of an identifier. docs/format.md describes the bytes. Stored data depends on them, so every
// decoder also reads what earlier releases wrote. The package does no I/O.
package schema
