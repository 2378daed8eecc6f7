package dialing

import (
	"net/http"
	"net/url"
)

// FormatGRPCTarget returns the gRPC target of a host:port. It escapes the "%" of an IPv6 zone.
func FormatGRPCTarget(scheme, address string) string {
	return (&url.URL{Scheme: scheme, Path: "/" + address}).String()
}

// NeedsLookup reports whether a gRPC connection to address needs a local lookup. An IP address does not, and a
// proxy receives the name, which only it may be able to resolve.
func NeedsLookup(address string) bool {
	_, _, isName := splitHostName(address)
	return isName && FindProxy(address) == nil
}

// FindProxy returns the proxy through which gRPC connects to address, or nil.
func FindProxy(address string) *url.URL {
	// gRPC reports an invalid HTTPS_PROXY itself.
	proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	return proxy
}
