// Package expiry runs on the servers, and expires the holds whose timeout has passed (docs/sales.md).
package expiry
