package gateway

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/metadata"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/clusterpin"
)

// releasedPageSizes are the only page sizes of the Go clients of 71cff9e and 838b2c3.
var releasedPageSizes = []int32{500, 5000}

// isFromReleasedClient reports whether request may be from the backup command of an earlier release, whose restore
// command refuses numbered rows. Those send no version, and unlike later Go clients no cluster ID.
func isFromReleasedClient(ctx context.Context, request *jorvikv1.BackupRequest) bool {
	userAgents := metadata.ValueFromIncomingContext(ctx, "user-agent")
	return len(userAgents) == 1 && strings.HasPrefix(userAgents[0], "grpc-go/") && slices.Contains(releasedPageSizes, request.PageSize) &&
		len(metadata.ValueFromIncomingContext(ctx, clusterpin.Header)) == 0
}
