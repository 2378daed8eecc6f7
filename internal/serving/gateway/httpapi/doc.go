// Package httpapi serves a gateway's services as HTTP/JSON, within its budget, and its status page, health checks and metrics.
package httpapi
