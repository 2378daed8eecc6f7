// Package admission holds the checks that gRPC and HTTP share: the caller's token, the cluster's ID and the drain.
package admission
