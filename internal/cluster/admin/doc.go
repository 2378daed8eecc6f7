// Package admin has the operator's commands on nodes: the check before a stop, the wait for a
// decommission, and the declaration of lost servers, with the new cluster ID of an accepted loss.
//
// Each asks the servers themselves. It may start on any goroutine, and calls back on the loop of its meta.Client.
package admin
