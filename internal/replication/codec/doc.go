// Package codec encodes what a Raft group stores and sends about itself: descriptors, memberships, commands, a store's
// state record and a replica's registration. It performs no I/O. docs/format.md describes the stored forms.
package codec
