// Package expiry runs on the servers, and expires the holds whose timeout has passed (docs/expiry.md).
package expiry
