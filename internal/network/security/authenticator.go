package security

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"
)

var (
	// ErrUnauthenticated reports a missing or unknown token.
	ErrUnauthenticated = errors.New("a valid token is required, as the header 'Authorization: Bearer TOKEN'")
	// ErrPermissionDenied reports a token whose role is insufficient.
	ErrPermissionDenied = errors.New("insufficient role")
)

// Authenticator checks callers' tokens against a file, and follows changes to
// it. It is safe for concurrent use. The zero value and nil admit everyone.
type Authenticator struct {
	source *tokenSource
}

// LoadAuthenticator reads tokenFile. Without one every caller is an admin, which
// is refused for listenAddresses that are not on loopback, unless o.Insecure is set.
func (o Options) LoadAuthenticator(tokenFile string, listenAddresses ...string) (*Authenticator, error) {
	a := &Authenticator{}
	var err error
	if tokenFile != "" {
		a.source, err = openTokenSource(tokenFile)
	} else {
		err = o.checkExposure("--token-file", listenAddresses)
	}
	if err != nil {
		return nil, err
	}
	return a, nil
}

// IsEnabled reports whether callers need a token.
func (a *Authenticator) IsEnabled() bool { return a != nil && a.source != nil }

// PollFile reloads the token file until ctx ends, so that a process without calls reports an invalid one too.
func (a *Authenticator) PollFile(ctx context.Context) {
	for a.IsEnabled() {
		select {
		case <-time.After(tokenReloadInterval):
			a.source.getTokens()
		case <-ctx.Done():
			return
		}
	}
}

// ReloadTokens reads the token file now. It logs and counts an invalid one, as a periodic reload does.
func (a *Authenticator) ReloadTokens() {
	if a.IsEnabled() {
		a.source.reloadMutex.Lock()
		defer a.source.reloadMutex.Unlock()
		a.source.current.Store(a.source.reloadFile(a.source.current.Load()))
	}
}

// Authorize checks that an Authorization header carries a token with at least
// the required role. For browsers, the token may be the password of the Basic scheme.
func (a *Authenticator) Authorize(header string, required Role) error {
	if !a.IsEnabled() {
		return nil
	}
	_, record := a.findToken(header)
	if record.Role == 0 {
		return ErrUnauthenticated
	}
	if record.Role < required {
		return fmt.Errorf("%w: token %q has role %s, the call needs role %s", ErrPermissionDenied, record.Name, record.Role, required)
	}
	return nil
}

// TokenID identifies a token without revealing it.
type TokenID tokenHash

// IdentifyToken returns the token in an Authorization header and its role, which is 0 unless the token is valid.
func (a *Authenticator) IdentifyToken(header string) (TokenID, Role) {
	if !a.IsEnabled() {
		return TokenID{}, RoleAdmin
	}
	id, record := a.findToken(header)
	return id, record.Role
}

// GetToken returns the zero Token unless id is valid.
func (a *Authenticator) GetToken(id TokenID) Token {
	if !a.IsEnabled() {
		return Token{}
	}
	return a.source.current.Load().table[tokenHash(id)]
}

// SnapshotRoles returns a lookup of the tokens' present roles that never waits for the file. It needs IsEnabled.
func (a *Authenticator) SnapshotRoles() func(TokenID) Role {
	table := a.source.getTokens()
	return func(id TokenID) Role { return table[tokenHash(id)].Role }
}

func (a *Authenticator) findToken(header string) (TokenID, Token) {
	table, token := a.source.getTokens(), parseAuthorization(header)
	if token == "" {
		return TokenID{}, Token{}
	}
	hash := sha256.Sum256([]byte(token))
	return hash, table[hash]
}

func parseAuthorization(header string) (token string) {
	scheme, value, _ := strings.Cut(header, " ")
	value = strings.TrimSpace(value)
	if strings.EqualFold(scheme, "Bearer") {
		return value
	}
	if decoded, err := base64.StdEncoding.DecodeString(value); err == nil && strings.EqualFold(scheme, "Basic") {
		_, token, _ = strings.Cut(string(decoded), ":")
	}
	return token
}
