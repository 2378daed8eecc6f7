package meta

// ClaimFile holds a ClaimRecord in the data directory. An operator deletes it to end the claims.
const ClaimFile = "claim.json"

// endClaimRemedy is the last step of each remedy for a claim.
const endClaimRemedy = "stop them, delete " + ClaimFile + " in their data directories, and start them"

// ClaimRecord holds the claims that outlast a restart, because their cluster may be unable to repeat them.
type ClaimRecord struct {
	// Address is the claim on this server's address, and Cluster the one that stops its cluster.
	Address addressClaim `json:"address_claim,omitzero"`
	Cluster addressClaim `json:"cluster_claim,omitzero"`
}

func (s *Server) restoreClaims(record ClaimRecord) {
	s.recordedClaims = record
	s.claim.Store(&record.Address)
	if record.Cluster.ClusterID != 0 {
		s.clusterClaim.Store(&expiringClaim{addressClaim: record.Cluster})
	}
}

// recordClaims saves the claims if they have changed. The next announcement or heartbeat repeats
// a save that has failed. It runs on the client's loop.
func (s *Server) recordClaims() {
	record := ClaimRecord{Address: s.getClaim()}
	if claim := s.clusterClaim.Load(); claim != nil {
		record.Cluster = claim.addressClaim
	}
	if record == s.recordedClaims || s.isRecordingClaims {
		return
	}
	s.isRecordingClaims = true
	var err error
	s.client.loop.Background(func() { err = s.config.SaveClaims(record) }, func() {
		if s.isRecordingClaims = false; err != nil {
			s.config.Logger.Warn("cannot record another cluster's claim", "file", ClaimFile, "error", err)
			return
		}
		s.recordedClaims = record
		s.recordClaims()
	})
}
