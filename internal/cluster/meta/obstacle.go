package meta

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// GetObstacle returns the conflict between clusters that has come up since the
// metadata leader last answered, or nil.
func (c *Client) GetObstacle() error {
	if err := c.obstacle.Load(); err != nil {
		return *err
	}
	return nil
}

// ExplainSilence returns the known reason for which the cluster does not answer, or else an error with defaultAdvice.
func (c *Client) ExplainSilence(defaultAdvice string) error {
	cause := transport.CheckCertificates(c.config.Network)
	if cause != nil && !transport.IsCertificateExpired(cause) {
		// That peer may belong to another cluster, and be unrelated to the silence.
		cause = fmt.Errorf("%w; otherwise %s", cause, defaultAdvice)
	}
	return cmp.Or(c.GetObstacle(), cause, errors.New(defaultAdvice))
}

// addCertificateFailure puts a rejected certificate before err, whose advice is meant for a server that is down.
func (c *Client) addCertificateFailure(err error) error {
	if cause := transport.CheckCertificates(c.config.Network); cause != nil {
		return fmt.Errorf("%w; meanwhile %w", cause, err)
	}
	return err
}

// setObstacle runs on the loop. A nil err clears the obstacle.
func (c *Client) setObstacle(err error) {
	c.obstacle.Store(&err)
	c.isObstacleLogged = c.isObstacleLogged && err != nil
}

// logObstacle logs once until the obstacle is cleared. It runs on the loop.
func (c *Client) logObstacle() {
	if err := c.GetObstacle(); err != nil && !c.isObstacleLogged {
		c.isObstacleLogged = true
		c.config.Logger.Warn("this process cannot reach its cluster", "error", err)
	}
}
