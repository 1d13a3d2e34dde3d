package tessel

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// The kinds of error, for use with [errors.Is]. Each means that the transaction applied nothing.
// So do [context.DeadlineExceeded] and [context.Canceled], which report the end of its context.
var (
	ErrUnreachable  = errors.New("tessel: unreachable")
	ErrClosed       = errors.New("tessel: closed")
	ErrNotFound     = errors.New("tessel: not found")
	ErrNameTaken    = errors.New("tessel: name taken")
	ErrTooLarge     = errors.New("tessel: too large")
	ErrBadValue     = errors.New("tessel: bad value")
	ErrWrongType    = errors.New("tessel: wrong type")
	ErrOverflow     = errors.New("tessel: overflow")
	ErrFull         = errors.New("tessel: full")
	ErrLeaseLost    = errors.New("tessel: lease lost")
	ErrSnapshotLost = errors.New("tessel: snapshot lost")
	ErrFeedLost     = errors.New("tessel: feed lost")
	ErrMisuse       = errors.New("tessel: misuse")
	ErrFolder       = errors.New("tessel: unusable folder")
)

// ErrRetry is what an operation returns once its attempt has retried or met a conflict. The body
// should return it. A body that ignores it still cannot commit.
var ErrRetry = errors.New("tessel: this attempt is over; return this error")

// ErrForgotten reports that [Client.Resolve] came too late. The transaction may have been applied.
var ErrForgotten = errors.New("tessel: forgotten")

// ErrInternal reports a bug in Tessel. Nothing is known about the transaction's outcome.
var ErrInternal = errors.New("tessel: internal error")

// InDoubtError reports that a caller stopped waiting while its commit was on the way. Do not simply
// run the transaction again: [Client.Resolve] says whether it was applied.
type InDoubtError struct{ ID string }

func (e *InDoubtError) Error() string {
	id := strings.SplitAfterN(e.ID, "+", 2)[0] // Taken items follow a plus.
	return "tessel: the transaction may or may not have committed; resolve " + id + " to find out"
}

// UndecodableError reports that the item of a [Later], or a job, is not of the type that it was read as.
// It has been taken or claimed all the same, so this matches none of the kinds of error.
type UndecodableError struct {
	// Item is nil for a job, which is still in its work queue.
	Item  *Result
	Cause error
}

func (e *UndecodableError) Error() string {
	if e.Item == nil {
		return "tessel: the job could not be decoded: " + e.Cause.Error()
	}
	return e.Cause.Error() + "; its transaction has committed, and this UndecodableError has the item"
}

// undecodableJob returns nil if the job was decoded.
func undecodableJob(err error) error {
	if err == nil {
		return nil
	}
	return &UndecodableError{Cause: err}
}

// PartlyLoadedError reports that [Map.Load] has failed. Some entries may have been stored, so this
// matches none of the kinds of error. Its Cause does.
type PartlyLoadedError struct {
	// Loaded is how many of the first entries are on disk.
	Loaded int
	Cause  error
	// InDoubt has the commits that were on their way. Once each has been resolved, nothing more is stored.
	InDoubt []string
}

func (e *PartlyLoadedError) Error() string {
	return fmt.Sprintf("tessel: the load has stored its first %d entries, and maybe more: %v", e.Loaded, e.Cause)
}

// PartlyAlteredError reports that [OrderedMap.Alter] has failed. The alteration may be under way, so this
// matches none of the kinds of error. Its Cause does.
type PartlyAlteredError struct {
	Cause error
	// InDoubt has the commits that were on their way. Resolve each before you cancel the alteration.
	InDoubt []string
}

func (e *PartlyAlteredError) Error() string {
	return fmt.Sprintf("tessel: the alteration may be under way, so repeat, resume or cancel it: %v", e.Cause)
}

// partly reads the message of a request that has ended among its commits.
func partly(message string) (inDoubt []string, cause error) {
	first, reason, _ := strings.Cut(message, "\n")
	words := strings.Split(first, " ")
	return words[1:], replyError(words[0], reason)
}

// stillInDoubt corrects the error of a resolve that was cut short, which would say that nothing was applied.
func stillInDoubt(id string, err error) error {
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrClosed) {
		return &InDoubtError{id}
	}
	return err
}

var errorKinds = map[string]error{
	"Unreachable": ErrUnreachable, "Closed": ErrClosed, "NotFound": ErrNotFound,
	"NameTaken": ErrNameTaken, "TooLarge": ErrTooLarge, "BadValue": ErrBadValue,
	"WrongType": ErrWrongType, "Overflow": ErrOverflow, "Misuse": ErrMisuse, "Folder": ErrFolder,
	"Timeout": context.DeadlineExceeded, "Cancelled": context.Canceled, "Forgotten": ErrForgotten,
	"LeaseLost": ErrLeaseLost, "Full": ErrFull,
	"SnapshotLost": ErrSnapshotLost, "FeedLost": ErrFeedLost,
}

func replyError(kind, message string) error {
	switch {
	case kind == "Retry":
		return ErrRetry
	case kind == "InDoubt":
		return &InDoubtError{message}
	case kind == "PartlyLoaded":
		inDoubt, cause := partly(message)
		return &PartlyLoadedError{Cause: cause, InDoubt: inDoubt}
	case kind == "PartlyAltered":
		inDoubt, cause := partly(message)
		return &PartlyAlteredError{cause, inDoubt}
	case errorKinds[kind] == nil:
		return fmt.Errorf("%w: %s", ErrInternal, message)
	}
	return fmt.Errorf("%w: %s", errorKinds[kind], message)
}

func statusError(status int) error {
	if status == noClient {
		return ErrClosed
	}
	return fmt.Errorf("%w: the native library returned status %d", ErrInternal, status)
}
