package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// A directory holds claimsPerDirectory positions, because a file system can only list all of one.
	claimsPerDirectory   = 1024
	claimDirectoryFormat = "claims-%010d"
	claimFormat          = "%020d-%020d-%016x"
	claimPositionFormat  = "%020d"
)

// ErrOtherWriter reports an archive that another history has extended.
var ErrOtherWriter = errors.New("the destination has later changes of another history")

// Claim is the right to extend an archive to UntilTS. A cluster and its copies have the same IDs, so only the claims
// tell their histories apart. The writer replicates a claim after it has sealed every shard at UntilTS, and before
// AcquireClaims. Whichever copy knows a claim thus has the same changes up to its UntilTS.
type Claim struct {
	// Position counts from 1. With Position 0, the Claim only describes the end of an archive without claims.
	Position uint64
	// Token is random.
	Token uint64
	// The writer has no base between PreviousTS and UntilTS.
	PreviousTS, UntilTS keyspace.Timestamp
}

// GetSuccessor returns the claim for the manifest of a window that ends after c.
func (c Claim) GetSuccessor(window Window, token uint64) Claim {
	return Claim{Position: c.Position + 1, Token: token, PreviousTS: max(c.UntilTS, window.AfterTS), UntilTS: window.UntilTS}
}

func (c Claim) getDirectory() string {
	return fmt.Sprintf(claimDirectoryFormat, c.Position/claimsPerDirectory)
}

func (c Claim) getName() string {
	return c.getDirectory() + "/" + fmt.Sprintf(claimFormat, c.Position, uint64(c.UntilTS), c.Token)
}

// parseClaim leaves PreviousTS zero.
func parseClaim(directory, name string) (claim Claim, isValid bool) {
	_, err := fmt.Sscanf(name, directory+"/"+claimFormat, &claim.Position, &claim.UntilTS, &claim.Token)
	return claim, err == nil && claim.getName() == name
}

// listClaims returns the claims of directory from firstPosition on, sorted by position.
func listClaims(ctx context.Context, store objectstore.Store, directory string, firstPosition uint64) (claims []Claim, err error) {
	entries, err := store.List(ctx, directory, directory+"/"+fmt.Sprintf(claimPositionFormat, firstPosition))
	for _, entry := range entries {
		if claim, isValid := parseClaim(directory, entry.Name); isValid {
			claims = append(claims, claim)
		}
	}
	return claims, err
}

// listClaimDirectories returns the directories that may have a position from that of first on, in order.
func listClaimDirectories(ctx context.Context, store objectstore.Store, first Claim) (directories []string, err error) {
	entries, err := store.List(ctx, "", "")
	for _, entry := range entries {
		var index uint64
		if _, err := fmt.Sscanf(entry.Name, claimDirectoryFormat, &index); err == nil && entry.Name >= first.getDirectory() {
			directories = append(directories, entry.Name)
		}
	}
	return directories, err
}

// NewOtherWriterError returns ErrOtherWriter for a history that has reached untilTS.
func NewOtherWriterError(untilTS keyspace.Timestamp) error {
	return fmt.Errorf("%w, until %s or later, from a copy of this cluster or from newer disks than it runs on", ErrOtherWriter, FormatTime(untilTS))
}

// acquire writes the claim, and fails with ErrOtherWriter unless it is the only one for its position. Of two writers,
// the second to list sees the first one's claim, however late either write takes effect. It is safe to repeat.
func (c Claim) acquire(ctx context.Context, store objectstore.Store) error {
	if err := store.Put(ctx, c.getName(), []byte("\n")); err != nil {
		return err
	}
	claims, err := listClaims(ctx, store, c.getDirectory(), c.Position)
	if err != nil {
		return err
	}
	for _, listed := range claims {
		if listed.Position == c.Position && listed.getName() != c.getName() {
			return NewOtherWriterError(listed.UntilTS)
		}
	}
	if len(claims) == 0 || claims[0].Position != c.Position {
		return fmt.Errorf("the listing lacks %s, which has just been written; the storage must list each object at once", c.getName())
	}
	return nil
}

// AcquireClaims must succeed for all of a writer's claims up to a manifest's, before that is written.
// It fails with ErrOtherWriter if another writer has, or may have, one of their positions.
func AcquireClaims(ctx context.Context, store objectstore.Store, claims []Claim) error {
	if len(claims) == 0 {
		return nil
	}
	for _, claim := range claims {
		if err := claim.acquire(ctx, store); err != nil {
			return err
		}
	}
	// A prune deletes the other writer's claim only behind a later base.
	bases, err := ListBases(ctx, store)
	for _, baseTS := range bases {
		if last := claims[len(claims)-1]; baseTS > last.PreviousTS && baseTS != last.UntilTS {
			return NewOtherWriterError(baseTS)
		}
	}
	return err
}

// SettleClaims acquires the open claims, which end with last, so that no late write of one contests a later claim.
// It returns last, or the position before the first one that another writer has.
func SettleClaims(ctx context.Context, store objectstore.Store, last Claim, open []Claim) (Claim, error) {
	for _, claim := range open {
		if err := claim.acquire(ctx, store); errors.Is(err, ErrOtherWriter) {
			return Claim{Position: claim.Position - 1, UntilTS: last.UntilTS}, nil
		} else if err != nil {
			return last, err
		}
	}
	return last, nil
}

// ReadEnd returns last if the archive has nothing that follows it. Otherwise it returns the claim after
// which a new chain of windows can start: the last position, with the highest timestamp.
func ReadEnd(ctx context.Context, store objectstore.Store, last Claim) (Claim, error) {
	end := Claim{Position: last.Position, UntilTS: last.UntilTS}
	directories, err := listClaimDirectories(ctx, store, last)
	for index := len(directories) - 1; err == nil && index >= 0 && end.Position == last.Position; index-- {
		var claims []Claim
		claims, err = listClaims(ctx, store, directories[index], last.Position+1)
		for _, claim := range claims {
			end.Position, end.UntilTS = claim.Position, max(end.UntilTS, claim.UntilTS)
		}
	}
	if err != nil {
		return last, err
	}
	bases, err := ListBases(ctx, store)
	if err != nil {
		return last, err
	}
	if len(bases) > 0 {
		end.UntilTS = max(end.UntilTS, bases[len(bases)-1])
	}
	// Release c7968569 wrote no claims, and may have written one window that its record lacks.
	windows, err := listWindows(ctx, store, changesDirectory, end.UntilTS)
	isFollowed := end.Position > last.Position || end.UntilTS > last.UntilTS
	for _, window := range windows {
		isFollowed, end.UntilTS = isFollowed || window.AfterTS > last.UntilTS, window.UntilTS
	}
	if err != nil || !isFollowed {
		return last, err
	}
	return end, nil
}

// CheckEnd fails with ErrOtherWriter if anything follows last. A writer that it refuses leaves no object behind.
func CheckEnd(ctx context.Context, store objectstore.Store, last Claim) error {
	end, err := ReadEnd(ctx, store, last)
	if err == nil && end != last {
		return NewOtherWriterError(end.UntilTS)
	}
	return err
}
