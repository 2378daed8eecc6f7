package meta

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// GetClusterMismatch returns the last ErrWrongCluster that a server has sent since the metadata leader last answered, or nil.
func (c *Client) GetClusterMismatch() error {
	if err := c.clusterMismatch.Load(); err != nil {
		return *err
	}
	return nil
}

// describeClusterMismatch returns the error of GetClusterMismatch with its code, or nil.
func (c *Client) describeClusterMismatch() error {
	switch err := c.GetClusterMismatch(); {
	case err == nil:
		return nil
	case errors.Is(err, ErrClusterReplaced):
		return runbook.ClusterReplaced.Errorf("%w", err)
	default:
		return runbook.WrongCluster.Errorf("%w", err)
	}
}

// ExplainSilence returns the known reason for which the cluster does not answer, or else an error with defaultAdvice.
func (c *Client) ExplainSilence(defaultAdvice string) error {
	cause := c.config.Network.CheckCertificates()
	if cause != nil && !transport.IsCertificateExpired(cause) {
		// That peer may belong to another cluster, and be unrelated to the silence.
		cause = fmt.Errorf("%w; otherwise %s", cause, defaultAdvice)
	}
	return cmp.Or(c.describeClusterMismatch(), cause, errors.New(defaultAdvice))
}

// addSilenceCause puts a server of another cluster or a rejected certificate before err, whose advice is meant for a server that is down.
func (c *Client) addSilenceCause(err error) error {
	if cause := cmp.Or(c.describeClusterMismatch(), c.config.Network.CheckCertificates()); cause != nil {
		return fmt.Errorf("%w; meanwhile %w", cause, err)
	}
	return err
}

// setClusterMismatch runs on the loop. A nil err clears the mismatch.
func (c *Client) setClusterMismatch(err error) {
	c.clusterMismatch.Store(&err)
	c.isMismatchLogged = c.isMismatchLogged && err != nil
}

// logClusterMismatch logs once until the mismatch is cleared. It runs on the loop.
func (c *Client) logClusterMismatch() {
	if err := c.describeClusterMismatch(); err != nil && !c.isMismatchLogged {
		c.isMismatchLogged = true
		c.config.Logger.Warn("this process cannot reach its cluster", "error", err)
	}
}
