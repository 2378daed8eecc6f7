// Package traffic counts a gateway's answers to orders, for its metrics and its status page.
package traffic
