package meta

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Versions are the stages of an upgrade, in the order in which they rise. The metadata
// group logs each, and none ever decreases. Zero means keyspace.ClusterVersion1.
type Versions struct {
	// Cluster is supported by every server, and older servers are refused.
	Cluster keyspace.ClusterVersion `json:"cluster,omitzero"`
	// MinGateway is the version below which a server refuses gateways, once it has learned of it.
	MinGateway keyspace.ClusterVersion `json:"min_gateway,omitzero"`
	// Gateway is the MinGateway that every server has recorded in its directory.
	Gateway keyspace.ClusterVersion `json:"gateway,omitzero"`
}

func newUniformVersions(version keyspace.ClusterVersion) Versions {
	return Versions{Cluster: version, MinGateway: version, Gateway: version}
}

func (v Versions) normalize() Versions { return v.merge(newUniformVersions(keyspace.ClusterVersion1)) }

func (v Versions) merge(other Versions) Versions {
	return Versions{Cluster: max(v.Cluster, other.Cluster), MinGateway: max(v.MinGateway, other.MinGateway), Gateway: max(v.Gateway, other.Gateway)}
}

// normalizeVersion maps the zero that a binary of version 1 leaves in a field.
func normalizeVersion(version keyspace.ClusterVersion) keyspace.ClusterVersion {
	return max(version, keyspace.ClusterVersion1)
}

// GetClusterVersion returns a version that every server supports. It is one atomic read,
// and never decreases. A process learns of a change within about a second, so a peer may
// use a version before this process reports it.
func (c *Client) GetClusterVersion() keyspace.ClusterVersion {
	return normalizeVersion(c.locator.getVersions().Cluster)
}

// GetGatewayVersion returns a version that every server and every gateway supports, for
// features that an older gateway would misread. It is otherwise like GetClusterVersion.
func (c *Client) GetGatewayVersion() keyspace.ClusterVersion {
	return normalizeVersion(c.locator.getVersions().Gateway)
}

// recordVersions writes newly learned versions to the data directory, so that the server
// enforces them from its next start on. It runs on the client's loop.
func (s *Server) recordVersions() {
	versions := s.client.locator.getVersions()
	if s.getMembership().ClusterID == 0 || versions == s.recordedVersions || s.isRecordingVersions {
		return
	}
	s.isRecordingVersions = true
	s.enqueueIdentityUpdate(func(finish func()) { s.saveVersions(versions, finish) })
}

func (s *Server) saveVersions(versions Versions, done func()) {
	var err error
	s.client.loop.Background(func() { err = s.config.SaveIdentity(s.getMembership(), versions) }, func() {
		defer done()
		s.isRecordingVersions = false
		if err != nil {
			s.config.Logger.Warn("cannot record the cluster version; the next heartbeat repeats it", "error", err)
			return
		}
		s.recordedVersions = versions
	})
}

func newOldServerError(version, required keyspace.ClusterVersion) error {
	return fmt.Errorf("%w: the cluster has version %d, but this server supports only version %d; upgrade its binary", ErrRefused, required, normalizeVersion(version))
}
