package security

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// tokenReloadInterval is how long a change to the token file may go unnoticed.
const tokenReloadInterval = 2 * time.Second

var (
	// ErrUnauthenticated reports a missing or unknown token.
	ErrUnauthenticated = errors.New("a valid token is required, as the header 'Authorization: Bearer TOKEN'")
	// ErrPermissionDenied reports a token whose role is insufficient.
	ErrPermissionDenied = errors.New("insufficient role")
)

// Authenticator checks callers' tokens against a file, and follows changes to
// it. It is safe for concurrent use. The zero value admits everyone.
type Authenticator struct {
	path       string
	startedAt  time.Time
	tokens     atomic.Pointer[tokenTable]
	nextReload atomic.Int64 // nanoseconds since startedAt
}

// LoadAuthenticator reads tokenFile. Without one every caller is an admin, which
// is refused for listenAddresses that are not on loopback, unless o.Insecure is set.
func (o Options) LoadAuthenticator(tokenFile string, listenAddresses ...string) (*Authenticator, error) {
	a := &Authenticator{path: tokenFile, startedAt: time.Now()}
	var err error
	if a.IsEnabled() {
		err = a.reload()
	} else {
		err = o.checkExposure("--token-file", listenAddresses)
	}
	if err != nil {
		return nil, err
	}
	return a, nil
}

// IsEnabled reports whether callers need a token.
func (a *Authenticator) IsEnabled() bool { return a.path != "" }

// Authorize checks that an Authorization header carries a token with at least
// the required role. For browsers, the token may be the password of the Basic scheme.
func (a *Authenticator) Authorize(header string, required Role) error {
	if !a.IsEnabled() {
		return nil
	}
	a.reloadIfDue()
	token := parseAuthorization(header)
	record, isKnown := (*a.tokens.Load())[sha256.Sum256([]byte(token))]
	if !isKnown || token == "" {
		return ErrUnauthenticated
	}
	if record.role < required {
		return fmt.Errorf("%w: token %q has role %s, the call needs role %s", ErrPermissionDenied, record.name, record.role, required)
	}
	return nil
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

// reloadIfDue keeps the previous tokens if the file is invalid, so that a typing
// error does not stop a sale.
func (a *Authenticator) reloadIfDue() {
	now, due := int64(time.Since(a.startedAt)), a.nextReload.Load()
	if now < due || !a.nextReload.CompareAndSwap(due, now+int64(tokenReloadInterval)) {
		return
	}
	if err := a.reload(); err != nil {
		tokenReloadErrors.Inc()
		slog.Error("cannot reload tokens; the previous ones stay valid", "error", err)
	}
}

func (a *Authenticator) reload() error {
	content, err := os.ReadFile(a.path)
	if err != nil {
		return fmt.Errorf("--token-file: %w", err)
	}
	table, err := parseTokenFile(string(content))
	if err != nil {
		return fmt.Errorf("--token-file %s: %w", a.path, err)
	}
	a.tokens.Store(&table)
	return nil
}
