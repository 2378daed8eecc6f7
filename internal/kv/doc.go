// Package kv is the protocol between coordinators and shards: commands,
// replies and their binary encoding.
package kv
