package client

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

// ErrClusterMismatch matches the error of a call if Config.Addresses has gateways of two clusters, or if only
// gateways of another cluster than the client's remain. A Client stays with the first cluster that it
// reaches. To move to another, such as a restored copy, create a new Client. Its code is
// codes.PermissionDenied, which says nothing about the request or the order, unlike codes.InvalidArgument.
var ErrClusterMismatch = clusterpin.ErrMismatch

// convertClusterRefusal returns err, unless g has refused a call because it serves another cluster. The
// result is then retried while another gateway is available.
func (g *gateway) convertClusterRefusal(err error) error {
	if actualID, isRefusal := clusterpin.ParseRefusal(err); !isRefusal || actualID == clusterpin.UnknownID {
		return err
	} else if expectedID := g.client.pin.GetID(); expectedID == clusterpin.UnknownID || expectedID == actualID {
		return status.Errorf(codes.ResourceExhausted, "the gateway at %s had not reported its cluster when the stream began", g.address)
	}
	g.isAvailable.Store(false)
	message := fmt.Sprintf("%s: %s", g.address, status.Convert(err).Message())
	if g.client.hasAlternative(g) {
		return clusterpin.NewMismatchError(codes.ResourceExhausted, message)
	}
	return clusterpin.NewMismatchError(codes.PermissionDenied, message)
}

// getCursorClusterID never returns "", for which a gateway of c7968569 takes the call's header. That names the
// cluster which the client has found, and so shows nothing about a cursor from an earlier process.
func getCursorClusterID(given string) string { return cmp.Or(given, clusterpin.UnknownID) }

// convertCursorError gives codes.OutOfRange to the error of a listing or a watch whose cluster has been replaced.
func (c *Client) convertCursorError(err error) error {
	if errors.Is(err, ErrClusterMismatch) && c.pin.GetID() != clusterpin.UnknownID {
		return clusterpin.NewMismatchError(codes.OutOfRange, status.Convert(err).Message())
	}
	return err
}
