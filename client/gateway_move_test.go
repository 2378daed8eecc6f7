package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMoveCancelsRequestsOnlyOnAGatewayThatAnswersNothing(t *testing.T) {
	for name, test := range map[string]struct {
		wasSilent, hasResponded bool
		silentSince             *time.Time
		expectedError           error
	}{
		"paused":                   {wasSilent: true, silentSince: new(time.Now()), expectedError: context.Canceled},
		"draining":                 {silentSince: new(time.Now())},
		"overloaded":               {wasSilent: true},
		"responding after a pause": {wasSilent: true, silentSince: new(time.Now()), hasResponded: true},
	} {
		g := &gateway{client: &Client{lifetime: t.Context()}}
		g.session, g.cancelSession = context.WithCancel(t.Context())
		g.silentSince.Store(test.silentSince)
		g.hasResponded.Store(test.hasResponded)
		session := g.getSession()
		g.handleMove(test.wasSilent)
		require.Equal(t, test.expectedError, session.Err(), name)
	}
}
