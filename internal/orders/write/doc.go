// Package write runs the calls that change orders or the catalog: their lookups, transactions and retries.
// Package rules decides what each writes and answers.
package write
