// Package bootstrap finds the servers that some addresses lead to, and creates a cluster of them.
// It needs no metadata group, and runs on the loop of a command's meta.Client.
//
// It takes no cluster ID from a server (S31): the client has one, or Initializer draws one.
package bootstrap
